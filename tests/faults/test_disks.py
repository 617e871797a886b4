"""Lost, old, corrupt and full disks. run_cluster checks each history against P1 to P5."""

import asyncio
import shutil
import subprocess

import pytest

from forerun.messages.worker import ErrorKind
from forerun.partition.failures.retries import ATTEMPT_LIMITS
from tests.faults.cluster import SLOT_COUNT
from tests.faults.load import create_task, generate_tasks
from tests.faults.recorder import retry_operation
from tests.harness.backups import list_saved_digests
from tests.harness.blob_files import corrupt_blobs, list_blobs
from tests.harness.support import run_forerun, wait_until


@pytest.mark.parametrize("disk", ["empty", "old", "corrupt"])
def test_store_returns_with_a_damaged_disk(run_cluster, tmp_path, disk):
    with run_cluster() as cluster:
        name = cluster.find_leader()
        data_dir, image = cluster.get_data_dir(name), tmp_path / "image"
        load = cluster.start_load()
        if disk == "old":
            with cluster.keep_paused(name):
                subprocess.run(["cp", "--archive", "--sparse=always", data_dir, image], check=False)
        load.wait_for_jobs()
        load.wait_until_mid_job()
        with cluster.keep_killed(name):
            if disk == "corrupt":
                corrupted = corrupt_blobs(data_dir)
                referenced = list_referenced_blobs(cluster, tmp_path / "backup")
                assert corrupted & referenced
            else:
                shutil.rmtree(data_dir)
            if disk == "old":
                image.rename(data_dir)
        cluster.wait_until_ready()
        if disk == "corrupt":
            # The jobs that ran at the kill have now freed their cuts, and refer to more of the corrupted blobs.
            load.wait_for_jobs()
            expected = corrupted & list_referenced_blobs(cluster, tmp_path / "later-backup")
            assert expected
            wait_until(lambda: expected <= list_blobs(data_dir))
        for other_name in sorted(set(cluster.stores) - {name}):  # In the end, no disk is an original one.
            with cluster.keep_killed(other_name):
                load.wait_for_jobs()
                shutil.rmtree(cluster.get_data_dir(other_name))
            cluster.wait_until_ready()


def list_referenced_blobs(cluster, backup_directory):
    """A store also holds the blobs of refused commits, which nothing refers to and no store repairs."""
    run_forerun("backup", backup_directory, "--cluster", cluster.config_directory)
    return asyncio.run(list_saved_digests(backup_directory))


@pytest.mark.usefixtures("require_mount_namespaces")
def test_jobs_finish_with_full_disks_on_a_store_and_a_worker(run_cluster):
    names = ["store-0", "worker-0"]
    with run_cluster(tmpfs_nodes=names) as cluster:
        load = cluster.start_load()
        with cluster.keep_disks_full(*names):
            wait_for_disk_errors(cluster, names)
            load.wait_for_jobs()


@pytest.mark.usefixtures("require_mount_namespaces")
def test_jobs_outlast_full_disks_on_a_majority_of_stores(run_cluster):
    names = ["store-0", "store-1"]
    with run_cluster(tmpfs_nodes=names) as cluster:
        client = cluster.connect_client("extra")
        cluster.start_load()
        with cluster.keep_disks_full(*names):
            wait_for_disk_errors(cluster, names)
            client.submit_job("job", generate_tasks("job"))
        retry_operation(client.submit_job, "job", generate_tasks("job"))
        client.finish_job("job")


@pytest.mark.usefixtures("require_mount_namespaces")
def test_full_disks_on_every_worker_use_no_retries(run_cluster):
    names = ["worker-0", "worker-1"]
    with run_cluster(worker_count=2, tmpfs_nodes=names) as cluster:
        client = cluster.connect_client("client")
        with cluster.keep_disks_full(*names):
            retry_operation(client.submit_job, "job", [create_task("task", output_bytes=1 << 20)])
            wait_for_disk_errors(cluster, names, error_count=ATTEMPT_LIMITS[ErrorKind.TASK_FAILED] + 1)
        assert client.finish_job("job").state == "succeeded"


def wait_for_disk_errors(cluster, names, error_count=1):
    wait_until(lambda: all(cluster.count_messages(name, "[Nn]o space|disk full") >= error_count for name in names))


def test_blobs_rot_on_workers_under_load(run_cluster):
    with run_cluster() as cluster:
        load = cluster.start_load()
        corrupted_count = 0
        while corrupted_count < 100:
            for name in cluster.workers:
                load.wait_until_mid_job()
                corrupted_count += len(cluster.corrupt_blobs(name))


@pytest.mark.parametrize("fault", ["rot", "kill", "pause"])
def test_every_copy_of_verified_outputs_is_lost(run_cluster, fault):
    with run_cluster(worker_count=2) as cluster:
        client = cluster.connect_client("client")
        small_workers = cluster.workers
        large_workers = cluster.add_workers(2, slot_count=2 * SLOT_COUNT)
        cluster.wait_until_ready()
        tasks = [
            create_task("first", output_bytes=1 << 20),
            create_task("second", ["first"], output_bytes=1 << 20),
            create_task("consumer", ["second"], cpus=2 * SLOT_COUNT),
        ]
        cluster.kill_nodes(*large_workers)  # The consumer fits no other worker.
        retry_operation(client.submit_job, "job", tasks)
        wait_until(lambda: cluster.observer.get_report("job").verified_count == 2)
        if fault == "rot":
            assert all(map(cluster.corrupt_blobs, small_workers))
        killed, paused = (small_workers if fault == name else [] for name in ("kill", "pause"))
        with cluster.keep_killed(*killed), cluster.keep_paused(*paused):
            cluster.start_nodes(*large_workers)
            report = client.finish_job("job")
        assert report.recomputed_count >= 2
        assert report.audit_failure_count == 0
