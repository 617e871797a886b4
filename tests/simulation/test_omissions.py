"""max_failed_inputs."""

from dataclasses import replace
from itertools import permutations
from unittest.mock import Mock

import pytest

from forerun.messages.worker import AUDIT, PRIMARY, ErrorKind
from forerun.partition.failures.omissions import KEPT_FAILED_MESSAGE, NOT_OMISSIBLE_MESSAGE
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    finish_job,
    get_owner_name,
    lose_all_blobs,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_commit,
    wait_for_dispatch,
)
from tests.simulation.test_hung_executions import HANG, script_executions

LAYOUTS = pytest.mark.parametrize("partitions", [None, [0, 1, 2, 1, 2]], ids=["one partition", "three partitions"])


def make_cohort(behavior=Behavior.ALWAYS_FAILS, max_failed_inputs=2, **cohort_fields):
    return [
        make_command("bad", [], Program(behavior, exit_status=65)),
        make_synthetic("blocked", ["bad"]),
        make_synthetic("good"),
        make_command("failed", [], Program(behavior, exit_status=65)),
        make_command(
            "cohort", ["blocked", "good", "failed"], Program(**cohort_fields), max_failed_inputs=max_failed_inputs
        ),
    ]


def list_read_inputs(task):
    return [parent.task.id for parent in task.committed_attempt.parents]


@LAYOUTS
def test_failed_and_blocked_inputs_are_omitted_and_the_job_fails(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_cohort(), partitions=partitions)

    finish_job(cluster, job, "failed")

    assert list_read_inputs(job["cohort"]) == ["good"]
    assert job.get_failures().keys() == {"bad", "failed"}


@LAYOUTS
def test_one_failure_above_the_limit_blocks(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_cohort(max_failed_inputs=1), partitions=partitions)

    finish_job(cluster, job, "failed")

    assert not job["cohort"].attempts
    assert sum(summary.blocked_count for summary in job.summaries) == 2


def test_slow_input_is_awaited():
    cluster = start_cluster(tick_interval_s=0.25)
    slow = make_command("slow", [], Program(duration_s=100))
    job = cluster.submit_job([slow, make_synthetic("cohort", ["slow"], max_failed_inputs=1)])

    finish_job(cluster, job)

    assert list_read_inputs(job["cohort"]) == ["slow"]


@pytest.mark.parametrize(
    "kind",
    [
        ErrorKind.TERMINATED,
        ErrorKind.OUT_OF_SPACE,
        ErrorKind.BAD_IN_PLACE_FILE,
        ErrorKind.PERMANENT,
        ErrorKind.OUT_OF_MEMORY,
    ],
)
def test_failure_that_machines_can_cause_is_not_omitted(kind):
    cluster = start_cluster(tick_interval_s=0.1)
    for worker in cluster.list_workers():
        worker.executor.error_kind = kind
    job = cluster.submit_job([make_command("a", [], Program()), make_synthetic("cohort", ["a"], max_failed_inputs=1)])
    finish_job(cluster, job, "failed")
    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE

    for worker in cluster.list_workers():
        worker.executor.error_kind = None
    cluster.sink.retry_job(job)

    finish_job(cluster, job)


def test_task_that_two_of_three_hosts_corrupt_is_not_omitted():
    healthy, *others = make_workers(3)
    cluster = start_cluster([healthy, *(replace(each, corrupt_rate=1) for each in others)], tick_interval_s=0.1)
    job = cluster.submit_job([make_command("a", [], Program()), make_synthetic("cohort", ["a"], max_failed_inputs=1)])

    cluster.run_until(lambda: "a" in job.get_failures())

    assert not any(failure.is_omissible for failure in job.list_failures())


def start_cluster_without_library(worker_count, faulty_count):
    cluster = start_cluster(make_workers(worker_count), tick_interval_s=0.1)
    for worker in cluster.list_workers()[:faulty_count]:
        worker.executor.missing_versions = {1}
    return cluster


def make_samples(count):
    samples = [make_command(f"s{index}/call", [], Program(duration_s=20, version=1)) for index in range(count)]
    return [*samples, make_synthetic("cohort", [each["id"] for each in samples], max_failed_inputs=count)]


