"""A job uses one version of what its commands use without naming it. Each host has its own /usr/local/bin."""

import signal
import sys
from itertools import permutations

import pytest

from tests.faults import test_host_programs
from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers, release_executions
from tests.harness.support import write_job_file
from tests.unit.executor.test_tracing import mount_before

cluster = test_host_programs.cluster

TASK_IDS = [f"task-{index}" for index in range(1, 9)]
PYTHON = "PYTHONPATH=/usr/local/bin python3 -B"
OPTIONAL_IMPORT = f"{PYTHON} -c 'import fast' 2> /dev/null && echo fast > output || echo slow > output"
# Installs a seccomp filter that fails ptrace with EPERM, as a container's profile may.
FORBID_PTRACE = """
import os, struct, sys
from forerun.sandbox import linux, seccomp
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, 101), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
linux.install_trace_filter(seccomp.SECCOMP_NUMBER, b"".join(struct.pack("HBBI", *each) for each in instructions))
os.execvp(sys.argv[1], sys.argv[1:])
"""


def add_hosts(cluster, hosts, files, can_trace=True, target="/usr/local/bin", binds=(), **options):
    """Return the names of their workers. files has the text of each executable file by name.

    binds has the source and the target of each further bind mount.
    """
    workers = []
    for host in hosts:
        (directory := cluster.directory / f"bin-{host}").mkdir()
        for name, text in files.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text(text)
            (directory / name).chmod(0o755)
        prefix = [word for each in [(directory, target), *binds] for word in build_bind_prefix(*each)]
        prefix += [sys.executable, "-c", FORBID_PTRACE] * (not can_trace)
        workers += cluster.add_workers(1, domain=host, prefix=prefix, **options)
    cluster.wait_until_ready()
    return workers


def start_job(cluster, command):
    """Return the job once its first task is committed. The other tasks of that step wait behind a barrier."""
    tasks = [create_command("task-0", command), create_command("barrier", BARRIER, "touch output")]
    tasks += [create_command(task_id, command, inputs=["barrier"]) for task_id in TASK_IDS]
    (job := SubmittedJob(cluster, tasks)).wait_for_commits(1)
    return job


def collect_outputs(cluster, job):
    assert job.run_to_end().audit_failure_count == 0 and list_suspected_workers(cluster) == []
    return {output.strip() for task_id, output in job.read_outputs().items() if task_id != "barrier"}


@pytest.mark.parametrize(
    ("command", "first_files", "later_files", "expected"),
    [
        ("kind=snv; call_$kind > output", {"call_snv": "echo v1"}, {"call_snv": "echo v2"}, "v1"),
        (f"{PYTHON} -c 'import a.b' > output", {"a/b.py": "print(8)"}, {"a/b.py": "print(30)"}, "8"),
        ("cat /usr/local/bin/*.bed > output", {"a.bed": "1"}, {"a.bed": "1", "b.bed": "2"}, "1"),
        (OPTIONAL_IMPORT, {}, {"fast.py": ""}, "slow"),
        (OPTIONAL_IMPORT, {"fast.py": ""}, {}, "fast"),
    ],
    ids=["computed name", "module", "glob", "new optional module", "missing optional module"],
)
def test_job_keeps_to_its_version_when_other_hosts_join(cluster, command, first_files, later_files, expected):
    add_hosts(cluster, "ab", first_files, slot_count=2)
    job = start_job(cluster, command)
    add_hosts(cluster, "cd", later_files, slot_count=8)
    assert collect_outputs(cluster, job) == {expected}


@pytest.mark.parametrize("has_module", [False, True])
def test_one_host_that_differs_in_an_optional_module_is_outvoted_without_blame(cluster, has_module):
    add_hosts(cluster, "a", {"fast.py": ""} if has_module else {}, slot_count=16)
    add_hosts(cluster, "bc", {} if has_module else {"fast.py": ""}, slot_count=1)
    job = SubmittedJob(cluster, [create_command(task_id, OPTIONAL_IMPORT) for task_id in TASK_IDS])
    assert collect_outputs(cluster, job) == {"slow" if has_module else "fast"}


def test_hosts_that_differ_in_what_the_job_does_not_use_take_over(cluster):
    files = {"used.py": "print(8)"}
    workers = [add_hosts(cluster, host, files | {f"{host}.py": "", "both.py": "", "tool": host})[0] for host in "ab"]
    job = start_job(cluster, f"{PYTHON} -c 'import used' > output")
    for host in "cd":
        add_hosts(cluster, host, files | {f"{host}/__init__.py": "", "tool": host})
    job.stop_nodes(signal.SIGKILL, *workers)
    assert collect_outputs(cluster, job) == {"8"}


