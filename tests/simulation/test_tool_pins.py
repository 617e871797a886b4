"""A job keeps to its pinned trees. The checker refuses every committed output of another version than v1."""

from functools import partial

import pytest

from forerun.messages.status import ExplainTasks
from forerun.messages.trees import GetTrees, HoldTrees
from forerun.messages.worker import GetToolVersions
from forerun.placement.donors import ANSWER_TIMEOUT_S
from forerun.scheduler.introspection import explain_tasks
from forerun.scheduler.tool_shortages import MIN_REDO_S
from forerun.trees.versions import SYSTEM
from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster, sum_counter
from tests.simulation.test_damaged_workers import list_wait_reasons
from tests.simulation.trees import BROKEN_VERSION, EMPTY_VERSION, MISSING_VERSION, PROGRAM_PATH, REJECTING_VERSION

MOUNT = "/opt/tool"
LARGE_FILE = f"{MOUNT}/genome"


def start_hosts(versions, field="system_version", **options):
    cluster = start_cluster(make_workers(len(versions)), **options)
    install_versions(cluster, versions, field)
    return cluster


def install_versions(cluster, versions, field="system_version"):
    for worker, version in zip(cluster.list_workers(), versions, strict=True):
        setattr(worker.executor.trees, field, version)


def make_chains(count, duration_s=0.2):
    program = Program(duration_s=duration_s)
    lines = [make_command(f"s{index}/a", [], program) for index in range(count)]
    return lines + [make_command(f"s{index}/b", [f"s{index}/a"], program) for index in range(count)]


def list_used_workers(cluster):
    return sorted({each.worker.name for each in cluster.executions.values()})


def assert_nobody_is_blamed(cluster):
    workers = cluster.nodes["scheduler-0"].get_status().workers
    assert {(each.state, each.blame_count) for each in workers} == {("healthy", 0)}


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize("others", [[b"v2", b"v2"], [b"v2", b"v2", b"v3", BROKEN_VERSION]])
def test_every_worker_runs_the_version_of_most_domains(scheduler_count, others):
    cluster = start_hosts([*others, b"v1", b"v1", b"v1"], scheduler_count=scheduler_count)
    job = cluster.submit_job(make_chains(30), partitions=[index % 3 for index in range(60)])
    finish_job(cluster, job)
    assert job.trees[SYSTEM].versions == (b"v1", b"v1") and sum_counter(job, "audit_failure_count") == 0
    assert len(list_used_workers(cluster)) == len(others) + 3
    assert all(batch.trees == job.trees for log in job.logs for batch in log if batch.tasks)
    assert_nobody_is_blamed(cluster)


@pytest.mark.parametrize("other_version", [MISSING_VERSION, EMPTY_VERSION])
def test_hosts_without_a_mount_do_not_outvote_two_that_have_it(other_version):
    cluster = start_hosts([other_version] * 4 + [b"v1"] * 2, "mount_version")
    job = cluster.submit_job(make_chains(30), mounts=[MOUNT])
    finish_job(cluster, job)
    assert job.trees[MOUNT].versions == (b"v1", b"v1") and len(list_used_workers(cluster)) == 6


def test_missing_mount_delays_only_its_tasks_until_two_domains_have_it():
    cluster = start_hosts([MISSING_VERSION, b"v1"], "mount_version", tick_interval_s=0.1)
    job = cluster.submit_job([make_command("mounted", [], Program(), mounts=[MOUNT]), *make_chains(1)])
    cluster.run_for(10 * MIN_REDO_S)
    assert job["s0/b"].committed_attempt and not job.get_failures()
    assert f"On worker-0: {MOUNT} is missing" in list_wait_reasons(cluster)
    install_versions(cluster, [b"v1"] * 2, "mount_version")
    finish_job(cluster, job)


def test_no_command_starts_during_an_outage_of_the_sink_before_the_pin():
    cluster = start_hosts([b"v2", b"v1", b"v1"], tick_interval_s=0.1)
    cluster.nodes["worker-2"].pause()
    job = cluster.submit_job(make_chains(10, 1))
    cluster.run_for(0.5)
    cluster.sink.is_available = False
    cluster.nodes["worker-2"].resume()
    cluster.run_for(2 * MIN_REDO_S)
    assert not job.trees and not cluster.executions
    cluster.sink.is_available = True
    finish_job(cluster, job)


