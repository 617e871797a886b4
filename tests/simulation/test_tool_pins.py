"""A job keeps to one version of each tool. The checker refuses every committed output of another version."""

import pytest

from forerun.messages.status import ExplainTasks
from forerun.scheduler.introspection import explain_tasks
from forerun.scheduler.tool_shortages import MIN_REDO_S
from forerun.tools.names import ABSENT
from tests.simulation.executor import BROKEN_VERSION, PROGRAM_TOOL
from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    finish_job,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
)
from tests.simulation.test_damaged_workers import list_wait_reasons


def start_hosts(versions, **options):
    cluster = start_cluster(make_workers(len(versions)), **options)
    install_versions(cluster, versions)
    return cluster


def install_versions(cluster, versions):
    for worker, version in zip(cluster.list_workers(), versions, strict=True):
        worker.executor.program_version = version


def make_chains(count, duration_s=0.2):
    program = Program(duration_s=duration_s)
    lines = [make_command(f"s{index}/a", [], program) for index in range(count)]
    return lines + [make_command(f"s{index}/b", [f"s{index}/a"], program) for index in range(count)]


def assert_nobody_is_blamed(cluster, job):
    workers = cluster.nodes["scheduler-0"].get_status().workers
    assert {(each.state, each.blame_count) for each in workers} == {("healthy", 0)}
    assert sum_counter(job, "audit_failure_count") == 0


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize("others", [[b"v2", b"v2"], [b"v2", b"v3", ABSENT], [ABSENT] * 4, [BROKEN_VERSION] * 4])
def test_job_uses_the_working_version_of_most_domains(scheduler_count, others):
    cluster = start_hosts([*others, b"v1", b"v1", b"v1"], scheduler_count=scheduler_count)
    job = cluster.submit_job(make_chains(30), partitions=[index % 3 for index in range(60)])
    finish_job(cluster, job)
    assert job.pins == {PROGRAM_TOOL: b"v1"}
    assert_nobody_is_blamed(cluster, job)


def test_differing_workers_get_only_the_other_tasks():
    cluster = start_hosts([b"v2", ABSENT, b"v1", b"v1"])
    job = cluster.submit_job([*make_chains(40, 1), *make_tasks("other", 200, sleep_ms=500)])
    cluster.run_for(10)
    cluster.run_until(lambda: job.pins)
    cluster.run_for(5)
    earlier_executions = set(cluster.executions)
    finish_job(cluster, job)
    executions = [each for key, each in cluster.executions.items() if key not in earlier_executions]
    placements = {(each.worker.name, each.attempt.task.program.is_command) for each in executions}
    assert {name for name, is_command in placements if is_command} == {"worker-2", "worker-3"}
    assert {("worker-0", False), ("worker-1", False)} <= placements


def test_idle_worker_that_differs_launches_a_bounded_number_of_tasks(monkeypatch):
    monkeypatch.setattr("forerun.placement.dispatcher.MAX_UNFIT_COUNT", 8)
    cluster = start_hosts([b"v2", b"v1", b"v1"])
    job = cluster.submit_job(make_chains(100, 1))
    cluster.run_for(5)
    assert len(job.attempts) < 50
    finish_job(cluster, job)


def test_outage_of_the_sink_before_the_first_pin_fails_no_task():
    cluster = start_hosts([b"v2", b"v2", b"v1", b"v1", b"v1"], tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(10, 1))
    cluster.run_for(0.5)
    cluster.sink.is_available = False
    cluster.run_for(2 * MIN_REDO_S)
    assert job.pins == {}
    cluster.sink.is_available = True
    finish_job(cluster, job)


def test_new_owner_keeps_to_the_pin_although_most_domains_were_upgraded():
    cluster = start_hosts([b"v1"] * 5, scheduler_count=2)
    job = cluster.submit_job(make_chains(40, 1))
    cluster.run_for(2)
    install_versions(cluster, [b"v2"] * 3 + [b"v1"] * 2)
    cluster.kill_node(job.owners[0].scheduler)
    finish_job(cluster, job)
    assert sum_counter(job, "audit_failure_count") == 0


@pytest.mark.parametrize("is_pinned", [True, False])
@pytest.mark.parametrize("is_repaired", [True, False])
@pytest.mark.parametrize("tool", [PROGRAM_TOOL, "mount /opt/tool"])
def test_task_waits_for_two_matching_domains_and_then_fails_naming_the_file(tool, is_repaired, is_pinned):
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    executor, field = cluster.nodes["worker-1"].executor, "mount_fingerprint" if "mount" in tool else "program_version"
    job = cluster.submit_job(make_chains(10, 1), mounts=["/opt/tool"])
    cluster.run_for(1.5 * is_pinned)
    setattr(executor, field, b"v2")
    cluster.run_for(MIN_REDO_S - 5)
    assert not job.get_failures()
    assert any(tool in reason and "worker-1" in reason for reason in list_wait_reasons(cluster))

    setattr(executor, field, b"v1" if is_repaired else b"v2")
    cluster.wait_for_jobs()

    assert job.record.state == ("succeeded" if is_repaired else "failed")
    for failure in (failure for batch in job.logs[0] for failure in batch.failures):
        assert tool in failure.message and "worker-1" in failure.message and not failure.is_omissible
    assert_nobody_is_blamed(cluster, job)


