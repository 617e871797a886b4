"""A job's commands see one version of everything on their hosts, however they reach it and whatever those install."""

import shutil
import signal
import subprocess
from collections import ChainMap
from pathlib import Path

from tests.faults import hosts
from tests.faults.hosts import add_hosts, collect_outputs, list_executing_workers, start_job, write_files
from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.support import wait_until, write_job_file

cluster = hosts.cluster

PYTHON = "PYTHONPATH=/usr/local/bin python3 -B"
GREP_ARGUMENTS = "-P '(' 2>&1 || :"  # grep prints this error in the words of libpcre.
OVERLAY_READ = (
    "mkdir x; unshare -Um --keep-caps perl -e '@a = @ARGV; syscall(165, @a[0..2], 0, $a[3]) and die $!; "
    "exec qw(cat x/version)' none x overlay lowerdir=/usr/local/bin/data:/usr/local/bin/a"
)
# Each command, with the files of the first hosts and of the later ones, and what it prints on the first.
PROGRAM_CASES = [
    ("kind=snv; call_$kind", {"call_snv": "echo v1"}, {"call_snv": "echo v2"}, "v1"),
    ("wrapper", {"wrapper": "#!/usr/bin/perl\nexec 'caller'", "caller": "#!/bin/sh\necho v1"}, {"caller": "v2"}, "v1"),
    ("basename /v1", {}, {"basename": "echo shadow"}, "v1"),
    ("command -v optional || echo fallback", {}, {"optional": ""}, "fallback"),
    ("command -v removed || echo fallback", {"removed": ""}, {}, "/usr/local/bin/removed"),
    (f"{PYTHON} -c 'import a.b'", {"a/b.py": "print(8)"}, {"a/b.py": "print(30)"}, "8"),
    (f"{PYTHON} -c 'import added' 2> /dev/null || echo slow", {}, {"added.py": "print('fast')"}, "slow"),
    (f"{PYTHON} -c 'import fast' 2> /dev/null || echo slow", {"fast.py": "print('fast')"}, {}, "fast"),
    ("cat /usr/local/bin/*.bed", {"a.bed": "1\n"}, {"a.bed": "1\n", "b.bed": "2\n"}, "1"),
    (OVERLAY_READ, {"data/version": "v1\n"}, {"data/version": "v2\n"}, "v1"),
]


def finish_on_later_hosts(cluster, job, donors):
    """Drain donors, and return the job's distinct outputs."""
    job.stop_nodes(signal.SIGTERM, *donors)
    outputs = collect_outputs(cluster, job)
    assert list_executing_workers(job).isdisjoint(donors)
    return outputs


def wait_for_copies(cluster, donors):
    wait_until(lambda: all(cluster.count_messages(name, "has copied the system") for name in donors))


def test_hosts_that_join_with_other_programs_run_the_pinned_ones(cluster):
    commands, first_files, later_files, expected = zip(*PROGRAM_CASES, strict=True)
    donors = add_hosts(cluster, "ab", dict(ChainMap(*first_files)))
    job = start_job(cluster, "{\n" + "\n".join(commands) + "\n} > output")
    add_hosts(cluster, "cde", dict(ChainMap(*later_files)))
    assert finish_on_later_hosts(cluster, job, donors) == {"\n".join(expected)}


def test_hosts_that_join_with_another_shell_library_and_configuration_run_the_pinned_ones(cluster, tmp_path_factory):
    library = Path(
        next(each for each in subprocess.check_output(["ldd", "/bin/grep"], text=True).split() if "/libpcre" in each)
    )
    contents = {
        library: library.read_bytes().replace(b"missing ", b"MISSING "),
        Path("/bin/bash"): Path("/bin/bash").read_bytes().replace(b"\0release\0", b"\0patched\0"),
        Path("/etc/profile"): b"echo patched",
    }
    for target, content in contents.items():
        (cluster.directory / target.name).write_bytes(content)
        (cluster.directory / target.name).chmod(0o755)
    mount = str(tmp_path_factory.mktemp("mount"))
    statements = ['echo "$BASH_VERSION"', "cat /etc/profile", f"{shutil.copy('/bin/grep', mount)} {GREP_ARGUMENTS}"]
    statements.append(f"LD_LIBRARY_PATH=/usr/local/bin grep {GREP_ARGUMENTS}")
    donors = add_hosts(cluster, "ab", {})
    job = start_job(cluster, "{\n" + "\n".join(statements) + "\n} > output", mounts=[mount])
    (cluster.directory / "host-c").mkdir()
    shutil.copy(cluster.directory / library.name, cluster.directory / "host-c")
    add_hosts(cluster, "cd", {}, binds=[(cluster.directory / target.name, target) for target in contents])
    (output,) = finish_on_later_hosts(cluster, job, donors)
    assert output.count("missing closing parenthesis") == 2 and "patched" not in output