@pytest.mark.parametrize(
    ("worker_count", "faulty_count", "sample_count"), [(4, 2, 1), (7, 5, 1), (14, 12, 1), (14, 12, 8)]
)
def test_sample_runs_on_the_few_hosts_that_have_its_library(worker_count, faulty_count, sample_count):
    cluster = start_cluster_without_library(worker_count, faulty_count)

    finish_job(cluster, cluster.submit_job(make_samples(sample_count)))


@pytest.mark.parametrize("partitions", [None, [0, 1, 1]])
@pytest.mark.parametrize("healthy_indices", [(0, 1), (5, 9), (12, 13), (18, 19)])
def test_only_task_of_a_step_runs_in_other_domains_before_it_is_omitted(healthy_indices, partitions):
    cluster = start_cluster_without_library(20, 20)
    for index in healthy_indices:
        cluster.list_workers()[index].executor.missing_versions = set()
    samples = [make_command(f"{name}/call", [], Program(duration_s=20, version=1)) for name in ("alice", "bob")]
    cohort = make_synthetic("cohort", [each["id"] for each in samples], max_failed_inputs=2)

    finish_job(cluster, cluster.submit_job([*samples, cohort], partitions=partitions))


def test_bad_sample_that_is_the_only_task_of_its_step_is_omitted_after_a_bounded_search():
    cluster = start_cluster(make_workers(40), tick_interval_s=0.1)
    sample = make_command("s0/call", [], Program(Behavior.ALWAYS_FAILS, exit_status=65))
    job = cluster.submit_job([sample, make_samples(1)[-1]])

    finish_job(cluster, job, "failed")

    assert [failure.is_omissible for failure in job.list_failures()] == [True]
    assert len(job["s0/call"].failing_hosts) == 24


def test_sample_runs_where_its_siblings_succeeded_although_other_steps_work_everywhere():
    cluster = start_cluster_without_library(40, 36)
    lines = [make_synthetic(f"s{index}/wait", sleep_ms=1 if index < 30 else 60_000) for index in range(32)]
    lines += [make_command(f"s{n}/call", [f"s{n}/wait"], Program(duration_s=0.2, version=1)) for n in range(32)]

    finish_job(cluster, cluster.submit_job(lines))


def test_bad_sample_does_not_take_slow_siblings_with_it_on_mostly_broken_hosts():
    cluster = start_cluster_without_library(14, 12)
    lines = make_samples(8)
    lines[0] = make_command("s0/call", [], Program(Behavior.ALWAYS_FAILS, exit_status=65))
    lines[:8] = [each | {"inputs": ["slow" if index else "fast"]} for index, each in enumerate(lines[:8])]
    job = cluster.submit_job([make_synthetic("fast"), make_synthetic("slow", sleep_ms=5000), *lines])

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"s0/call"}


@pytest.mark.parametrize(("good_count", "max_execution_count"), [(0, 9), (400, 10)])
def test_bad_sample_runs_on_few_of_many_hosts(good_count, max_execution_count):
    cluster = start_cluster(make_workers(40), tick_interval_s=0.1)
    lines = [make_command(f"s{index}", [], Program()) for index in range(1, good_count + 1)]
    job = cluster.submit_job(
        [*lines, make_command("s0", [], Program(Behavior.ALWAYS_FAILS, duration_s=0.4, exit_status=65))]
    )

    finish_job(cluster, job, "failed")

    assert job.list_failures()[0].is_omissible
    assert len(job["s0"].failing_hosts) <= max_execution_count


def test_quick_errors_of_two_hosts_do_not_outvote_the_slow_success_of_the_third():
    cluster = start_cluster_without_library(3, 2)
    job = cluster.submit_job(make_samples(1))

    finish_job(cluster, job, "failed")

    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE


@pytest.mark.parametrize("role", [PRIMARY, AUDIT])
def test_quick_errors_on_many_hosts_do_not_omit_a_sample_that_has_started_on_a_healthy_one(role):
    cluster = start_cluster_without_library(24, 24)
    job = cluster.submit_job(make_samples(1))
    attempts = job["s0/call"].attempts
    cluster.run_until(lambda: attempts and role in attempts[0].executions)
    cluster.nodes[attempts[0].executions[role].worker.name].executor.missing_versions = set()

    cluster.run_until(lambda: job.record.state != "running")

    assert not any(failure.is_omissible for failure in job.list_failures())