def test_later_step_uses_a_program_and_a_module_that_the_first_hosts_lack(cluster):
    add_hosts(cluster, "abc", {}, slot_count=1)
    sample = create_command("sample", f"if [ -e cohort ]; then joint; fi; {PYTHON} -c 'import json' > output")
    joint = create_command("joint", f"joint; {PYTHON} -c 'import model' > output", inputs=["sample"], cpus=4)
    (job := SubmittedJob(cluster, [sample, joint])).wait_for_commits(1)
    add_hosts(cluster, "de", {"joint": "true", "model.py": "print('joint')"}, slot_count=4)
    assert collect_outputs(cluster, job) == {"joint"}


@pytest.mark.parametrize(("first_can_trace", "later_can_trace"), [(False, False), (False, True), (True, False)])
def test_hosts_that_forbid_tracing_mix_no_versions(cluster, first_can_trace, later_can_trace):
    add_hosts(cluster, "ab", {"call": "echo v1"}, first_can_trace, slot_count=2)
    job = start_job(cluster, "name=call; $name > output")
    add_hosts(cluster, "cd", {"call": "echo v2"}, later_can_trace, slot_count=8)
    assert collect_outputs(cluster, job) == {"v1"}


@pytest.mark.parametrize("first_files", [{"date": "a"}, {}, {"date": "b"}], ids=["separate", "empty", "clone"])
def test_hosts_that_differ_in_a_generated_directory_take_over(cluster, first_files):
    def add_host(host):
        return add_hosts(cluster, host, first_files if host == "a" else {"date": host}, target="/var/lib/dpkg")[0]

    workers = list(map(add_host, "ab"))
    job = start_job(cluster, "cat /var/lib/dpkg/date || true; echo a4 > output")
    add_host("c")
    job.stop_nodes(signal.SIGKILL, workers[1])
    assert collect_outputs(cluster, job) == {"a4"}


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="each worker has its own pin; placement decides")
@pytest.mark.parametrize("has_dates", [False, True])
def test_job_keeps_to_its_version_of_a_directory_that_each_host_generates(cluster, has_dates):
    def add_host(host, paper, slot_count):
        files = {"paper": paper, "date": host * has_dates}
        add_hosts(cluster, host, files, target="/var/lib/dpkg", slot_count=slot_count)

    for host in "ab":
        add_host(host, "a4", 2)
    job = start_job(cluster, "cat /var/lib/dpkg/date; cat /var/lib/dpkg/paper > output")
    for host in "cd":
        add_host(host, "letter", 8)
    assert collect_outputs(cluster, job) == {"a4"}


def test_change_of_a_generated_directory_mixes_no_versions(cluster):
    add_hosts(cluster, "ab", {"paper": "a4"}, target="/var/lib/dpkg")
    job = start_job(cluster, "(cat /var/lib/dpkg/paper || echo letter) > output")
    for host in "ab":
        (cluster.directory / f"bin-{host}/paper").unlink()
    add_hosts(cluster, "cd", {"paper": "a4"}, target="/var/lib/dpkg", slot_count=1)
    assert collect_outputs(cluster, job) == {"a4"}


@pytest.mark.parametrize("has_failover", [False, True])
def test_regeneration_on_every_host_stops_the_job_until_it_is_undone(cluster, has_failover):
    def write_formats(paper):
        for host in "ab":
            (cluster.directory / f"bin-{host}/format").write_text(f"{paper} {host}")

    def is_waiting(report):
        release_executions(job.list_blocked_executions())
        return any("/var/lib/dpkg/format differs" in reason for reason in report.wait_reasons)

    for host in "ab":
        add_hosts(cluster, host, {"format": f"a4 {host}"}, target="/var/lib/dpkg")
    job = start_job(cluster, "cut -d ' ' -f 1 /var/lib/dpkg/format > output")
    write_formats("letter")
    if has_failover:
        cluster.kill_nodes(*cluster.schedulers)
        cluster.start_nodes(*cluster.schedulers)
    job.wait_while_running(is_waiting)
    write_formats("a4")
    assert collect_outputs(cluster, job) == {"a4"}


OVERLAY_OPTIONS = "lowerdir=/usr/local/bin/data:/usr/share"
READ_COMMANDS = {
    "traced": "cat /usr/local/bin/data/version > output",
    "untraced": "mkdir x; " + mount_before("cat x/version > output", "none", "overlay", OVERLAY_OPTIONS),
}


def start_two_steps(cluster, order):
    """Return the job once the first of READ_COMMANDS in order is committed."""
    tasks = [create_command(order[0], READ_COMMANDS[order[0]]), create_command("barrier", BARRIER, "touch output")]
    job = SubmittedJob(cluster, [*tasks, create_command(order[1], READ_COMMANDS[order[1]], inputs=["barrier"])])
    job.wait_for_commits(1)
    return job