def test_worker_that_never_reports_its_trees_only_delays_the_pin():
    cluster = start_hosts([b"v1", b"v1", b"v2", b"v2"], tick_interval_s=0.1)
    cluster.nodes["worker-3"].handle_cache_message = lambda *_: None
    job = cluster.submit_job(make_chains(1))
    cluster.run_for(ANSWER_TIMEOUT_S - 5)
    assert "Commands wait for worker-3 to hash the system tree." in list_wait_reasons(cluster)
    finish_job(cluster, job)


def test_minority_is_not_pinned_while_the_other_hosts_are_paused():
    cluster = start_hosts([b"v2"] * 2 + [b"v1"] * 3, tick_interval_s=0.1)
    for worker in (paused_workers := cluster.list_workers()[2:]):
        worker.pause()
    cluster.run_for(5)
    job = cluster.submit_job(make_chains(1))
    cluster.run_for(ANSWER_TIMEOUT_S - 10)
    assert not job.trees and any("Commands wait for worker-2" in each for each in list_wait_reasons(cluster))
    for worker in paused_workers:
        worker.resume()
    finish_job(cluster, job)


@pytest.mark.parametrize(("lost_count", "max_delay_s"), [(2, 1), (3, ANSWER_TIMEOUT_S + 5)])
def test_lost_hosts_delay_the_pin_only_while_they_could_outvote_the_others(lost_count, max_delay_s):
    cluster = start_hosts([b"v1"] * 5, tick_interval_s=0.1)
    cluster.run_for(5)
    for index in range(lost_count):
        cluster.kill_node(f"worker-{index}")
    job = cluster.submit_job(make_chains(1))
    cluster.run_for(max_delay_s)
    assert job.trees


@pytest.mark.parametrize(("message_type", "verb"), [(GetTrees, "hash"), (HoldTrees, "scan or copy")])
def test_status_names_the_workers_that_still_prepare_the_trees(message_type, verb):
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    for worker in cluster.list_workers():
        worker.handle_cache_message = partial(ignore_messages, message_type, worker.handle_cache_message)
    cluster.submit_job(make_chains(1))
    cluster.run_for(5)
    (reason,) = list_wait_reasons(cluster)
    assert reason.startswith("Commands wait for worker-0") and f"worker-1 to {verb} the" in reason


def ignore_messages(message_type, handle_message, *arguments):
    if not any(isinstance(each, message_type) for each in arguments):
        handle_message(*arguments)


def test_job_outlasts_an_upgrade_of_every_host_and_a_failover():
    cluster = start_hosts([b"v1"] * 3, scheduler_count=2)
    job = cluster.submit_job(make_chains(40, 1))
    cluster.run_for(2)
    install_versions(cluster, [b"v2"] * 3)
    cluster.kill_node(job.owners[0].scheduler)
    finish_job(cluster, job)
    assert sum_counter(job, "audit_failure_count") == 0


def replace_workers(cluster):
    """Add two hosts with v2 to a cluster of two."""
    for options in make_workers(4)[2:]:
        cluster.nodes[cluster.add_worker(options)].executor.trees.system_version = b"v2"


def test_draining_donors_hand_their_trees_on():
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(20))
    cluster.run_for(0.1)
    donors, drained = cluster.list_workers(), []
    replace_workers(cluster)
    for worker in cluster.list_workers()[2:]:  # They are still building the tree.
        worker.handle_cache_message = lambda *_: None
    for worker in donors:
        worker.start_routine(worker.drain_executions(lambda worker=worker: drained.append(worker.name)))
    cluster.run_for(20)
    assert not drained
    for worker in cluster.list_workers()[2:]:
        del worker.handle_cache_message
    cluster.run_until(lambda: len(drained) == 2)
    for name in drained:
        cluster.kill_node(name)
    finish_job(cluster, job)