def start_late_sample_after_a_reboot(partitions):
    """Only worker-2 and worker-3 can run the step. They verify s0/call, and go down before s1/call is runnable."""
    cluster = start_cluster_without_library(4, 2)
    first, late, cohort = make_samples(2)
    gate = make_command("gate", ["s0/call"], Program(duration_s=2))
    job = cluster.submit_job([first, gate, late | {"inputs": ["gate"]}, cohort], partitions=partitions)
    wait_for_commit(cluster, job["s0/call"])
    for name in "worker-2", "worker-3":
        cluster.kill_node(name)
    return cluster, job


@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 2]])
def test_healthy_hosts_are_awaited_for_as_long_as_the_task_takes(partitions):
    cluster, job = start_late_sample_after_a_reboot(partitions)
    cluster.run_for(15)
    assert len(job["s1/call"].failing_hosts) == 2
    for name in "worker-2", "worker-3":
        cluster.restart_node(name)

    finish_job(cluster, job)


@pytest.mark.parametrize("partitions", [None, [0, 0, 1, 2]])
def test_sample_is_not_omitted_however_long_the_healthy_hosts_are_down(partitions):
    cluster, job = start_late_sample_after_a_reboot(partitions)
    cluster.run_until(lambda: not job.is_running)
    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE

    for name in "worker-2", "worker-3":
        cluster.restart_node(name)
    cluster.sink.retry_job(job)

    finish_job(cluster, job)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("bad_duration_s", [0.1, 30])
def test_bad_sample_is_omitted_on_the_evidence_of_another_partition(bad_duration_s, has_failover):
    cluster = start_cluster(make_workers(20), scheduler_count=2, tick_interval_s=0.1)
    lines = make_samples(2)
    lines[0] = make_command("s0/call", [], Program(Behavior.ALWAYS_FAILS, bad_duration_s, exit_status=65))
    job = cluster.submit_job(lines, partitions=[0, 1, 0])
    if has_failover:
        wait_for_commit(cluster, job["s1/call"])
        cluster.kill_node(get_owner_name(job, "s1/call"))

    finish_job(cluster, job, "failed")

    assert list_read_inputs(job["cohort"]) == ["s1/call"]


@pytest.mark.parametrize("partitions", [None, [0, 1, 2, 0]])
def test_step_whose_other_tasks_descend_from_the_failed_one_ends_without_an_omission(partitions):
    cluster = start_cluster(scheduler_count=2)
    lines = [make_command("pass1", [], Program(Behavior.ALWAYS_FAILS))]
    lines += [make_synthetic(f"pass{index + 1}", [f"pass{index}"]) for index in (1, 2)]
    job = cluster.submit_job([*lines, make_synthetic("cohort", ["pass3"], max_failed_inputs=1)], partitions=partitions)

    finish_job(cluster, job, "failed")

    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE


@pytest.mark.parametrize(("audit_delay_ms", "retry_count"), [(0, 2), (5000, 3)], ids=["verified", "unverified"])
@pytest.mark.parametrize("worker_count", [2, 40])
def test_typo_runs_twice_per_task_apart_from_the_retries_of_two_tasks(worker_count, audit_delay_ms, retry_count):
    cluster, samples = start_cluster(make_workers(worker_count), tick_interval_s=0.1), range(100)
    lines = [make_synthetic(f"s{index}/align", audit_delay_ms=audit_delay_ms) for index in samples]
    lines += [make_command(f"s{n}/call", [f"s{n}/align"], Program(Behavior.ALWAYS_FAILS, 0.1)) for n in samples]
    lines += [make_synthetic("cohort", [f"s{index}/call" for index in samples], max_failed_inputs=100)]
    job = cluster.submit_job(lines)

    finish_job(cluster, job, "failed")

    assert len(job.get_failures()) == 101
    assert sum_counter(job, "execution_count") == 2 * 200 + 2 * 2 * retry_count


def test_failures_of_a_whole_step_are_logged_in_bounded_entries(monkeypatch):
    monkeypatch.setattr("forerun.partition.commit.pipeline.MAX_BATCH_FILES", 8)
    cluster = start_cluster()
    job = cluster.submit_job([make_command(f"s{index}", [], Program(Behavior.ALWAYS_FAILS)) for index in range(50)])

    finish_job(cluster, job, "failed")

    assert len(job.get_failures()) == 50
    assert max(len(batch.failures) for batch in job.logs[0]) <= 8