def test_task_does_not_fail_for_lack_of_a_tool_that_only_others_of_its_step_use():
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    later_tasks = make_tasks("later", 4, ["gate-0"])
    lines = [line | {"step": "mixed"} for line in (*make_chains(10, 1), *later_tasks)]
    job = cluster.submit_job([*make_tasks("gate", 1, sleep_ms=10_000), *lines])
    cluster.run_until(lambda: job.pins)
    install_versions(cluster, [b"v1", b"v2"])
    cluster.wait_for_jobs()
    assert job.record.state == "failed" and all(job[line["id"]].committed_attempt for line in later_tasks)


def test_version_of_the_connected_domains_is_kept_when_the_majority_joins():
    cluster = start_hosts([b"v1"] * 2)
    job = cluster.submit_job(make_chains(20, 1))
    cluster.run_until(lambda: job.pins)
    for worker in make_workers(5)[2:]:
        cluster.add_worker(worker)
    install_versions(cluster, [b"v1"] * 2 + [b"v2"] * 3)
    finish_job(cluster, job)
    assert job.pins == {PROGRAM_TOOL: b"v1"}
    assert_nobody_is_blamed(cluster, job)


def test_workers_that_are_too_small_for_a_task_do_not_outvote_those_that_run_it():
    cluster = start_cluster([*make_workers(5)[2:], *make_workers(2, slots=4)])
    install_versions(cluster, [b"v2", b"v2", b"v2", b"v1", b"v1"])
    job = cluster.submit_job([line | {"cpus": 4} for line in make_chains(3)])
    finish_job(cluster, job)
    assert job.pins == {PROGRAM_TOOL: b"v1"}


@pytest.mark.parametrize("tool", [PROGRAM_TOOL, "/opt/tool"])
def test_version_of_one_large_worker_does_not_win_with_the_votes_of_small_ones(tool):
    cluster = start_cluster([*make_workers(6)[3:], *make_workers(3, slots=4)])
    for worker, version in zip(cluster.list_workers(), [b"v2"] * 4 + [b"v1"] * 2, strict=True):
        setattr(worker.executor, "program_version" if tool == PROGRAM_TOOL else "mount_fingerprint", version)
    job = cluster.submit_job([line | {"cpus": 4} for line in make_chains(3)], mounts=["/opt/tool"])
    finish_job(cluster, job)


@pytest.mark.parametrize("upgrade_at_s", [1.5, 2.5, 20])
def test_omission_rests_only_on_failures_with_the_pinned_version(upgrade_at_s):
    cluster = start_hosts([b"v0"] * 2, tick_interval_s=0.1)
    job = cluster.submit_job(
        [
            make_command("s0/check", [], Program(Behavior.ALWAYS_FAILS, duration_s=1, exit_status=65)),
            make_synthetic("delay", sleep_ms=30_000),
            make_command("cohort", ["s0/check", "delay"], Program(), max_failed_inputs=1),
        ]
    )
    cluster.run_for(upgrade_at_s)
    is_omitted, earlier_executions = bool(job.list_failures()), set(cluster.executions)
    install_versions(cluster, [b"v1"] * 2)
    cluster.run_until(job.list_failures)
    assert job.list_failures()[0].is_omissible
    assert job.pins == {PROGRAM_TOOL: b"v0" if is_omitted else b"v1"}
    assert is_omitted or len(cluster.executions.keys() - earlier_executions) >= 6


def test_history_names_the_executions_that_saw_another_version():
    cluster = start_hosts([b"v1"] * 2)
    delay = make_synthetic("delay", ["first"], sleep_ms=5000)
    job = cluster.submit_job(
        [make_command("first", [], Program()), delay, make_command("second", ["delay"], Program())]
    )
    cluster.run_until(lambda: job.pins)
    cluster.run_for(1)
    install_versions(cluster, [b"v1", BROKEN_VERSION])
    cluster.run_for(10)
    request = ExplainTasks(job.record.key, [job["second"].index])
    (explanation,) = explain_tasks(cluster.nodes["scheduler-0"].core, request)
    assert explanation.history == ["Attempt 1 on worker-1 saw another version of the file /usr/bin/tool."]


def start_draining(cluster, worker_count):
    """Drain the first worker_count workers, which long executions keep connected."""
    cluster.submit_job(make_tasks("long", len(cluster.list_workers()) // 2 + 1, sleep_ms=300_000))
    cluster.run_for(2)
    for worker in cluster.list_workers()[:worker_count]:
        worker.start_routine(worker.drain_executions(lambda: None))
    cluster.run_for(1)


def test_draining_workers_do_not_outvote_those_that_run_the_job():
    cluster = start_hosts([b"v0"] * 3 + [b"v1"] * 2, tick_interval_s=0.1)
    start_draining(cluster, 3)
    job = cluster.submit_job(make_chains(3))
    finish_job(cluster, job)
    assert job.pins == {PROGRAM_TOOL: b"v1"}


def test_worker_without_a_sandbox_does_not_supply_a_pinned_tool():
    cluster = start_hosts([b"v1"] * 3, tick_interval_s=0.1)
    for scheduler in cluster.list_schedulers():
        registry = scheduler.core.tables.registry
        registry.record_confinement(registry.workers["worker-2"], "user namespaces are disabled")
    job = cluster.submit_job(make_chains(10, 1))
    cluster.run_until(lambda: job.pins)
    install_versions(cluster, [b"v1", b"v2", b"v1"])
    for scheduler in cluster.list_schedulers():
        scheduler.checker.lacks_tools = lambda _: True  # The checker does not model the sandbox of worker-2.

    cluster.run_for(10 * MIN_REDO_S)

    assert job.record.state == "failed"
    assert all("Fewer than two failure domains" in message for message in job.get_failures().values())
