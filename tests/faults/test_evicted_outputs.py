"""Workers drain while they hold the last copies of an output that the log retains."""

from pathlib import Path
from signal import SIGTERM

import pytest

from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import BARRIER, SubmittedJob, create_command
from tests.faults.test_lost_outputs import disable_checkpoints
from tests.harness.support import find_paths, wait_until

OUTPUT_BYTES = 9_000_001


def delete_stored_outputs(cluster):
    """Delete the blobs of OUTPUT_BYTES from every store, and wait until one confirms the loss or has a new copy."""
    paths = []
    with cluster.keep_killed(*cluster.stores):
        for name in cluster.stores:
            for path in find_paths(cluster.get_data_dir(name), "**"):
                if path.is_file() and path.stat().st_size == OUTPUT_BYTES:
                    path.unlink()
                    paths.append(path)
    logs = [cluster.directory / f"{name}.log" for name in cluster.stores]
    wait_until(lambda: any("no store holds" in log.read_text() for log in logs) or any(map(Path.exists, paths)))
    return paths


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_drain_copies_a_retained_output_that_no_store_has(open_cluster, is_cancelled):
    with open_cluster(worker_count=2) as cluster:
        (source := cluster.directory / "source").write_text("first")
        tasks = [
            create_command("stamp", f"cat {source} > output; truncate -s {OUTPUT_BYTES} output"),
            create_command("consumer", "head -c 5 inputs/*/output > output", inputs=["stamp"], cpus=2 * SLOT_COUNT),
        ]
        job = SubmittedJob(cluster, tasks, confined=False)
        job.wait_for_commits(1)
        source.unlink()
        if is_cancelled:
            job.run_command("cancel", job.id)
        paths = delete_stored_outputs(cluster)
        wait_until(lambda: all(cluster.get_scheduler_status(name).worker_count == 2 for name in cluster.schedulers))
        assert not (is_cancelled and any(map(Path.exists, paths)))  # Only a running job copies the output by itself.

        job.stop_nodes(SIGTERM, *cluster.workers)

        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        if is_cancelled:
            job.run_command("retry", job.id)
        assert job.run_to_end().recomputed_count == 0
        assert job.read_outputs() == {"consumer": "first"}


def test_running_job_reads_a_retained_output_that_a_restore_uploads(open_cluster):
    with open_cluster(worker_count=2) as cluster:
        disable_checkpoints(cluster)
        (source := cluster.directory / "source").write_text("first")
        stamp = f"cat {source} > output || {{ {BARRIER}; }}; truncate -s {OUTPUT_BYTES} output"
        tasks = [
            create_command("stamp", stamp),
            create_command("consumer", "head -c 5 inputs/*/output > output", inputs=["stamp"], cpus=2 * SLOT_COUNT),
        ]
        job = SubmittedJob(cluster, tasks, confined=False)
        job.wait_for_commits(1)
        source.unlink()
        job.run_command("backup", backup := cluster.directory / "backup")
        with cluster.keep_killed(*cluster.schedulers):
            cluster.kill_nodes(*cluster.workers)
            delete_stored_outputs(cluster)
        cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        job.wait_for_blocked_executions(1)  # The recomputation, which never ends.

        job.run_command("restore", backup, "--job", job.id)

        assert job.run_to_end(executions=[]).recomputed_count == 0
        assert job.read_outputs() == {"consumer": "first"}