def test_host_that_never_returns_does_not_prevent_an_omission():
    cluster = start_cluster(tick_interval_s=0.1)
    cluster.kill_node("worker-3")
    job = cluster.submit_job(make_cohort())

    finish_job(cluster, job, "failed")

    assert list_read_inputs(job["cohort"]) == ["good"]


def test_errors_do_not_omit_a_task_while_one_of_its_executions_runs():
    cluster = start_cluster_without_library(3, 2)
    sample = make_command("call", [], Program(duration_s=1e6, version=1))
    job = cluster.submit_job([sample, make_synthetic("cohort", ["call"], max_failed_inputs=1)])

    cluster.run_for(900)

    assert job.is_running
    assert not job.get_failures()


def test_task_with_a_lost_input_is_not_omitted():
    cluster = start_cluster()
    lines = [
        make_command("lost", [], Program(output_bytes=BLOB_BYTES, is_stamped=True)),
        make_synthetic("slow", sleep_ms=2000),
        make_synthetic("sample", ["lost", "slow"]),
        make_synthetic("cohort", ["sample"], max_failed_inputs=1),
    ]
    job = cluster.submit_job(lines)
    cluster.run_until(lambda: job["lost"].logged_attempt)
    lose_all_blobs(cluster)

    finish_job(cluster, job)

    assert len(job["lost"].attempts) == 2 and not job["cohort"].committed_attempt.list_omitted_tasks()


@LAYOUTS
def test_attempt_that_omits_inputs_survives_a_failover(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_cohort(duration_s=10), partitions=partitions)
    wait_for_dispatch(cluster, job["cohort"])
    cluster.kill_node(get_owner_name(job, "cohort"))

    finish_job(cluster, job, "failed")

    assert len(job["cohort"].attempts) == 1
    assert job["cohort"].committed_attempt.logged_epoch > 1


@LAYOUTS
def test_retry_leaves_the_omitted_inputs_of_a_committed_task_failed(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_cohort(Behavior.FAILS_UNTIL_RETRY), partitions=partitions)
    finish_job(cluster, job, "failed")
    attempt_counts = count_attempts(job)

    for _ in range(2):
        cluster.sink.retry_job(job)
        finish_job(cluster, job, "failed")

    assert count_attempts(job) == attempt_counts | {"bad": attempt_counts["bad"] + 1}
    assert job.get_failures() == {"blocked": KEPT_FAILED_MESSAGE, "failed": f"exit status 65\n{KEPT_FAILED_MESSAGE}"}


@LAYOUTS
def test_retry_forgets_the_omissions_of_an_uncommitted_task(partitions):
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job(make_cohort(Behavior.FAILS_UNTIL_RETRY, duration_s=5), partitions=partitions)
    wait_for_dispatch(cluster, job["cohort"])
    cluster.sink.cancel_job(job)
    cluster.sink.retry_job(job)

    finish_job(cluster, job)

    assert list_read_inputs(job["cohort"]) == ["blocked", "good", "failed"]


@pytest.mark.parametrize("partitions", [None, [0, 1, 1, 0]])
def test_errors_from_before_the_repair_of_a_tool_do_not_omit_a_sample(partitions):
    cluster = start_cluster_without_library(2, 2)
    early, late, cohort = make_samples(2)
    lines = [early, make_synthetic("gate", sleep_ms=10_000), late | {"inputs": ["gate"]}, cohort]
    job = cluster.submit_job(lines, partitions=partitions)
    cluster.run_for(8)
    assert count_attempts(job)["s0/call"] == 3
    for worker in cluster.list_workers():
        worker.executor.missing_versions = set()

    finish_job(cluster, job)


