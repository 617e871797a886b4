"""A worker that misreads a source which several tasks share."""

import os

import pytest

from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import SubmittedJob, create_command


@pytest.mark.usefixtures("require_mount_namespaces")
@pytest.mark.parametrize("damaged_mtime_s", [1, 2])
def test_first_reader_that_misreads_a_shared_source_fails_no_task(open_cluster, tmp_path, damaged_mtime_s):
    reads, damaged = tmp_path / "reads", tmp_path / "damaged"
    for path, text, mtime_s in (reads, "ACGT", 1), (damaged, "ACGA", damaged_mtime_s):
        path.write_text(text)
        os.utime(path, (0, mtime_s))
    files = {"reads": {"path": str(reads), "in_place": True}}
    tasks = [create_command(f"task-{index}", "cat reads > output", files=files) for index in range(6)]
    with open_cluster(worker_count=1, scheduler_count=1) as cluster:
        cluster.add_workers(1, prefix=build_bind_prefix(damaged, reads))
        cluster.wait_until_ready()
        job = SubmittedJob(cluster, tasks)
        job.wait_for_reason("is retried slowly")

        cluster.add_workers(1)

        job.run_to_end()
        assert job.read_outputs() == {task["id"]: "ACGT" for task in tasks}
