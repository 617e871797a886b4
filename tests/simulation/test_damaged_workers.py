"""A machine's fault never fails a task, and never changes a result."""

from dataclasses import replace
from functools import partial

import pytest

from forerun.messages.trees import HeldTrees, HoldTrees
from forerun.messages.worker import ErrorKind
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    finish_job,
    lose_all_blobs,
    make_tasks,
    make_wide_consumer,
    make_workers,
    start_cluster,
    wait_for_commit,
    wait_for_dispatch,
    wait_for_rows,
)
from tests.simulation.worker import WorkerOptions


def make_pairs(count):
    program = Program(duration_s=0.05, output_bytes=BLOB_BYTES)
    producers = [make_command(f"a-{n}", [], program) for n in range(count)]
    return producers + [make_command(f"b-{n}", [f"a-{n}", f"a-{(n + 7) % count}"], program) for n in range(count)]


def list_wait_reasons(cluster):
    return [reason for each in cluster.nodes["scheduler-0"].get_status().partitions for reason in each.wait_reasons]


def get_worker_states(cluster):
    return {each.name: each.state for each in cluster.nodes["scheduler-0"].get_status().workers}


@pytest.mark.parametrize(
    ("attribute", "value"),
    [
        ("error_kind", ErrorKind.TASK_FAILED),
        ("error_kind", ErrorKind.PERMANENT),
        ("error_kind", ErrorKind.OUT_OF_MEMORY),
        ("error_kind", ErrorKind.BAD_IN_PLACE_FILE),
        ("error_kind", ErrorKind.TERMINATED),
        ("is_unreachable", True),
        ("misreports_files", True),
    ],
)
def test_job_succeeds_although_every_worker_of_one_host_is_damaged(attribute, value):
    cluster = start_cluster(make_workers(3) * 3)
    for worker in cluster.list_workers():
        if worker.hello.host == "host-0":
            setattr(worker.executor, attribute, value)

    finish_job(cluster, cluster.submit_job(make_pairs(40), partition_count=2))


@pytest.mark.parametrize(
    ("attribute", "value", "damaged_count", "expected_text"),
    [
        ("error_kind", ErrorKind.TASK_FAILED, 1, "worker-0 (the machine is broken)"),
        ("is_unreachable", True, 2, "blob port"),
    ],
)
def test_job_waits_with_a_diagnosis_while_too_few_hosts_work(attribute, value, damaged_count, expected_text):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    for worker in cluster.list_workers()[:damaged_count]:
        setattr(worker.executor, attribute, value)
    job = cluster.submit_job([make_command("a", [], Program(output_bytes=BLOB_BYTES))])
    cluster.run_for(300)
    assert len(cluster.executions) < 60
    assert any(expected_text in reason for reason in list_wait_reasons(cluster))

    for name in cluster.worker_options:
        cluster.restart_node(name)
    finish_job(cluster, job)


def test_two_corrupting_hosts_do_not_fail_a_task_that_two_others_can_run():
    workers = [replace(each, corrupt_rate=index % 2) for index, each in enumerate(make_workers(4, slots=1))]
    cluster = start_cluster(workers)

    finish_job(cluster, cluster.submit_job([make_command("a", [], Program())]))


def test_memory_of_a_retry_fits_the_workers_that_have_the_mount():
    cluster = start_cluster([*make_workers(2, memory_mb=1500), *make_workers(4, memory_mb=4000)[2:]])
    for worker in cluster.list_workers()[:2]:
        worker.executor.error_kind = ErrorKind.OUT_OF_MEMORY
    for worker in cluster.list_workers()[2:]:
        worker.executor.trees.mount_version, worker.executor.trees.has_space = b"", False
    job = cluster.submit_job([make_command("a", [], Program(duration_s=1), memory_mb=1000)], mounts=["/opt/tool"])
    cluster.run_until(lambda: len(job["a"].attempts) == 1 and any(batch.superseded for batch in job.logs[0]))
    for worker in cluster.list_workers():
        worker.executor.error_kind = None

    finish_job(cluster, job)


def test_memory_retry_waits_for_larger_workers_that_are_obtaining_the_trees():
    def answer_without_trees(answer_message, message):
        return HeldTrees(message.job_key, [], [], {}) if isinstance(message, HoldTrees) else answer_message(message)

    cluster = start_cluster([*make_workers(2, memory_mb=1500), *make_workers(4, memory_mb=4000)[2:]])
    for worker in cluster.list_workers()[:2]:
        worker.executor.error_kind = ErrorKind.OUT_OF_MEMORY
    for trees in (worker.executor.trees for worker in cluster.list_workers()[2:]):
        trees.answer_message = partial(answer_without_trees, trees.answer_message)
    job = cluster.submit_job([make_command("a", [], Program(duration_s=1), memory_mb=1000)])

    cluster.run_for(60)

    assert len(job["a"].attempts) == 2  # The second waits. On the small workers, all four would have failed.