@pytest.mark.parametrize("is_restored", [False, True])
def test_job_waits_for_a_lost_tree_and_then_fails_with_that_cause(is_restored):
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(100, 1))
    cluster.run_until(lambda: job.trees)
    for name in "worker-0", "worker-1":
        cluster.kill_node(name)
    replace_workers(cluster)
    cluster.run_for(MIN_REDO_S - 5)
    assert not job.get_failures() and any(
        "no connected worker has a copy" in each for each in list_wait_reasons(cluster)
    )
    if is_restored:
        cluster.nodes["worker-3"].executor.trees.system_version = b"v1"
        cluster.wait_for_jobs()
    cluster.run_for(10)
    assert job.record.state == ("succeeded" if is_restored else "failed")
    assert all(
        "no connected worker has a copy" in each.message and not each.is_omissible for each in job.list_failures()
    )


def test_tree_is_not_lost_while_a_worker_that_may_have_it_is_still_hashing():
    cluster = start_hosts([b"v1"] * 2, tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(10, 1))
    cluster.run_until(lambda: job.trees)
    for name in "worker-0", "worker-1":
        cluster.kill_node(name)
    replace_workers(cluster)
    (worker := cluster.nodes["worker-3"]).executor.trees.system_version = b"v1"
    worker.handle_cache_message = lambda *_: None
    cluster.run_for(3 * MIN_REDO_S)
    del worker.handle_cache_message
    finish_job(cluster, job)


@pytest.mark.parametrize("others", [[], [b"v3"]], ids=["two hosts", "three hosts"])
@pytest.mark.parametrize("version", [b"v2", BROKEN_VERSION, REJECTING_VERSION])
@pytest.mark.parametrize("order", [1, -1])
def test_task_on_which_the_trees_disagree_fails_names_the_file_and_blames_no_worker(order, version, others):
    cluster = start_hosts([*[b"v1", version][::order], *others], tick_interval_s=0.1)
    cohort = make_command("cohort", ["call", "other"], Program(), max_failed_inputs=1)
    job = cluster.submit_job([make_command("call", [], Program()), make_synthetic("other"), cohort])
    cluster.wait_for_jobs()
    failure = job.list_failures()[0]
    assert PROGRAM_PATH in failure.message and "--accept-changed-mounts" in failure.message
    assert not failure.is_omissible and not job["cohort"].committed_attempt
    assert_nobody_is_blamed(cluster)


@pytest.mark.parametrize(("version", "is_omitted"), [(b"v2", True), (BROKEN_VERSION, False)])
def test_sample_is_omitted_only_if_both_trees_reject_it(version, is_omitted):
    cluster = start_hosts([b"v1", version, b"v3"], tick_interval_s=0.1)
    check = make_command("check", [], Program(Behavior.ALWAYS_FAILS, exit_status=65))
    cohort = make_synthetic("cohort", ["check", "other"], max_failed_inputs=1)
    job = cluster.submit_job([check, make_synthetic("other"), cohort])
    cluster.wait_for_jobs()
    assert job.list_failures()[0].is_omissible == bool(job["cohort"].committed_attempt) == is_omitted


def test_status_65_on_one_tree_in_two_domains_is_not_omitted_although_the_other_tree_fails_too():
    cluster = start_hosts([REJECTING_VERSION, b"v2", b"v3"], tick_interval_s=0.1)
    check = make_command("check", [], Program(Behavior.ALWAYS_FAILS, duration_s=1, exit_status=1))
    cohort = make_synthetic("cohort", ["check", "other"], max_failed_inputs=1)
    job = cluster.submit_job([check, make_synthetic("other"), cohort])
    cluster.wait_for_jobs()
    assert PROGRAM_PATH in job.get_failures()["check"] and not job["cohort"].committed_attempt


def test_draining_workers_do_not_outvote_those_that_run_the_job():
    cluster = start_hosts([b"v0"] * 3 + [b"v1"] * 2, tick_interval_s=0.1)
    cluster.submit_job(make_tasks("long", 3, sleep_ms=300_000))
    cluster.run_for(2)
    for worker in cluster.list_workers()[:3]:
        worker.start_routine(worker.drain_executions(lambda: None))
    cluster.run_for(1)
    finish_job(cluster, job := cluster.submit_job(make_chains(3)))
    assert job.trees[SYSTEM].versions == (b"v1", b"v1")


