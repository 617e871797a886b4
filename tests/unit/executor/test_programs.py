"""The programs that a worker reports with an execution."""

import shutil
import subprocess
import time
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.tools.sets import decode_tool_set
from forerun.trees.versions import SYSTEM
from tests.unit.executor.harness import create_command
from tests.unit.executor.tree_files import install_program, write_file

DEFAULT_PATH = "/usr/local/bin:/usr/bin:/bin"


@pytest.fixture
def options(system_root):
    install_program(system_root / "second" / "tool", "#!/bin/sh\necho v1")
    return {"environment": {"PATH": f"{system_root}/first:{system_root}/second:{DEFAULT_PATH}"}}


def read_tools(worker, command, **options):
    return decode_tool_set(worker.run(create_command(f"{command} > out", **options)).command.tool_set)


def test_program_is_reported_with_its_digest_and_package(worker):
    tools, path = read_tools(worker, "cat <<< sort"), shutil.which("cat", path=DEFAULT_PATH)
    assert tools.programs.keys() == {"bash", "cat"}
    program = tools.programs["cat"]
    assert (program.path, program.sha256) == (path, sha256(Path(path).read_bytes()).hexdigest())
    if shutil.which("dpkg-query"):
        assert program.version == subprocess.check_output(["dpkg-query", "-Wf${Version}", program.package], text=True)


def test_program_is_reported_in_its_pinned_version(worker, options, system_root):
    worker.hold_trees(trees := worker.pin_trees(SYSTEM), is_copied=True)
    original = read_tools(worker, "tool", trees=trees, **options).programs["tool"]
    assert original.sha256 == sha256((system_root / "second/tool").read_bytes()).hexdigest()
    install_program(system_root / "second/tool", "#!/bin/sh\necho v2")
    install_program(first := system_root / "first/tool", "#!/bin/sh")
    assert read_tools(worker, "tool", trees=trees, **options).programs["tool"] == original
    assert read_tools(worker, "tool", **options).programs["tool"].path == str(first)


def test_mounted_program_is_reported_with_its_pinned_conda_package(worker, tmp_path):
    install_program(path := tmp_path / "environment/bin/tool", "#!/bin/sh")
    write_file((root := path.parent.parent) / "conda-meta/tool-1.2-h0.json", '{"files": ["bin/tool"]}')
    worker.hold_trees(trees := worker.pin_trees(root), is_copied=True)
    shutil.rmtree(root)
    program = read_tools(worker, path, mounts=[str(root)], trees=trees).programs["tool"]
    assert (program.path, program.package, program.version) == (str(path), "tool", "1.2")


def test_interpreters_are_reported(worker, tmp_path):
    install_program(path := tmp_path / "tools/tool", "#!/usr/bin/env sh\necho v1")
    assert read_tools(worker, path, mounts=[str(path.parent)]).programs.keys() >= {"bash", "tool", "env", "sh"}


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


def test_text_of_a_script_costs_the_worker_no_time(worker):
    read_tools(worker, "true")
    started_s = time.process_time()
    read_tools(worker, "exit_early() {\n" + "".join(f": <<E{index}x\nE{index}x\n" for index in range(4000)) + "}; true")
    read_tools(worker, "touch out; exit\n" + "cat <<END\n" * 4000 + "word " * (1 << 20))
    assert time.process_time() - started_s < 1
