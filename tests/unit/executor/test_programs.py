"""The host programs that a worker reports with an execution."""

import os
import shutil
import subprocess
import time
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.messages.worker import ErrorKind
from forerun.tools.names import ABSENT, FILE
from forerun.tools.sets import decode_tool_set
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import WAIT_FOR_TEST, run_during_change, write_file

DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin"


@pytest.fixture
def options(system_root):
    install_program(system_root / "second" / "tool", "#!/bin/sh\necho v1")
    return {"environment": {"PATH": f"{system_root}/first:{system_root}/second:{DEFAULT_PATH}"}}


def install_program(path, text):
    write_file(path, text)
    path.chmod(0o755)


def read_tools(worker, command, **options):
    return decode_tool_set(worker.run(create_command(f"{command} > out", **options)).command.tool_set)


def list_conflicts(first, second):
    """Return the tools for which a job would accept only one of two tool sets."""
    return [tool for tool, version in first.versions.items() if second.versions.get(tool, version) != version]


def test_program_is_reported_with_its_digest_libraries_and_package(worker):
    tools, path = read_tools(worker, "cat <<< sort"), shutil.which("cat", path=DEFAULT_PATH)
    assert tools.programs.keys() == {"bash", "cat"}
    program = tools.programs["cat"]
    assert (program.path, program.sha256) == (path, sha256(Path(path).read_bytes()).hexdigest())
    assert any(tool.startswith(FILE) and "libc.so" in tool for tool in tools.versions)
    assert worker.runner.run(worker.executor.read_tool_versions(list(tools.versions))) == tools.versions
    if shutil.which("dpkg-query"):
        assert program.version == subprocess.check_output(["dpkg-query", "-Wf${Version}", program.package], text=True)


def test_version_follows_upgrades_and_shadowing_but_not_links_or_times(worker, options, system_root, tmp_path):
    first, second = system_root / "first" / "tool", system_root / "second" / "tool"
    original = read_tools(worker, "tool", **options)
    assert original.versions[f"{FILE}{first}"] == ABSENT
    os.link(second, tmp_path / "link")
    second.touch()
    assert read_tools(worker, "tool", **options) == original
    (tmp_path / "link").write_text("#!/bin/sh\necho v2")
    assert list_conflicts(original, read_tools(worker, "tool", **options)) == [f"{FILE}{second}"]
    install_program(first, "#!/bin/sh")
    assert read_tools(worker, "tool", **options).programs["tool"].path == str(first)


def test_interpreters_and_libraries_are_covered(worker, options, system_root):
    install_program(interpreter := system_root / "interpreter", "#!/usr/bin/env sh\necho v1")
    install_program(system_root / "second" / "tool", f"#!{interpreter}")
    original = read_tools(worker, "tool", **options)
    assert original.programs.keys() == {"bash", "tool", "interpreter", "env", "sh"}
    assert any("/ld-" in tool for tool in original.versions)
    library = next(name for name in original.versions if name.startswith(FILE) and "libc.so" in name)
    copy = shutil.copy(library.removeprefix(FILE), system_root)
    assert read_tools(worker, f"LD_LIBRARY_PATH={system_root} tool", **options).versions[FILE + copy]
    install_program(interpreter, "#!/usr/bin/env sh\necho v2")
    assert list_conflicts(original, read_tools(worker, "tool", **options)) == [f"{FILE}{interpreter}"]


def test_equal_launchers_of_two_installations_conflict(worker, options, system_root):
    tool_sets = []
    for version in "12":
        install_program(system_root / f"tool-{version}/run", '#!/bin/sh\ncat "$(readlink -f "$0").jar"')
        write_file(system_root / f"tool-{version}/run.jar", version)
        (link := system_root / "second/tool").unlink()
        link.symlink_to(f"../tool-{version}/run")
        tool_sets.append(read_tools(worker, "tool", **options))
    assert list_conflicts(*tool_sets) == [f"{FILE}{link}"]


@pytest.mark.parametrize("status", [0, 1])
def test_upgrade_during_the_execution_replaces_its_result_or_error(harness, worker, options, system_root, status):
    request = create_command(f"tool; {WAIT_FOR_TEST}; tool > out", **options)
    path = system_root / "second" / "tool"
    error = run_during_change(
        harness, worker, request, lambda: path.write_text(f"#!/bin/sh\nexit {status}")
    ).exception()
    assert (error.kind, str(error)) == (ErrorKind.TERMINATED, f"the file {path} changed while the task ran")


def test_error_reports_its_programs(worker):
    assert "cat" in decode_tool_set(worker.get_error("cat missing").command.tool_set).programs


def test_program_that_an_environment_variable_names_is_reported(worker):
    assert "sort" in read_tools(worker, "$SORT", environment={"SORT": "sort -n"}).programs


def test_programs_with_one_name_are_all_listed(worker, options, system_root):
    install_program(path := system_root / "third/tool", "#!/bin/sh\necho v2")
    programs = read_tools(worker, f"tool; {path}", **options).programs
    assert {programs["tool"].path, programs[str(path)].path} == {f"{system_root}/second/tool", str(path)}


@pytest.mark.parametrize("source", ["files", "mount"])
def test_programs_of_the_scripts_that_a_command_runs_are_reported(harness, worker, tmp_path, source):
    scripts = {"run": '#!/bin/bash\n. "${0%/*}/steps.sh"', "steps.sh": "sort # run", "unused.sh": "wc", "data": "tac"}
    files = [harness.store_file(f"s/{name}", text.encode(), name == "run") for name, text in scripts.items()]
    request = create_command("s/run s/data > out", files=files)
    if source == "mount":
        for name, text in scripts.items():
            install_program(tmp_path / "s" / name, text)
        request = create_command(f"{tmp_path}/s/run {tmp_path}/s/data > out", mounts=[str(tmp_path / "s")])
    programs = decode_tool_set(worker.run(request).command.tool_set).programs
    assert programs.keys() & {"sort", "wc", "tac"} == {"sort"}


def test_libraries_of_a_program_among_the_files_are_reported(harness, worker):
    file = harness.store_file("tool", Path(shutil.which("grep", path=DEFAULT_PATH)).read_bytes(), executable=True)
    assert "libpcre" in str(read_tools(worker, "./tool --version", files=[file]).versions)


def test_text_of_a_script_costs_the_worker_no_time(worker):
    read_tools(worker, "true")
    started_s = time.process_time()
    read_tools(worker, "exit_early() {\n" + "".join(f": <<E{index}x\nE{index}x\n" for index in range(4000)) + "}; true")
    read_tools(worker, "touch out; exit\n" + "cat <<END\n" * 4000 + "word " * (1 << 20))
    assert time.process_time() - started_s < 1