def test_worker_without_a_sandbox_is_no_donor_and_gets_no_command():
    cluster = start_hosts([b"v0"] * 3 + [b"v1"] * 2)
    registry = cluster.nodes["scheduler-0"].core.tables.registry
    for index in range(3):
        registry.record_confinement(registry.workers[f"worker-{index}"], "enable user namespaces")
    job = cluster.submit_job(make_chains(10, 1))
    cluster.run_for(1)
    assert "No command runs on worker-0 and 2 more: enable user namespaces" in list_wait_reasons(cluster)
    finish_job(cluster, job)
    assert list_used_workers(cluster) == ["worker-3", "worker-4"]


@pytest.mark.parametrize("partitions", [[0, 0, 0], [0, 0, 1]])
def test_task_with_a_network_starts_only_on_committed_inputs(partitions):
    cluster, program = start_cluster(tick_interval_s=0.1), Program(duration_s=0.1)
    lines = [make_command("first", [], program, audit_delay_ms=2000, corrupt_attempts=1)]
    lines += [make_command("second", ["first"], program), make_command("upload", ["second"], program, network=True)]
    job = cluster.submit_job(lines, partitions=partitions)
    cluster.run_until(lambda: job["upload"].attempts)
    assert job["second"].committed_attempt and len(job["second"].attempts) > 1
    finish_job(cluster, job)


# Large mounted files


@pytest.mark.parametrize("scheduler_count", [1, 3])
def test_only_workers_with_the_pinned_large_file_run_its_tasks(scheduler_count):
    cluster = start_hosts([b"v2", b"v3", b"v1", b"v1"], "large_file_version", scheduler_count=scheduler_count)
    job = cluster.submit_job(make_chains(30), mounts=[MOUNT], partitions=[index % 3 for index in range(60)])
    finish_job(cluster, job)
    assert list(job.pins.values()) == [b"v1"] and sum_counter(job, "audit_failure_count") == 0
    assert_nobody_is_blamed(cluster)


@pytest.mark.parametrize("is_pinned", [True, False])
@pytest.mark.parametrize("is_repaired", [True, False])
def test_task_waits_for_two_domains_with_its_large_file_and_then_fails_naming_it(is_repaired, is_pinned):
    cluster = start_hosts([b"v1"] * 2, "large_file_version", tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(10, 1), mounts=[MOUNT])
    cluster.run_for(1.5 * is_pinned)
    install_versions(cluster, [b"v1", b"v2"], "large_file_version")
    cluster.run_for(MIN_REDO_S - 5)
    assert not job.get_failures()
    assert any(LARGE_FILE in reason and "worker-1" in reason for reason in list_wait_reasons(cluster))

    install_versions(cluster, [b"v1", b"v1" if is_repaired else b"v2"], "large_file_version")
    cluster.wait_for_jobs()

    assert job.record.state == ("succeeded" if is_repaired else "failed")
    for failure in job.list_failures():
        assert LARGE_FILE in failure.message and "worker-1" in failure.message and not failure.is_omissible
    assert_nobody_is_blamed(cluster)


def test_task_waits_for_a_worker_that_is_still_hashing_a_disputed_large_file():
    cluster = start_hosts([b"v1", b"v2"], "large_file_version", tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(1), mounts=[MOUNT])
    cluster.run_for(1)
    worker, messages = cluster.nodes[cluster.add_worker(make_workers(3)[2])], []
    worker.executor.trees.large_file_version = b"v1"
    handle_message = worker.handle_cache_message
    worker.handle_cache_message = lambda *call: (
        messages.append(call) if isinstance(call[1], GetToolVersions) else handle_message(*call)
    )
    cluster.run_for(3 * MIN_REDO_S)
    del worker.handle_cache_message
    handle_message(*messages[0])
    finish_job(cluster, job)


