"""A job uses one version of the shell, libraries, configuration and programs that its scripts reach indirectly."""

import shutil
import subprocess
from pathlib import Path

from tests.faults import test_host_programs
from tests.faults.cluster import build_bind_prefix
from tests.faults.jobs import BARRIER, SubmittedJob, create_command

cluster = test_host_programs.cluster

# grep prints this error in the words of libpcre, which no other program of these tasks loads.
GREP_ARGUMENTS = "-P '(' 2>&1 || :"


def check_one_version(cluster, command, target, contents, **options):
    """Two hosts have the first of contents at target, and two later ones the second. A dict is a directory."""
    assert contents[0] != contents[1]
    sources = [cluster.directory / name for name in ("first", "later")]
    for source, content in zip(sources, contents, strict=True):
        for name, data in content.items() if isinstance(content, dict) else [("", content)]:
            (source / name).parent.mkdir(exist_ok=True)
            (source / name).write_bytes(data)
            (source / name).chmod(0o755)

    def add_hosts(hosts, source, slot_count):
        for host in hosts:
            cluster.add_workers(1, domain=host, prefix=build_bind_prefix(source, target), slot_count=slot_count)
        cluster.wait_until_ready()

    add_hosts("ab", sources[0], 2)
    statements = "sleep 0.1", f"{command} > output"
    tasks = [
        create_command("task-0", *statements, **options),
        create_command("barrier", BARRIER, "touch output", inputs=["task-0"]),
    ]
    tasks += [create_command(f"task-{index}", *statements, inputs=["barrier"], **options) for index in range(1, 13)]
    tasks.append(create_command("first", "cat inputs/task-0/output > output", inputs=["task-0"]))
    (job := SubmittedJob(cluster, tasks)).wait_for_commits(1)
    add_hosts("cd", sources[1], 8)
    assert job.run_to_end().audit_failure_count == 0
    assert len(set(job.read_outputs().values())) == 1


def list_versions(path, old_bytes, new_bytes):
    return [data := Path(path).read_bytes(), data.replace(old_bytes, new_bytes)]


def test_program_that_a_perl_script_starts(cluster):
    wrapper = b"#!/usr/bin/perl\nexec 'caller'"
    contents = [{"wrapper": wrapper, "caller": b"#!/bin/sh\necho %d" % version} for version in (1, 2)]
    check_one_version(cluster, "wrapper", "/usr/local/bin", contents)


def list_library_versions():
    """Return the path of libpcre, and two contents."""
    words = subprocess.check_output(["ldd", "/bin/grep"], text=True).split()
    path = Path(next(word for word in words if "/libpcre" in word))
    return path, list_versions(path, b"missing ", b"MISSING ")


def test_host_library_of_a_mounted_program(cluster, tmp_path_factory):
    mount = str(tmp_path_factory.mktemp("mount"))
    options = {"mounts": [mount], "environment": {"TOOL": shutil.copy("/bin/grep", mount)}}
    check_one_version(cluster, f'("$TOOL" {GREP_ARGUMENTS})', *list_library_versions(), **options)


def test_library_on_a_path_that_the_script_sets(cluster):
    path, contents = list_library_versions()
    command = f"(LD_LIBRARY_PATH=/usr/local/bin grep {GREP_ARGUMENTS})"
    check_one_version(cluster, command, "/usr/local/bin", [{path.name: each} for each in contents])


def test_sourced_configuration_file(cluster):
    check_one_version(cluster, "source /etc/profile", "/etc/profile", [b"echo 1", b"echo 2"])


def test_shell(cluster):
    contents = list_versions("/bin/bash", b"\0release\0", b"\0patched\0")
    check_one_version(cluster, 'echo "$BASH_VERSION"', "/bin/bash", contents)
