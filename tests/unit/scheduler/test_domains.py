"""Failure domains while machines reboot and containers move."""

import pytest

from forerun.messages.worker import AUDIT, PRIMARY, Dispatch, Hello, Ping, Pong
from forerun.placement.registry import LIVENESS_INTERVAL_S, MEMBERSHIP_EXPIRY_S, TIMEOUT_CHECKS
from tests.unit.scheduler.test_core import SchedulerHarness


def create_hello(name, host, kernel_id):
    return Hello(name, host, 1, 1000, name, kernel_id)


def list_roles(harness, name):
    return [message.role for message in harness.sent[name] if isinstance(message, Dispatch)]


def start_with_unaudited_result(host="host-a", kernel_id="boot-a"):
    """Return a harness in which w0 has reported a primary's result, and the auditor w1 is gone. No worker fits b."""
    harness = SchedulerHarness([create_hello("w0", host, kernel_id), create_hello("w1", "host-b", "boot-b")], cpus=2)
    assert (list_roles(harness, "w0"), list_roles(harness, "w1")) == ([PRIMARY], [AUDIT])
    harness.report_result("w0")
    harness.core.remove_worker("w1")
    harness.core.tables.executions.duplicate_all("w1")
    return harness


def connect_worker(harness, name, host, kernel_id):
    harness.sent[name].clear()
    harness.effects.get_time.return_value += 0.01
    harness.core.add_worker(create_hello(name, host, kernel_id))
    harness.send_message(name, Pong(0, 0, False))


def run_liveness_check(harness, *responding_names):
    harness.effects.get_time.return_value += LIVENESS_INTERVAL_S
    for reactor, _ in harness.core.partitions.active.values():
        if reactor.is_appending:
            harness.core.confirm_commit(reactor.claim)
    harness.core.run_tick()
    harness.core.run_step()
    for name in responding_names:
        sent_at = max(message.sent_at for message in harness.sent[name] if isinstance(message, Ping))
        harness.send_message(name, Pong(sent_at, 0, False))


def audit_result(harness, name):
    """Return the state of the task after the worker has reported a matching audit, if it got one."""
    if list_roles(harness, name) == [AUDIT]:
        harness.report_result(name)
    return harness.list_task_states()[0][0]


def get_domains(harness, *names):
    return {harness.core.tables.registry.workers[name].site.domain for name in names}


@pytest.mark.parametrize("has_host_worker", [True, False])
def test_container_on_a_rebooted_machine_does_not_verify_its_earlier_result(has_host_worker):
    harness = start_with_unaudited_result()
    harness.core.remove_worker("w0")
    connect_worker(harness, "w2", "container", "boot-c")
    if has_host_worker:
        connect_worker(harness, "w3", "host-a", "boot-c")

    assert audit_result(harness, "w2") != "verified"


def test_connection_that_outlasts_a_reboot_is_no_evidence_of_two_machines():
    harness = start_with_unaudited_result()
    connect_worker(harness, "w2", "container", "boot-c")
    connect_worker(harness, "w3", "host-a", "boot-c")

    assert audit_result(harness, "w2") != "verified"


def test_new_container_does_not_verify_a_result_of_its_kernel_after_the_first_has_expired():
    harness = start_with_unaudited_result()
    harness.core.remove_worker("w0")
    harness.effects.get_time.return_value += MEMBERSHIP_EXPIRY_S + 1
    harness.core.run_tick()
    connect_worker(harness, "w2", "container", "boot-a")

    assert audit_result(harness, "w2") != "verified"


@pytest.mark.parametrize("is_first_gone", [True, False])
def test_machine_that_joins_beside_the_first_verifies_its_result(is_first_gone):
    harness = start_with_unaudited_result()
    connect_worker(harness, "w2", "host-c", "boot-c")
    run_liveness_check(harness, "w0")
    if is_first_gone:
        harness.core.remove_worker("w0")

    assert audit_result(harness, "w2") == "verified"


@pytest.mark.parametrize("has_delayed_message", [False, True])
def test_machine_that_reboots_under_new_names_does_not_verify_its_result_before_its_timeout(has_delayed_message):
    harness = start_with_unaudited_result()
    connect_worker(harness, "w2", "host-c", "boot-c")
    if has_delayed_message:  # Sent before the reboot, and read after it.
        harness.send_message("w0", Pong(100, 0, False))

    assert list_roles(harness, "w2") == [AUDIT]
    assert audit_result(harness, "w2") != "verified"
    connect_worker(harness, "w3", "host-d", "boot-d")
    for _ in range(2 * TIMEOUT_CHECKS):
        run_liveness_check(harness, "w2", "w3")
    assert harness.list_task_states()[0] == ("running", 2)


def test_verdict_follows_once_the_first_machine_answers_a_later_ping():
    harness = start_with_unaudited_result()
    connect_worker(harness, "w2", "host-c", "boot-c")
    assert audit_result(harness, "w2") != "verified"

    for _ in range(2):
        run_liveness_check(harness, "w0", "w2")

    assert harness.list_task_states()[0] == ("verified", 1)


def test_audit_on_the_primarys_worker_in_another_domain_is_not_repeated():
    harness = start_with_unaudited_result("domain-0", "")
    harness.core.remove_worker("w0")
    connect_worker(harness, "w0", "domain-1", "")

    assert audit_result(harness, "w0") != "verified"
    assert list_roles(harness, "w0") == [AUDIT]


@pytest.mark.parametrize("names", [("w0", "w0"), ("w2", "w3")])
def test_domains_split_when_a_container_returns_to_its_machine(names):
    harness = SchedulerHarness([create_hello("w0", "pod-0", "boot-a"), create_hello("w1", "pod-1", "boot-b")])
    harness.core.remove_worker("w0")
    connect_worker(harness, names[0], "pod-0", "boot-b")
    assert len(get_domains(harness, names[0], "w1")) == 1

    harness.core.remove_worker(names[0])
    connect_worker(harness, names[1], "pod-0", "boot-c")

    assert len(get_domains(harness, names[1], "w1")) == 2


def test_worker_that_shares_a_hostname_with_one_and_a_kernel_with_another_joins_them_until_it_leaves():
    harness = SchedulerHarness([create_hello("w0", "pod-0", "boot-a"), create_hello("w1", "pod-1", "boot-b")])
    connect_worker(harness, "w2", "pod-0", "boot-b")
    assert len(get_domains(harness, "w0", "w1", "w2")) == 1

    harness.core.remove_worker("w2")
    harness.core.run_tick()

    assert len(get_domains(harness, "w0", "w1")) == 2
