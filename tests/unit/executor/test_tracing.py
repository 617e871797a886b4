"""A worker reports the host files that a command used, whatever its script names."""

import shlex
import shutil
import subprocess

import pytest

from forerun.messages.worker import ErrorKind
from forerun.tools.names import ABSENT, FILE, INSTALLATION, LIBRARY_NAME, MODULE_NAME, STAMP
from forerun.worker.command.launcher.seccomp import CAN_TRACE
from forerun.worker.command.launcher.tracing import MAX_TRACED_PATH_COUNT
from tests.unit.executor import test_program_lookup
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import WAIT_FOR_TEST, read_version, run_during_change, write_file
from tests.unit.executor.test_programs import read_tools

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")
system_root = test_program_lookup.system_root


@pytest.mark.parametrize(
    "command",
    [
        "name=tool; cat {}/$name.awk",
        "awk -f{}/tool.awk",
        "(cd {}/bin; cat ../tool.awk)",
        "ln -s {} x; cat x/tool.awk",
    ],
)
def test_opened_file_is_reported(worker, system_root, command):
    write_file(path := system_root / "tool.awk", "BEGIN { print 1 }")
    before = read_tools(worker, command.format(system_root)).versions
    path.write_text("BEGIN { print 2 }")
    after = read_tools(worker, command.format(system_root)).versions
    (tool,) = (tool for tool in before if before[tool] != after[tool])
    assert tool.endswith("/tool.awk") and read_version(worker, tool) == after[tool]


def test_shell_and_its_libraries_are_reported_but_no_host_specific_file(worker):
    versions = read_tools(worker, "echo $(< /etc/hostname) $(< /etc/passwd)").versions
    assert versions[f"{FILE}/bin/bash"] and versions[f"{LIBRARY_NAME}libc.so.6"]
    assert not [tool for tool in versions if tool.endswith(("hostname", "passwd", "ld.so.cache", INSTALLATION))]


def test_absence_is_reported_only_after_a_lookup(worker):
    versions = read_tools(worker, "if false; then untaken; fi; bash -c 'optional || true'").versions
    assert versions[f"{FILE}/usr/bin/optional"] == ABSENT and "untaken" not in str(versions)


def test_shadowing_module_changes_a_version_but_unrelated_module_does_not(worker, system_root):
    write_file(system_root / "second/caller.py", "")
    command = f"PYTHONPATH={system_root}/bin:{system_root}/second python3 -c 'import caller'"
    before = read_tools(worker, command).versions
    write_file(system_root / "bin/unrelated.py", "")
    assert read_tools(worker, command).versions == before
    write_file(system_root / "bin/caller.py", "")
    tool = f"{MODULE_NAME}{system_root}/bin/caller"
    assert read_tools(worker, command).versions[tool] != before[tool]


@pytest.mark.xfail(strict=True, reason="a name that a directory's listing lacks is not pinned")
def test_optional_module_changes_a_version(worker, system_root):
    command = f"(PYTHONPATH={system_root}/bin python3 -c 'import optional' || true)"
    before = read_tools(worker, command).versions
    write_file(system_root / "bin/optional.py", "")
    assert any(before.get(tool, each) != each for tool, each in read_tools(worker, command).versions.items())


def test_change_of_a_used_file_replaces_the_result(harness, worker, system_root):
    write_file(path := system_root / "data", "1")
    request = create_command(f"name=data; cat {system_root}/$name > out; {WAIT_FOR_TEST}")
    error = run_during_change(harness, worker, request, lambda: path.write_text("2")).exception()
    assert (error.kind, str(error)) == (ErrorKind.TERMINATED, f"the file {path} changed while the task ran")


def test_execution_without_a_complete_trace_reports_the_installation(worker):
    assert INSTALLATION in read_tools(worker, "true", confined=False).versions
    command = f"for n in {{0..{MAX_TRACED_PATH_COUNT}}}; do [ ! -e /usr/$n ]; done"
    assert INSTALLATION in read_tools(worker, command).versions


def test_ignored_signal_does_not_interrupt_a_call(worker):
    code = """
import ctypes, select, subprocess
poller, child = select.epoll(), subprocess.Popen(["sleep", "0.2"])
print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 1000))"""
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}") == "0\n"


def test_stopped_process_stays_stopped_until_it_is_continued(worker):
    command = "(sh -c 'until [ -e go ]; do :; done; echo b' & kill -STOP $!; touch go"
    command += "; sleep 0.3; echo a; kill -CONT $!; wait)"
    assert worker.read_stdout(command) == "a\nb\n"


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
def test_nested_git_tag_changes_the_stamp_of_a_mount(worker, tmp_path):
    (mount := tmp_path / "pipeline").mkdir()
    script = "git init && git -c user.name=a -c user.email=a@example.org commit --allow-empty -m a && git tag r/1"
    subprocess.run(script, shell=True, cwd=mount, check=True)
    stamp = read_version(worker, f"{STAMP}{mount}")
    subprocess.run(["git", "tag", "r/2"], cwd=mount, check=True)
    assert read_version(worker, f"{STAMP}{mount}") != stamp