@pytest.mark.parametrize("order", list(permutations(READ_COMMANDS)), ids="-".join)
def test_step_in_its_own_overlay_uses_the_version_of_a_traced_step(cluster, order):
    add_hosts(cluster, "ab", {"data/version": "v1"}, slot_count=2)
    job = start_two_steps(cluster, order)
    add_hosts(cluster, "cde", {"data/version": "v2"}, slot_count=8)
    assert collect_outputs(cluster, job) == {"v1"}


@pytest.mark.parametrize("order", list(permutations(READ_COMMANDS)), ids="-".join)
def test_upgrade_between_a_traced_step_and_one_in_its_own_overlay_is_noticed_after_a_failover(cluster, order):
    add_hosts(cluster, "ab", {"data/version": "v1"})
    job = start_two_steps(cluster, order)
    cluster.kill_nodes(*cluster.schedulers)
    for host in "ab":
        (cluster.directory / f"bin-{host}/data/version").write_text("v2")
    cluster.start_nodes(*cluster.schedulers)

    def is_waiting(report):
        release_executions(job.list_blocked_executions())
        return any("differs from the job's pinned version" in reason for reason in report.wait_reasons)

    job.wait_while_running(is_waiting)
    assert order[1] not in job.read_outputs()


@pytest.mark.parametrize("can_trace", [True, False])
def test_result_from_the_time_of_an_undone_edit_is_not_reused(cluster, can_trace):
    add_hosts(cluster, "ab", {"a/b/c/limits.py": "print(8)"}, can_trace)
    SubmittedJob(cluster, [create_command("scan", "touch output")], "earlier").run_to_end()
    paths = [cluster.directory / f"bin-{host}/a/b/c/limits.py" for host in "ab"]
    for path in paths:
        path.rename(path.with_suffix(".orig"))
        path.write_text("print(3000)")
    tasks = [create_command("call", f"{PYTHON} -c 'import a.b.c.limits' > output")]
    SubmittedJob(cluster, tasks, "trial").run_to_end()
    job_file = write_job_file(cluster.directory / "again.jsonl", tasks)
    for path in paths:
        path.with_suffix(".orig").rename(path)
    assert [each.reason for each in cluster.observer.preview_reuse(job_file, "trial").reasons] == ["host_programs"]


@pytest.mark.parametrize("name", ["caller", "link"])
def test_nested_mounts_of_two_steps_have_one_version(cluster, tmp_path_factory, name):
    (root := tmp_path_factory.mktemp("software")).chmod(0o755)
    add_hosts(cluster, "ab", {"caller/version": "v1"}, target=root)
    for host in "cde":
        add_hosts(cluster, host, {"caller/version": "v2", "other": host}, target=root)
    (link := tmp_path_factory.mktemp("links") / "current").symlink_to(root / "caller")
    inner_path = link if name == "link" else root / name
    tasks = [
        create_command("inner", f"cat {inner_path}/version > output", mounts=[str(inner_path)]),
        create_command("outer", f"cat {root}/caller/version > output", mounts=[str(root)]),
    ]
    assert collect_outputs(cluster, SubmittedJob(cluster, tasks)) == {"v1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only links make two mounts share a version")
def test_mounts_that_overlap_through_a_bind_mount_have_one_version(cluster, tmp_path_factory):
    (root := tmp_path_factory.mktemp("software")).chmod(0o755)
    binds = [(root / "caller", inner_path := tmp_path_factory.mktemp("current"))]
    add_hosts(cluster, "ab", {"caller/version": "v1"}, target=root, binds=binds)
    for host in "cde":
        add_hosts(cluster, host, {"caller/version": "v2", "other": host}, target=root, binds=binds)
    tasks = [
        create_command("inner", f"cat {inner_path}/version > output", mounts=[str(inner_path)]),
        create_command("outer", f"cat {root}/caller/version > output", mounts=[str(root)]),
    ]
    assert collect_outputs(cluster, SubmittedJob(cluster, tasks)) == {"v1"}


def test_restored_job_compares_its_pinned_files_with_an_installation(cluster):
    add_hosts(cluster, "ab", {"data/version": "v1"}, slot_count=2)
    job = start_two_steps(cluster, ["traced", "untraced"])
    job.run_command("backup", cluster.directory / "backup")
    job.run_command("cancel", job.id)
    cluster.observer.delete(job.id)
    add_hosts(cluster, "cde", {"data/version": "v2"}, slot_count=8)
    job.run_command("restore", cluster.directory / "backup")
    assert collect_outputs(cluster, job) == {"v1"}