def test_error_of_a_slow_host_counts_although_quicker_ones_end_the_attempt():
    fast, slow, late = make_workers(3)
    cluster = start_cluster([fast, replace(slow, slowdown=3)], tick_interval_s=0.1)
    bad = make_command("s1/call", ["s0/call"], Program(Behavior.ALWAYS_FAILS, duration_s=1, exit_status=65))
    lines = [make_command("s0/call", [], Program(duration_s=1)), bad]
    job = cluster.submit_job([*lines, make_synthetic("cohort", ["s1/call"], max_failed_inputs=1)], speculation=False)
    wait_for_dispatch(cluster, job["s0/call"])
    cluster.add_worker(late)

    finish_job(cluster, job, "failed")

    assert job.get_failures().keys() == {"s1/call"}
    assert count_attempts(job)["s1/call"] == 3


@LAYOUTS
@pytest.mark.parametrize("behavior", [Behavior.ALWAYS_FAILS, Behavior.NEVER_AGREES])
def test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host(behavior, partitions):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    job = cluster.submit_job(
        [make_command("s0/call", [], Program(behavior)), *make_samples(4)[1:]], partitions=partitions
    )

    finish_job(cluster, job, "failed")

    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE


def test_status_65_before_attempts_with_other_errors_is_not_omitted():
    cluster = start_cluster_without_library(2, 0)
    sample = make_command("s0/call", [], Program(Behavior.ALWAYS_FAILS, 5, version=1, exit_status=65))
    job = cluster.submit_job([sample, make_samples(1)[-1]])
    cluster.run_for(2)
    for worker in cluster.list_workers():
        worker.executor.missing_versions = {1}

    finish_job(cluster, job, "failed")

    assert len(job["s0/call"].data_error_hosts) == 2
    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("role", [PRIMARY, AUDIT])
def test_status_65_after_a_success_on_unverified_inputs_is_not_omitted(role, has_failover):
    cluster = start_cluster(make_workers(3), scheduler_count=2, tick_interval_s=0.1)
    lines = [make_synthetic("align", audit_delay_ms=60_000), make_command("call", ["align"], Program(version=1))]
    for worker in cluster.list_workers():
        worker.executor.missing_versions = {1}
    job = cluster.submit_job([*lines, make_synthetic("cohort", ["call"], max_failed_inputs=1)])
    attempts = job["call"].attempts
    cluster.run_until(lambda: attempts and role in attempts[0].executions)
    cluster.nodes[attempts[0].executions[role].worker.name].executor.missing_versions = set()
    cluster.run_until(lambda: any(batch.superseded for batch in job.logs[0]), timeout_s=30)
    job["call"].program = Program(Behavior.ALWAYS_FAILS, exit_status=65, is_command=True)
    if has_failover:
        cluster.kill_node(get_owner_name(job, "call"))

    finish_job(cluster, job, "failed")

    assert job.get_failures()["cohort"] == NOT_OMISSIBLE_MESSAGE
    assert "it succeeded elsewhere" in job.get_failures()["call"]


def test_success_beside_failing_audits_outlasts_its_worker_and_scheduler():
    cluster = start_cluster(make_workers(2), scheduler_count=2, tick_interval_s=0.1)
    cluster.list_workers()[1].executor.missing_versions = {1}
    job = cluster.submit_job(make_samples(1))
    cluster.run_for(40)
    job["s0/call"].program = Program(Behavior.ALWAYS_FAILS, exit_status=65, is_command=True)
    cluster.kill_node(get_owner_name(job, "s0/call"))
    for name in "worker-0", "worker-1":
        cluster.restart_node(name)

    finish_job(cluster, job, "failed")

    assert job.get_failures().get("cohort") == NOT_OMISSIBLE_MESSAGE


@pytest.mark.parametrize("healthy_indices", list(permutations(range(3), 2)), ids=str)
@pytest.mark.parametrize("worker_count", [3, 4])
@pytest.mark.parametrize("kind", [None, ErrorKind.TERMINATED, ErrorKind.OUT_OF_MEMORY])
def test_bad_sample_is_omitted_although_a_broken_worker_fails_it_sooner(worker_count, healthy_indices, kind):
    slowdowns = dict(zip(healthy_indices, (1, 2), strict=True)) | {3: 3}
    workers = [replace(each, slowdown=slowdowns.get(index, 1)) for index, each in enumerate(make_workers(worker_count))]
    cluster = start_cluster(workers, tick_interval_s=0.1)
    for index, worker in enumerate(cluster.list_workers()):
        worker.executor.missing_versions = set() if index in slowdowns else {1}
        if kind and index not in slowdowns:
            script_executions(
                Mock(list_workers=lambda w=worker: [w]), {role: [kind] * 1000 for role in (PRIMARY, AUDIT)}
            )
    good, bad = (
        Program(duration_s=1, version=1),
        Program(Behavior.ALWAYS_FAILS, duration_s=1, version=1, exit_status=65),
    )
    lines = [make_command(f"s{index}/call", [], good if index else bad, step="call") for index in range(4)]
    job = cluster.submit_job([*lines, make_synthetic("cohort", [each["id"] for each in lines], max_failed_inputs=1)])

    finish_job(cluster, job, "failed")

    assert list(job.get_failures()) == ["s0/call"]


