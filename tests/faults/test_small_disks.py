"""Jobs whose files exceed the workers' filesystems, under the default budget."""

import os

import pytest

from tests.faults import cluster as cluster_module
from tests.faults.jobs import SubmittedJob, create_command

WORKERS = [f"worker-{index}" for index in range(4)]


@pytest.fixture
def cluster(open_cluster, require_mount_namespaces, monkeypatch):
    *prefix, script = cluster_module.TMPFS_PREFIX
    assert "size=300m" in script
    monkeypatch.setattr(cluster_module, "TMPFS_PREFIX", [*prefix, script.replace("size=300m", "size=40m")])
    with open_cluster(tmpfs_nodes=WORKERS) as cluster:
        yield cluster


@pytest.mark.parametrize(("task_count", "size"), [(200, 1_000_000), (12, 25_000_000)])
def test_stored_files_that_fit_one_at_a_time(cluster, task_count, size):
    tasks = []
    for name in map(str, range(task_count)):
        (path := cluster.directory / f"reads-{name}").write_bytes(os.urandom(size))
        tasks.append(create_command(name, "wc -c < reads > output", files={"reads": str(path)}))
    # The last task needs the space that the cache has filled by then.
    inputs = [task["id"] for task in tasks]
    statements = ["head -c 30000000 /dev/zero > scratch", "sort -u inputs/*/output > output"]
    job = SubmittedJob(cluster, [*tasks, create_command("last", *statements, inputs=inputs)])
    report = job.run_to_end()
    assert report.committed_count == task_count + 1
    assert report.attempt_count < 2 * report.committed_count
    assert job.read_outputs() == {"last": f"{size}\n"}