def test_hosts_that_join_with_other_generated_files_run_the_pinned_ones(cluster):
    def add_host(host, paper):
        return add_hosts(cluster, host, {"paper": paper, "date": host}, target="/var/lib/dpkg")[0]

    donors = [add_host(host, "a4") for host in "ab"]
    job = start_job(cluster, "cat /var/lib/dpkg/date; cat /var/lib/dpkg/paper > output")
    for host in "cd":
        add_host(host, "letter")
    assert finish_on_later_hosts(cluster, job, donors) == {"a4"}


def test_job_finishes_with_its_package_although_every_host_is_upgraded_during_a_failover(cluster):
    donors = add_hosts(cluster, "ab", {"index_reads": "echo v1", "call_variants": "echo v1"})
    job = start_job(cluster, "index_reads > output", "index_reads > output; call_variants | cmp - output")
    wait_for_copies(cluster, donors)
    cluster.kill_nodes(*cluster.schedulers)
    write_files(cluster, "ab", {"index_reads": "echo v2", "call_variants": "echo v2"})
    cluster.start_nodes(*cluster.schedulers)
    assert collect_outputs(cluster, job) == {"v1"}


def test_pins_outlast_a_retry_a_backup_and_a_restore(cluster):
    add_hosts(cluster, "ab", {"call": "echo v1"})
    job = start_job(cluster, "call > output")
    add_hosts(cluster, "cde", {"call": "echo v2"})
    job.run_command("cancel", job.id)
    job.run_command("retry", job.id)
    job.run_command("backup", cluster.directory / "backup")
    job.run_command("cancel", job.id)
    cluster.observer.delete(job.id)
    job.run_command("restore", cluster.directory / "backup")
    assert collect_outputs(cluster, job) == {"v1"}


def test_result_from_the_time_of_an_undone_edit_is_not_reused(cluster):
    add_hosts(cluster, "ab", {"a/b/c/limits.py": "print(8)"})
    SubmittedJob(cluster, [create_command("scan", "touch output")], "earlier").run_to_end()
    paths = [cluster.directory / f"host-{host}/a/b/c/limits.py" for host in "ab"]
    for path in paths:
        path.rename(path.with_suffix(".orig"))
        path.write_text("print(3000)")
    tasks = [create_command("call", f"{PYTHON} -c 'import a.b.c.limits' > output")]
    SubmittedJob(cluster, tasks, "trial").run_to_end()
    job_file = write_job_file(cluster.directory / "again.jsonl", tasks)
    for path in paths:
        path.with_suffix(".orig").rename(path)
    assert [each.reason for each in cluster.observer.preview_reuse(job_file, "trial").reasons] == ["host_programs"]


def test_overlapping_mounts_have_one_version(cluster, tmp_path_factory):
    """The fleet outvotes a and b in the inner directory, and each other host in more files of the outer one."""
    (root := tmp_path_factory.mktemp("software")).chmod(0o755)
    binds = [(root / "caller", bound_path := tmp_path_factory.mktemp("current"))]
    add_hosts(cluster, "ab", {"caller/version": "v1"}, target=root, binds=binds)
    for host in "cde":
        add_hosts(cluster, host, {"caller/version": "v2", host: "", host * 2: ""}, target=root, binds=binds)
    (link := tmp_path_factory.mktemp("links") / "current").symlink_to(root / "caller")
    tasks = [create_command("outer", f"cat {root}/caller/version > output", mounts=[str(root)])]
    for index, path in enumerate([root / "caller", link, bound_path]):
        tasks.append(create_command(f"inner-{index}", f"cat {path}/version > output", mounts=[str(path)]))
    assert collect_outputs(cluster, SubmittedJob(cluster, tasks)) == {"v1"}