@pytest.mark.parametrize("hung_role", [PRIMARY, AUDIT])
def test_success_before_a_cancellation_prevents_an_omission_after_retry(hung_role):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    script_executions(cluster, {hung_role: [HANG]})
    sample = make_command("call", [], Program(duration_s=5))
    job = cluster.submit_job([sample, make_synthetic("cohort", ["call"], max_failed_inputs=1)])
    cluster.run_for(6.5)
    cluster.sink.cancel_job(job)
    cluster.run_for(5)
    job["call"].program = Program(Behavior.ALWAYS_FAILS, exit_status=65, is_command=True)
    cluster.sink.retry_job(job)

    cluster.run_until(lambda: not job.is_running)

    assert job.get_failures().get("cohort") == NOT_OMISSIBLE_MESSAGE


@pytest.mark.parametrize("kind", [ErrorKind.OUT_OF_MEMORY, ErrorKind.TERMINATED])
def test_task_fails_although_its_held_error_differs_from_that_of_the_only_other_domain(kind):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    first, second = cluster.list_workers()
    first.executor.missing_versions, second.executor.error_kind = {1}, kind

    finish_job(cluster, cluster.submit_job(make_samples(2)), "failed")


@pytest.mark.parametrize("fault", ["failed audit", "error"])
def test_single_fault_does_not_wait_for_busy_workers(fault):
    cluster = start_cluster(make_workers(2, slots=1) * 2, tick_interval_s=0.1)
    busy_names = wait_for_dispatch(cluster, cluster.submit_job([make_synthetic("long", sleep_ms=7_200_000)])["long"])
    executor = next(each.executor for each in cluster.list_workers() if each.name not in busy_names)
    executor.missing_versions = {1} if fault == "error" else set()
    program = Program(duration_s=1, version=1, differing_attempt_count=int(fault == "failed audit"))
    job = cluster.submit_job([make_command("short", [], program)])
    cluster.run_until(lambda: job["short"].failing_hosts)
    executor.missing_versions = set()

    cluster.run_until(lambda: not job.is_running, timeout_s=30)

    assert job.record.state == "succeeded"


def test_retries_wait_for_the_untried_workers_of_a_domain():
    cluster = start_cluster(make_workers(2, slots=1) * 3, tick_interval_s=0.1)
    for worker in cluster.list_workers()[:2]:
        worker.executor.missing_versions = {1}

    finish_job(cluster, cluster.submit_job(make_samples(24)))


@pytest.mark.parametrize("hung_role", [PRIMARY, AUDIT])
def test_unlogged_success_at_a_cancellation_prevents_an_omission_after_retry(hung_role):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    script_executions(cluster, {hung_role: [HANG]})
    sample = make_command("call", [], Program(duration_s=5))
    job = cluster.submit_job([sample, make_synthetic("cohort", ["call"], max_failed_inputs=1)])
    cluster.run_for(4)
    for scheduler in cluster.list_schedulers():
        scheduler.append_batch = lambda *_: cluster.sink.cancel_job(job)  # It precedes the entry with the success.
    cluster.run_for(7)
    assert job.record.state == "cancelled" and not any(batch.successes for batch in job.logs[0])
    for scheduler in cluster.list_schedulers():
        del scheduler.append_batch
    job["call"].program = Program(Behavior.ALWAYS_FAILS, exit_status=65, is_command=True)
    cluster.sink.retry_job(job)

    cluster.run_until(lambda: not job.is_running)

    assert job.get_failures().get("cohort") == NOT_OMISSIBLE_MESSAGE
