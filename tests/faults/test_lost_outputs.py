"""A committed output that cannot be computed again is kept, or read from the sink, or named."""

import time

import pytest

from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers

STAMP = f"{'08:00':>20000}"  # Too large to travel inline.
COLLECTION_DELAY_S = 6  # Workers ask every 5 s which jobs have ended.


def submit_stamp_job(cluster, consumer_statement, **stamp_fields):
    """Submit a chain of three tasks that copy the file `clock`. The last runs consumer_statement first."""
    clock = cluster.directory / "clock"
    clock.write_text(STAMP)
    tasks = [
        create_command("time-stamp", f"cp '{clock}' output", **stamp_fields),
        create_command("padded", "{ cat inputs/*/output; echo; } > output", inputs=["time-stamp"]),
        create_command("consumer", consumer_statement, "head -c -1 inputs/*/output > output", inputs=["padded"]),
    ]
    return SubmittedJob(cluster, tasks, confined=False), clock


def change_clock(clock, change):
    if change == "removed":
        clock.unlink()
    else:
        clock.write_text(STAMP.replace("08:00", "09:00"))


def disable_checkpoints(cluster):
    """Otherwise nothing would have to be recomputed."""
    for name in cluster.stores:
        (cluster.get_data_dir(name) / "checkpoints").touch()


def add_replayable_workers(cluster):
    """Otherwise the stores would retain the outputs."""
    cluster.add_workers(2, module=["tests.faults.replayable_worker"])


def replace_workers(cluster):
    cluster.kill_nodes(*cluster.workers)
    add_replayable_workers(cluster)


@pytest.mark.parametrize(("change", "restarts_schedulers"), [("advanced", False), ("removed", True)])
def test_lost_published_output_is_read_from_the_sink(open_cluster, change, restarts_schedulers):
    with open_cluster(worker_count=0) as cluster:
        add_replayable_workers(cluster)
        disable_checkpoints(cluster)
        job, clock = submit_stamp_job(cluster, BARRIER, publish=True)
        job.wait_for_commits(2)
        change_clock(clock, change)
        with cluster.keep_killed(*(cluster.schedulers if restarts_schedulers else [])):
            replace_workers(cluster)
        assert job.run_to_end().recomputed_count == 1  # Only the unpublished output.
        assert job.read_outputs() == {"time-stamp": STAMP, "consumer": STAMP}


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_failed_job_keeps_its_committed_outputs_for_retry(open_cluster, tmp_path, restarts_nodes):
    with open_cluster(worker_count=0) as cluster:
        add_replayable_workers(cluster)
        disable_checkpoints(cluster)
        job, clock = submit_stamp_job(cluster, f"test -e '{tmp_path}/license'")
        assert job.run_to_end("failed").committed_count == 2
        with cluster.keep_killed(*(cluster.schedulers + cluster.workers if restarts_nodes else [])):
            change_clock(clock, "advanced")
            (tmp_path / "license").touch()
        cluster.wait_until_ready()
        time.sleep(COLLECTION_DELAY_S)
        job.run_command("retry", job.id)
        assert job.run_to_end().recomputed_count == 0
        assert job.read_outputs() == {"consumer": STAMP}


@pytest.mark.parametrize("change", ["advanced", "removed"])
def test_lost_output_that_cannot_be_rebuilt_is_named(open_cluster, change):
    with open_cluster(worker_count=0) as cluster:
        add_replayable_workers(cluster)
        disable_checkpoints(cluster)
        job, clock = submit_stamp_job(cluster, BARRIER)
        job.wait_for_commits(2)
        change_clock(clock, change)
        replace_workers(cluster)
        (failure,) = job.run_to_end("failed").failures
        assert "time-stamp" in failure.message
        assert job.read_outputs() == {}
        assert list_suspected_workers(cluster) == []


def test_output_of_an_unconfined_command_survives_both_its_workers(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        disable_checkpoints(cluster)
        job, clock = submit_stamp_job(cluster, BARRIER)
        job.wait_for_commits(2)
        change_clock(clock, "advanced")
        cluster.kill_nodes(*cluster.workers)
        cluster.add_workers(2)
        assert job.run_to_end().recomputed_count == 0
        assert job.read_outputs() == {"consumer": STAMP}
