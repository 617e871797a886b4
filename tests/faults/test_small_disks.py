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


@pytest.mark.parametrize("in_place", [False, True])
def test_file_that_no_worker_can_stage_fails_its_task_and_names_the_remedy(cluster, in_place):
    (path := cluster.directory / "reads").write_bytes(bytes(60_000_000))
    files = {"reads": {"path": str(path), "in_place": in_place}}
    (failure,) = (
        SubmittedJob(cluster, [create_command("count", "wc -c < reads > output", files=files)])
        .run_to_end("failed")
        .failures
    )
    assert "`mounts`" in failure.message


def test_private_copies_that_fit_one_at_a_time(request, monkeypatch):
    monkeypatch.setenv("FORERUN_STAGING", "copy")
    cluster = request.getfixturevalue("cluster")
    (path := cluster.directory / "reads").write_bytes(bytes(15_000_000))
    statements, files = ["sleep 0.5", "wc -c < reads > output"], {"reads": str(path)}
    job = SubmittedJob(cluster, [create_command(str(index), *statements, files=files) for index in range(16)])
    assert job.run_to_end().attempt_count == 16
    assert not any("No space left" in cluster.read_log(name) for name in WORKERS)