@pytest.mark.parametrize(("upgrade_at_s", "expected"), [(0.5, b"v1"), (1.5, b"v1"), (2.5, b"v0"), (20, b"v0")])
def test_omission_rests_only_on_failures_with_the_pinned_large_file(upgrade_at_s, expected):
    cluster = start_hosts([b"v0"] * 2, "large_file_version", tick_interval_s=0.1)
    job = cluster.submit_job(
        [
            make_command("s0/check", [], Program(Behavior.ALWAYS_FAILS, duration_s=1, exit_status=65)),
            make_synthetic("delay", sleep_ms=30_000),
            make_command("cohort", ["s0/check", "delay"], Program(), max_failed_inputs=1),
        ],
        mounts=[MOUNT],
    )
    cluster.run_for(upgrade_at_s)
    earlier_executions = set(cluster.executions)
    install_versions(cluster, [b"v1"] * 2, "large_file_version")
    cluster.run_until(job.list_failures)
    assert job.list_failures()[0].is_omissible
    assert list(job.pins.values()) == [expected]
    assert expected == b"v0" or len(cluster.executions.keys() - earlier_executions) >= 6


def test_history_names_the_executions_that_saw_another_large_file():
    cluster = start_hosts([b"v1"] * 2, "large_file_version")
    delay = make_synthetic("delay", ["first"], sleep_ms=5000)
    lines = [make_command("first", [], Program()), delay, make_command("second", ["delay"], Program())]
    job = cluster.submit_job(lines, mounts=[MOUNT])
    cluster.run_until(lambda: job.pins)
    cluster.run_for(1)
    install_versions(cluster, [b"v1", BROKEN_VERSION], "large_file_version")
    cluster.run_for(10)
    request = ExplainTasks(job.record.key, [job["second"].index])
    (explanation,) = explain_tasks(cluster.nodes["scheduler-0"].core, request)
    assert explanation.history == [f"Attempt 1 on worker-1 saw another version of the mounted file {LARGE_FILE}."]


def test_idle_worker_with_another_large_file_launches_a_bounded_number_of_tasks(monkeypatch):
    monkeypatch.setattr("forerun.placement.dispatcher.MAX_UNFIT_COUNT", 8)
    cluster = start_hosts([b"v2", b"v1", b"v1"], "large_file_version")
    job = cluster.submit_job(make_chains(100, 1), mounts=[MOUNT])
    cluster.run_for(5)
    assert len(job.attempts) < 50
    finish_job(cluster, job)


def test_outage_of_the_sink_before_the_pin_of_a_large_file_fails_no_task():
    cluster = start_hosts([b"v2", b"v1", b"v1"], "large_file_version", tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(10, 1), mounts=[MOUNT])
    cluster.run_for(0.5)
    cluster.sink.is_available = False
    cluster.run_for(2 * MIN_REDO_S)
    assert job.pins == {}
    cluster.sink.is_available = True
    finish_job(cluster, job)


def test_new_owner_keeps_to_the_pinned_large_file_although_most_domains_were_upgraded():
    cluster = start_hosts([b"v1"] * 5, "large_file_version", scheduler_count=2)
    job = cluster.submit_job(make_chains(40, 1), mounts=[MOUNT])
    cluster.run_for(2)
    install_versions(cluster, [b"v2"] * 3 + [b"v1"] * 2, "large_file_version")
    cluster.kill_node(job.owners[0].scheduler)
    finish_job(cluster, job)
    assert sum_counter(job, "audit_failure_count") == 0


@pytest.mark.parametrize("versions", [[b"v2"] * 3 + [b"v1"] * 2, [b"v2"] * 4 + [b"v1"] * 2])
def test_large_file_of_workers_that_are_too_small_for_a_task_is_not_pinned(versions):
    large_count = len(versions) - 3
    cluster = start_cluster([*make_workers(len(versions))[large_count:], *make_workers(large_count, slots=4)])
    install_versions(cluster, versions, "large_file_version")
    job = cluster.submit_job([line | {"cpus": 4} for line in make_chains(3)], mounts=[MOUNT])
    finish_job(cluster, job)
    assert list(job.pins.values()) == [b"v1"]
