"""Clusters on small file systems that jobs, or another program, fill."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from forerun import Client, verify_ledger
from tests.harness.cluster import ProcessCluster
from tests.harness.network import LoopbackNetwork
from tests.harness.support import (
    TIMEOUT_S,
    find_paths,
    find_violations,
    run_forerun,
    wait_for_store_statuses,
    wait_until,
    write_job_file,
)

pytestmark = pytest.mark.usefixtures("require_mount_namespaces")

MEGABYTE = 1 << 20


class SmallDisk:
    """A file system at path in the mount namespace of a process, so that it outlasts the nodes that use it."""

    def __init__(self, pid, path):
        self.prefix = ["nsenter", "--target", str(pid), "--user", "--mount", "--preserve-credentials"]
        self.root = Path(f"/proc/{pid}/root{path}")

    def get_free_bytes(self):
        return shutil.disk_usage(self.root).free

    def fill_space(self, remaining_bytes=0):
        with open(self.root / "filler", "ab", buffering=0) as filler, suppress(OSError):
            while self.get_free_bytes() >= remaining_bytes:
                filler.write(bytes(MEGABYTE))

    def free_space(self):
        (self.root / "filler").unlink()


@contextmanager
def mount_small_disk(path, size_mb):
    path.mkdir(parents=True)
    script = f'mount -t tmpfs -o size={size_mb}m tmpfs "$0" && echo && exec cat'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        yield SmallDisk(holder.pid, path)


@contextmanager
def delay_reads(path):
    """Block every other open of path with a lease."""

    def acquire_lease():
        with suppress(BlockingIOError):  # A store has the file open.
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

    with open(path, "rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Ignored by default, unlike SIGIO.
        wait_until(acquire_lease)
        yield


class SmallCluster(ProcessCluster):
    """Each store has a disk of its own, and all have one size."""

    def __init__(self, directory):
        super().__init__(directory, LoopbackNetwork(), store_count=3, scheduler_count=1)
        self.disks = []

    def run_command(self, *arguments, expected_status=0):
        result = run_forerun(*arguments, "--cluster", self.config_directory, expected_status=expected_status)
        return result.stdout + result.stderr

    def wait_for_state(self, state):
        wait_until(lambda: {store.state for store in self.client.get_status().stores} == {state})

    def fill_disks(self, remaining_bytes=0):
        for disk in self.disks:
            disk.fill_space(remaining_bytes)

    def submit_job(self, job_id, task_count, output_bytes, **fields):
        task = {"synthetic": {"output_bytes": output_bytes}, "publish": True, **fields}
        tasks = [{"id": f"{job_id}-{index}", **task} for index in range(task_count)]
        self.client.submit(write_job_file(self.directory / f"{job_id}.jsonl", tasks), job_id=job_id)

    def check_results(self, job_id):
        assert self.client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
        output_directory, ledger = self.directory / "results", self.directory / "ledger"
        self.run_command("results", job_id, "--output-dir", output_directory, "--ledger", ledger)
        assert find_violations(self.directory / f"{job_id}.jsonl", ledger) == []
        assert verify_ledger(ledger, output_directory).passed
        shutil.rmtree(output_directory)
        ledger.unlink()


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        cluster = SmallCluster(tmp_path)
        for name in cluster.stores:
            cluster.disks.append(stack.enter_context(mount_small_disk(cluster.get_data_dir(name), 260)))
            cluster.launch_options[name].prefix = cluster.disks[-1].prefix
        stack.callback(cluster.close)
        cluster.start_nodes(*cluster.stores, *cluster.schedulers, bootstrap=True)
        for name in ("worker-0", "worker-1"):
            cluster.start_nodes(name, options=["--port=0", "--slots=2", "--failure-domain", name])
        cluster.client = stack.enter_context(Client(cluster.config_directory))
        cluster.wait_for_state("ready")
        yield cluster
        cluster.check_logs()


@pytest.mark.parametrize("output_bytes", [200_000, 9_000_000], ids=["packed", "unpacked"])
def test_job_that_fills_every_store_leaves_the_reserve_and_continues_after_a_deletion(cluster, output_bytes):
    cluster.submit_job("old", 50_000_000 // output_bytes, output_bytes)
    cluster.check_results("old")
    cluster.submit_job("new", 55_000_000 // output_bytes, output_bytes)
    cluster.wait_for_state("full")
    assert all(disk.get_free_bytes() > 10 * MEGABYTE for disk in cluster.disks)
    assert "WARNING: Disk full on 3 stores" in (status := cluster.run_command("status"))
    assert "new: Results wait for disk space" in status
    cluster.run_command("delete", "old")
    cluster.check_results("new")


def test_store_that_was_full_is_ready_only_with_the_results_that_it_missed(cluster):
    def get_state():
        return cluster.client.get_status().stores[2].state

    disk = cluster.disks[2]
    disk.fill_space(8 * MEGABYTE)
    wait_until(lambda: get_state() == "full")
    cluster.submit_job("job", 3, 2 * MEGABYTE)
    cluster.check_results("job")
    pattern = "blobs/groups/*/" + "?" * 64
    with ExitStack() as stack:
        for source in cluster.disks[:2]:
            for path in find_paths(source.root, pattern):
                stack.enter_context(delay_reads(path))
        disk.free_space()
        wait_until(lambda: get_state() != "full")
        assert get_state() != "ready" or len(find_paths(disk.root, pattern)) == 3
    cluster.wait_for_state("ready")
    assert len(find_paths(disk.root, pattern)) == 3


def test_submission_that_does_not_fit_is_refused_and_leaves_nothing(cluster, tmp_path):
    def submit_files(count, expected_status):
        files = {name: name for name in map(str, range(count))}
        task = {"id": "count", "command": "ls > out", "outputs": ["out"], "files": files}
        job_file = write_job_file(tmp_path / "job.jsonl", [task])
        return cluster.run_command(
            "submit", job_file, f"--job-id={os.urandom(4).hex()}", expected_status=expected_status
        )

    for index in range(12):
        (tmp_path / str(index)).write_bytes(os.urandom(10 * MEGABYTE))
    assert "not enough space" in submit_files(12, expected_status=3)
    assert cluster.client.get_status().jobs == []
    wait_until(lambda: not any(find_paths(disk.root, "blobs/*/*/*") for disk in cluster.disks))
    assert {store.state for store in wait_for_store_statuses(cluster.client)} == {"ready"}
    submit_files(5, expected_status=0)
    wait_until(lambda: all(len(find_paths(disk.root, "blobs/groups/*/" + "?" * 64)) == 5 for disk in cluster.disks))
    submit_files(5, expected_status=0)  # Files that the stores already hold need no space.
    assert "WARNING: Low disk space" in cluster.run_command("status")


@pytest.mark.parametrize("restart_count", [0, 2])
def test_jobs_can_be_read_cancelled_saved_and_deleted_without_a_free_byte(cluster, tmp_path, restart_count):
    for job_id in ("kept", "deleted"):
        cluster.submit_job(job_id, 100, 200_000)
        cluster.check_results(job_id)
    cluster.submit_job("waiting", 1, 16, cpus=3)
    cluster.submit_job("running", 100, 100_000, audit_delay_ms=3000)
    cluster.fill_disks()
    for _ in range(restart_count):
        with cluster.keep_killed(*cluster.stores):
            for disk in cluster.disks:
                shutil.rmtree(disk.root / "etcd", ignore_errors=True)  # The other program takes that space too.
            cluster.fill_disks()
        cluster.wait_for_state("full")
    cluster.wait_for_state("full")
    cluster.check_results("deleted")
    cluster.run_command("cancel", "waiting")
    assert "4 jobs" in cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("delete", "deleted")
    wait_until(lambda: all(disk.get_free_bytes() > 10 * MEGABYTE for disk in cluster.disks))
    for disk in cluster.disks:
        disk.free_space()
    cluster.check_results("running")
    cluster.check_results("kept")
    cluster.wait_for_state("ready")
    assert not any(cluster.count_messages(name, "found damage") for name in cluster.stores)


def test_full_stores_without_spare_files_start(cluster):
    """An earlier release left its data directories like that."""
    cluster.submit_job("job", 1, 200_000)
    cluster.check_results("job")
    with cluster.keep_killed(*cluster.stores):
        for path in [path for disk in cluster.disks for path in disk.root.glob("*.spare")]:
            path.unlink()
        cluster.fill_disks()
    cluster.wait_for_state("full")
    cluster.check_results("job")
    cluster.run_command("delete", "job")


def test_local_cluster_stops_and_starts_without_a_free_byte(tmp_path):
    def run_command(*arguments):
        command = [*disk.prefix, sys.executable, "-m", "forerun", *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=TIMEOUT_S).stdout

    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "task", "synthetic": {"output_bytes": 5_000_000}}])
    directory = tmp_path / "disk/cluster"
    with mount_small_disk(tmp_path / "disk", 800) as disk:
        try:
            run_command("cluster", "up", directory, "--workers=2", "--slots=1", "--schedulers=1")
            run_command("submit", job_file, "--job-id=job", "--cluster", directory)
            run_command("wait", "job", "--cluster", directory)
            for action in ("down", "up"):
                disk.fill_space()
                run_command("cluster", action, directory)
            disk.fill_space()
            run_command("results", "job", "--ledger", tmp_path / "ledger", "--cluster", directory)
            assert find_violations(job_file, tmp_path / "ledger") == []
            run_command("delete", "job", "--cluster", directory)
            assert json.loads(run_command("status", "--json", "--cluster", directory))["jobs"] == []
        finally:
            run_command("cluster", "down", directory)
