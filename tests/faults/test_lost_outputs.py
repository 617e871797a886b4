"""An output that only workers hold is recomputed or handed over. One that a commit relies on is on the stores."""

import time
from signal import SIGTERM

import pytest

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import SubmittedJob, create_command, list_suspected_workers
from tests.faults.test_dated_outputs import check_stamps, create_dated_command, lose_every_disk, wait_for_next_period
from tests.harness.gate import build_gate_test
from tests.harness.support import write_job_file

COLLECTION_DELAY_S = 6  # Workers ask every 5 s which jobs have ended.
LARGE_SLOT_COUNT = 2 * SLOT_COUNT  # A task with this many cpus waits for the second pair of workers.


def create_chain(*consumer_statements, stamp_fields=(), **consumer_fields):
    return [
        create_dated_command("stamp", **dict(stamp_fields)),
        create_dated_command("padded", inputs=["stamp"]),
        create_dated_command("consumer", *consumer_statements, inputs=["padded"], **consumer_fields),
    ]


def wait_for_counts(job, committed_count, verified_count):
    job.wait_while_running(
        lambda each: (each.committed_count, each.verified_count) == (committed_count, verified_count)
    )


def test_lost_output_that_is_reproduced_keeps_its_attempt(open_cluster):
    tasks = [
        create_command("first", "seq 20000 > output"),
        create_command("second", "tac inputs/first/output > output", inputs=["first"]),
        create_command("consumer", "head -1 inputs/second/output > output", inputs=["second"], cpus=LARGE_SLOT_COUNT),
    ]
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        wait_for_counts(job, 0, 2)
        cluster.kill_nodes(*cluster.workers)
        cluster.add_workers(2, slot_count=LARGE_SLOT_COUNT)

        report = job.run_to_end()

        assert (report.recomputed_count, report.attempt_count) == (2, 3)
        assert job.read_outputs() == {"consumer": "20000\n"}


@pytest.mark.parametrize("restarts_schedulers", [False, True])
def test_lost_published_output_is_read_from_the_sink(open_cluster, restarts_schedulers):
    tasks = create_chain(stamp_fields={"publish": True}, cpus=LARGE_SLOT_COUNT)
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        wait_for_counts(job, 1, 1)
        published = job.read_outputs()["stamp"]
        with cluster.keep_killed(*(cluster.schedulers if restarts_schedulers else [])):
            lose_every_disk(cluster, LARGE_SLOT_COUNT)

        job.run_to_end()

        stamps = check_stamps(job, tasks)
        assert job.read_outputs()["stamp"] == published
        assert stamps["stamp"] < stamps["padded"]
        assert list_suspected_workers(cluster) == []


def test_failed_job_keeps_its_committed_outputs_for_retry(open_cluster, tmp_path):
    tasks = create_chain(f"{build_gate_test(tmp_path / 'license')} || exit 1", network=True)
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        assert job.run_to_end("failed").committed_count == 2
        with cluster.keep_killed(*cluster.schedulers):
            lose_every_disk(cluster)
        (tmp_path / "license").touch()

        job.run_command("retry", job.id)

        assert job.run_to_end().recomputed_count == 0
        stamps = check_stamps(job, tasks)
        assert stamps["padded"] < stamps["consumer"]


def test_fixed_job_reuses_the_inputs_of_a_failed_task_without_their_workers(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, create_chain("exit 1"))
        assert job.run_to_end("failed").committed_count == 2
        lose_every_disk(cluster)

        tasks = create_chain()
        job.id = cluster.observer.submit(write_job_file(cluster.directory / "fixed.jsonl", tasks), reuse=[job.id])

        report = job.run_to_end()
        assert (report.reused_count, report.recomputed_count) == (2, 0)
        check_stamps(job, tasks)


@pytest.mark.parametrize(("is_cancelled", "stops_workers"), [(False, True), (True, True), (True, False)])
def test_revocable_output_outlives_a_drain_and_a_cancellation(open_cluster, is_cancelled, stops_workers):
    tasks = create_chain(cpus=LARGE_SLOT_COUNT)
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        wait_for_counts(job, 0, 2)
        if is_cancelled:
            job.wait_for_logged_rows(2)
            job.run_command("cancel", job.id)
            time.sleep(COLLECTION_DELAY_S)
        if stops_workers:
            job.stop_nodes(SIGTERM, *cluster.workers)
        wait_for_next_period()

        cluster.add_workers(2, slot_count=LARGE_SLOT_COUNT)
        if is_cancelled:
            job.run_command("retry", job.id)

        assert job.run_to_end().recomputed_count == 0
        stamps = check_stamps(job, tasks)
        assert stamps["padded"] < stamps["consumer"]
