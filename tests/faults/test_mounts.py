"""A job uses one version of each mount. Each host sees its own directory at the same path."""

import os
import shutil
import time

import pytest

from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers, release_executions
from tests.harness.support import wait_until

TASK_IDS = [f"task-{index}" for index in range(20)]
VERSION_OFFSET = 123_456_789_012


class ToolHosts:
    """Adds hosts to cluster that each have their own installation of a tool in the directory mount."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.has_large_file = False  # If set, versions differ only in the middle of a sparse terabyte.
        self.mount = cluster.directory / "opt" / "tool"
        self.mount.parent.mkdir()

    def add_host(self, host, version, worker_count=1):
        """Return the names of the host's workers. With version=None, the mount does not exist there."""
        self.get_installation(host).parent.mkdir()
        if version is not None:
            self.install_tool(host, version)
        prefix = build_bind_prefix(self.get_installation(host).parent, self.mount.parent)
        return self.cluster.add_workers(worker_count, domain=host, prefix=prefix)

    def get_installation(self, host):
        return self.cluster.directory / f"opt-{host}" / self.mount.name

    def install_tool(self, host, version):
        """Versions have equal sizes. Installations differ in inodes and timestamps."""
        program = self.get_installation(host) / "bin" / "tool"
        program.parent.mkdir(parents=True, exist_ok=True)
        script = f"printf {version}"
        if self.has_large_file:
            script = f"dd if='{self.mount}/genome' bs=1 skip={VERSION_OFFSET} count=2 status=none"
            with open(os.open(self.get_installation(host) / "genome", os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
                file.truncate(1 << 40)
                os.pwrite(file.fileno(), version.encode(), VERSION_OFFSET)
        if not (self.has_large_file and program.exists()):
            program.write_text(f"#!/bin/sh\n{script}\n")
        program.chmod(0o755)

    def submit_job(self, blocked_ids, unblocked_ids=()):
        """Each task prints the tool's version. Those in blocked_ids wait at BARRIER first."""
        self.cluster.wait_until_ready()
        statement = f"'{self.mount}/bin/tool' > output"
        tasks = [create_command(task_id, statement) for task_id in unblocked_ids]
        tasks += [create_command(task_id, BARRIER, statement) for task_id in blocked_ids]
        return SubmittedJob(self.cluster, tasks, mounts=[str(self.mount)])

    def read_fingerprints(self, job):
        field = "large_files" if self.has_large_file else "mounts"
        return {task_id: record["tools"][field][str(self.mount)] for task_id, record in job.read_ledger().items()}


def release_until_refused(job):
    def is_refused_on_two_workers(report):
        release_executions(job.list_blocked_executions())
        return any("genome" in reason and reason.count("worker-") == 2 for reason in report.wait_reasons)

    job.wait_while_running(is_refused_on_two_workers)


@pytest.fixture
def hosts(open_cluster, require_mount_namespaces):
    with open_cluster(worker_count=0) as cluster:
        yield ToolHosts(cluster)


@pytest.fixture(params=["program", "large file"])
def differing_file(request, hosts):
    hosts.has_large_file = request.param == "large file"


def test_job_uses_one_of_two_installed_versions(hosts, differing_file):
    for host, version in zip("abcde", ["v1", "v2", "v1", "v2", "v1"], strict=True):
        hosts.add_host(host, version)
    job = hosts.submit_job(["last"], TASK_IDS)
    job.wait_for_commits(len(TASK_IDS))
    assert hosts.has_large_file or job.get_report().audit_failure_count == 0
    pinned_version = job.read_outputs()[TASK_IDS[0]]
    assert hosts.has_large_file or pinned_version == "v1"
    job.run_to_end()
    assert set(job.read_outputs().values()) == {pinned_version}
    assert len(set(hosts.read_fingerprints(job).values())) == 1
    assert list_suspected_workers(hosts.cluster) == []


def test_version_of_a_single_domain_is_not_pinned(hosts, differing_file):
    hosts.add_host("a", "v2", worker_count=2)
    hosts.add_host("b", "v1")
    if hosts.has_large_file:  # Only its readers tell the versions apart, so the job waits for a third host.
        job = hosts.submit_job([], TASK_IDS)
        job.wait_for_reason(hosts.mount)
        hosts.add_host("c", "v1")
    else:
        hosts.add_host("c", "v1")
        job = hosts.submit_job([], TASK_IDS)
    assert job.run_to_end().audit_failure_count == 0 or hosts.has_large_file
    assert list_suspected_workers(hosts.cluster) == []
    assert job.read_outputs() == dict.fromkeys(TASK_IDS, "v1")


def test_outvoted_first_reader_of_a_large_file_is_not_blamed(hosts):
    hosts.has_large_file = True
    (first_reader,) = hosts.add_host("a", "v2")
    hosts.add_host("b", "v1")
    job = hosts.submit_job(["task"])
    executions = job.wait_for_blocked_executions(2)
    release_executions(job.list_blocked_executions(first_reader))
    hosts.add_host("c", "v1")
    hosts.cluster.wait_until_ready()
    release_executions(executions)
    job.run_to_end()
    assert job.read_outputs() == {"task": "v1"}
    assert list_suspected_workers(hosts.cluster) == []


@pytest.mark.parametrize("repaired_host", "ab")
def test_job_resumes_when_either_of_two_large_files_is_repaired(hosts, repaired_host):
    hosts.has_large_file = True
    for host in "ab":
        hosts.add_host(host, "v2" if host == repaired_host else "v1")
    job = hosts.submit_job([], ["task"])
    job.wait_for_reason("genome")
    hosts.install_tool(repaired_host, "v1")
    job.run_to_end()
    assert job.read_outputs() == {"task": "v1"}


@pytest.mark.parametrize("drops_pins", [False, True])
def test_job_keeps_to_the_large_files_of_the_results_that_it_reuses(hosts, drops_pins):
    hosts.has_large_file = True
    for host in "ab":
        hosts.add_host(host, "v1")
    job = hosts.submit_job(["second"], ["first"])
    job.wait_for_commits(1)
    if drops_pins:
        job.run_command("retry", job.id, "--accept-changed-mounts")
    job.run_command("cancel", job.id)
    wait_until(lambda: not job.list_blocked_executions())
    job.id = hosts.cluster.observer.submit(hosts.cluster.directory / "job.jsonl", reuse=["job"])
    hosts.cluster.observer.delete("job")
    job.wait_for_commits(1)
    for host in "ab":
        hosts.install_tool(host, "v2")
    release_until_refused(job)
    for host in "ab":
        hosts.install_tool(host, "v1")
    assert job.run_to_end().reused_count == 1
    assert job.read_outputs() == {"first": "v1", "second": "v1"}


def test_restored_job_keeps_to_its_large_files(hosts):
    hosts.has_large_file = True
    for host in "ab":
        hosts.add_host(host, "v1")
    job = hosts.submit_job(["second"], ["first"])
    job.wait_for_commits(1)
    job.run_command("backup", hosts.cluster.directory / "backup")
    job.run_command("cancel", job.id)
    hosts.cluster.observer.delete(job.id)
    for host in "ab":
        hosts.install_tool(host, "v2")
    job.run_command("restore", hosts.cluster.directory / "backup")
    release_until_refused(job)
    for host in "ab":
        hosts.install_tool(host, "v1")
    job.run_to_end()
    assert job.read_outputs() == {"first": "v1", "second": "v1"}


@pytest.mark.parametrize("fault", ["missing", "empty", "lost in mid-job"])
def test_host_without_the_mount_runs_tasks_on_a_copy(hosts, fault):
    bad_workers = hosts.add_host("a", "v1" if fault == "lost in mid-job" else None, worker_count=3)
    if fault == "empty":
        hosts.get_installation("a").mkdir()
    for host in "bc":
        hosts.add_host(host, "v1")
    job = hosts.submit_job(TASK_IDS)
    job.wait_while_running(lambda _: job.list_blocked_executions(*bad_workers))
    if fault == "lost in mid-job":
        shutil.rmtree(hosts.get_installation("a"))
    job.run_to_end()
    assert job.read_outputs() == dict.fromkeys(TASK_IDS, "v1")
    assert list_suspected_workers(hosts.cluster) == []


def test_upgrade_under_running_executions_commits_no_result_of_the_new_version(hosts, differing_file):
    upgraded_workers = hosts.add_host("a", "v1") + hosts.add_host("b", "v1")
    job = hosts.submit_job(["second"], ["first"])
    job.wait_for_commits(1)
    executions = job.wait_for_blocked_executions(2)
    for host in "ab":
        hosts.install_tool(host, "v2")
    release_executions(executions)
    if hosts.has_large_file:  # Nobody has a copy of it.
        release_until_refused(job)
        for worker in upgraded_workers:
            job.wait_for_status_line(worker, hosts.mount)
        for host in "cd":
            hosts.add_host(host, "v1")
    job.run_to_end()
    assert job.read_outputs() == {"first": "v1", "second": "v1"}
    assert list_suspected_workers(hosts.cluster) == []


@pytest.mark.parametrize("interruption", ["cancel", "restart"])
@pytest.mark.parametrize(("has_large_file", "is_accepted"), [(False, False), (False, True), (True, True)])
def test_job_continues_with_a_changed_mount_only_on_request(hosts, has_large_file, is_accepted, interruption):
    cluster, hosts.has_large_file = hosts.cluster, has_large_file
    for host in "ab":
        hosts.add_host(host, "v1")
    job = hosts.submit_job(["second"], ["first"])
    job.wait_for_commits(1)
    if interruption == "cancel":
        job.run_command("cancel", job.id)
    with cluster.keep_killed(*(cluster.schedulers + cluster.workers if interruption == "restart" else [])):
        for host in "ab":
            hosts.install_tool(host, "v2")
    if interruption == "cancel":
        job.run_command("retry", job.id)

    def is_waiting_for_the_mount(report):
        release_executions(job.list_blocked_executions())
        return time.monotonic() > deadline and any(str(hosts.mount) in reason for reason in report.wait_reasons)

    cluster.wait_until_ready()
    deadline = time.monotonic() + 3
    if hosts.has_large_file:
        job.wait_while_running(is_waiting_for_the_mount)
    if is_accepted:
        job.run_command("retry", job.id, "--accept-changed-mounts")
    job.run_to_end()
    assert job.read_outputs() == {"first": "v1", "second": "v2" if is_accepted else "v1"}
    fingerprints = hosts.read_fingerprints(job)
    assert (fingerprints["first"] != fingerprints["second"]) == is_accepted
    assert list_suspected_workers(cluster) == []