def test_memory_of_a_retry_shrinks_to_the_remaining_workers():
    cluster = start_cluster([*make_workers(2, memory_mb=1500), *make_workers(2, memory_mb=4000)])
    for worker in cluster.list_workers():
        worker.executor.error_kind = ErrorKind.OUT_OF_MEMORY
    job = cluster.submit_job([make_command("a", [], Program(duration_s=1), memory_mb=1000)])
    cluster.run_until(lambda: len(job["a"].attempts) == 2)
    for worker in cluster.list_workers():
        worker.executor.error_kind = None
    for name in "worker-2", "worker-3":
        cluster.kill_node(name)

    finish_job(cluster, job)


def test_quarantine_outlives_the_scheduler():
    corrupting, *healthy = make_workers(8)
    cluster = start_cluster([replace(corrupting, corrupt_rate=1), *healthy])
    finish_job(cluster, cluster.submit_job(make_tasks("a", 300, sleep_ms=100)))

    cluster.restart_node("scheduler-0")
    cluster.run_for(5)

    assert get_worker_states(cluster)["worker-0"] == "quarantined"


def test_nondeterministic_tasks_implicate_no_worker():
    cluster = start_cluster([*make_workers(3, slots=4), *make_workers(8)[3:]])
    lines = [make_command(f"random-{n}", [], Program(Behavior.NEVER_AGREES), cpus=3) for n in range(20)]

    finish_job(cluster, cluster.submit_job(lines + make_tasks("a", 1000, sleep_ms=5)), "failed")

    assert set(get_worker_states(cluster).values()) == {"healthy"}
    assert not any(each.blame_count for each in cluster.nodes["scheduler-0"].get_status().workers)


def test_workers_that_alone_can_run_a_job_with_many_failed_audits_stay_healthy():
    cluster = start_cluster([*make_workers(4, memory_mb=8000), *make_workers(12, memory_mb=1000)[4:]])
    cluster.submit_job(make_tasks("b", 300, sleep_ms=20, memory_mb=2000), audit_failure_rate=0.3)

    finish_job(cluster, cluster.submit_job(make_tasks("a", 2000, sleep_ms=20)))

    assert set(get_worker_states(cluster).values()) == {"healthy"}


def test_recomputation_reads_a_published_ancestor_from_the_sink():
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_command("clock", [], Program(output_bytes=BLOB_BYTES, is_stamped=True), publish=True),
        make_synthetic("lost", ["clock"], output_bytes=BLOB_BYTES),
        make_synthetic("slow", sleep_ms=3000),
        make_synthetic("last", ["lost", "slow"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 1, 1, 1])
    cluster.run_for(2)
    lose_all_blobs(cluster)

    finish_job(cluster, job)

    assert [task.id for task in job.tasks if task.recomputation_count] == ["lost"]


@pytest.mark.parametrize("small_domain_count", [1, 2])
def test_recomputation_that_fails_everywhere_does_not_visit_every_worker_of_a_large_domain(small_domain_count):
    """Only an error from a second domain uses a retry, and each small domain's one worker is soon tried."""
    workers = [*make_workers(small_domain_count), *[WorkerOptions("large")] * 49]
    cluster = start_cluster(workers, tick_interval_s=0.1)
    job = cluster.submit_job([make_command("lost", [], Program(output_bytes=BLOB_BYTES)), make_wide_consumer("lost")])
    wait_for_rows(cluster, [job["lost"]])
    lose_all_blobs(cluster)
    for worker in cluster.list_workers():
        worker.executor.error_kind = ErrorKind.TASK_FAILED

    assert finish_job(cluster, job, "failed") < 60
    assert list(job.get_failures()) == ["lost"]


def test_failed_job_keeps_its_committed_outputs_for_the_retry():
    cluster = start_cluster()
    lines = [
        make_synthetic("a", output_bytes=BLOB_BYTES),
        make_command("b", ["a"], Program(Behavior.FAILS_UNTIL_RETRY)),
    ]
    job = cluster.submit_job(lines)
    wait_for_commit(cluster, job["a"])
    finish_job(cluster, job, "failed")
    cluster.run_for(60)

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize("busy_index", [0, 1])
def test_retry_waits_for_neither_of_two_workers_that_have_failed_equally_often(busy_index):
    """A long task takes one of the two workers of a failed audit, and one that has too little memory for the retry."""
    workers = [WorkerOptions(f"host-{index}", slots=1 + (index == busy_index)) for index in range(2)]
    cluster = start_cluster(workers, tick_interval_s=0.1)
    job = cluster.submit_job([make_synthetic("task", audit_delay_ms=5000, corrupt_attempts=1, memory_mb=1000)])
    cluster.run_for(1)
    cluster.add_worker(WorkerOptions("untried", slots=1))
    cluster.add_worker(WorkerOptions("small", slots=2, memory_mb=500))
    wait_for_dispatch(cluster, cluster.submit_job([make_synthetic("long", sleep_ms=600_000, cpus=2)])["long"])

    cluster.run_until(lambda: job["task"].committed_attempt, 1000)

    assert cluster.loop.now < 30
