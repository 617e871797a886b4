"""A command runs the program that its host would run, and the worker reports neither too little nor anything false."""

import os
import shutil
import tempfile
import threading
from pathlib import Path

import pytest

from forerun.messages.worker import ErrorKind
from forerun.tools.names import ABSENT, FILE
from forerun.worker.host import versions
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import read_version, write_file
from tests.unit.executor.test_programs import DEFAULT_PATH, install_program, read_tools


@pytest.fixture
def options(system_root):
    return {"environment": {"PATH": f"{system_root}/bin:{DEFAULT_PATH}"}}


def check_refusal(worker, command, expected_path, **options):
    """The error names expected_path and a mount, with which the command prints `site`."""
    error = worker.get_error(f"{command} > out", **options)
    assert error.kind == ErrorKind.PERMANENT and repr(str(expected_path)) in str(error)
    mounts = [*options.pop("mounts", []), str(error).partition("add '")[2].partition("'")[0]]
    assert worker.read_stdout(command, mounts=mounts, **options) == "site\n"


@pytest.mark.parametrize(
    ("name", "command"),
    [
        ("basename", "basename /system"),
        ("basename", "find /dev/null -exec basename {} ';'"),
        ("basename", "wrapper"),
        ("optional", "if command -v optional > /dev/null; then optional; else echo fallback; fi"),
    ],
)
def test_link_to_a_hidden_program_is_refused_until_it_is_mounted(worker, system_root, options, tmp_path, name, command):
    install_program(tmp_path / "opt/tool-9/tool", "#!/bin/sh\necho site")
    install_program(system_root / "bin/wrapper", "#!/bin/sh\nexec basename /system")
    (tmp_path / "opt/current").symlink_to("tool-9")
    (link := system_root / "bin" / name).symlink_to(tmp_path / "opt/current/tool")
    check_refusal(worker, command, link, mounts=[str(tmp_path / "opt/tool-9")], **options)


@pytest.mark.parametrize("source", ["environment", "script"])
def test_hidden_directory_of_the_search_path_is_refused(worker, tmp_path, source):
    install_program(path := tmp_path / "opt/bin/basename", "#!/bin/sh\necho site")
    if source == "script":
        check_refusal(worker, f'export PATH="{path.parent}:$PATH"; basename /system', path)
    else:
        check_refusal(worker, "basename /system", path, environment={"PATH": f"{path.parent}:{DEFAULT_PATH}"})


def test_hidden_interpreter_is_refused(worker, system_root, options, tmp_path):
    install_program(interpreter := tmp_path / "opt/interpreter", "#!/bin/sh\necho site")
    install_program(system_root / "bin/tool", f"#!{interpreter}")
    check_refusal(worker, "tool", interpreter, **options)


def test_hidden_program_that_the_command_does_not_need_is_not_refused(worker, system_root, tmp_path):
    install_program(path := tmp_path / "opt/tool", "#!/bin/sh")
    (system_root / "bin/link").symlink_to(path)
    command = f"ls -l {system_root}/bin > /dev/null; mkdir -p {path.parent}; echo own > {path}; cat {path}"
    assert worker.read_stdout(command) == "own\n"


def test_private_temporary_file_with_the_path_of_a_program_of_the_host_is_not_refused(worker):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        install_program(path := Path(directory, "call.sh"), "#!/bin/sh")
        command = f"[ -e {path} ] || mkdir {directory}; echo own > {path}; mv {path} x; cat x"
        assert worker.read_stdout(command) == "own\n"


def test_hidden_library_is_refused(worker, tmp_path):
    library = next(tool for tool in read_tools(worker, "cat /dev/null").versions if "/libc.so" in tool).split()[1]
    environment = {"LD_LIBRARY_PATH": os.path.dirname(copy := shutil.copy(library, tmp_path))}
    check_refusal(worker, "cat <<< site", copy, environment=environment)


def test_installation_that_is_mounted_through_a_link_loads_its_own_libraries(worker, tmp_path):
    library = next(tool for tool in read_tools(worker, "cat /dev/null").versions if "/libc.so" in tool).split()[1]
    for source, name in (library, "lib"), (shutil.which("cat", path=DEFAULT_PATH), "bin"):
        (directory := tmp_path / "tool-9" / name).mkdir(parents=True)
        shutil.copy(source, directory)
    (link := tmp_path / "current").symlink_to("tool-9")
    environment = {"PATH": f"{link}/bin:{DEFAULT_PATH}", "LD_LIBRARY_PATH": "$ORIGIN/../lib"}
    assert f"{link}/lib/libc" in worker.read_stdout("cat /proc/self/maps", mounts=[str(link)], environment=environment)


def test_argument_with_the_name_of_a_hidden_program_is_no_program(worker, system_root, options, tmp_path):
    install_program(tmp_path / "opt/editor", "#!/bin/sh")
    (system_root / "bin/subcommand").symlink_to(tmp_path / "opt/editor")
    (system_root / "alias").symlink_to("bin")  # Like /bin and /usr/bin.
    options["environment"]["PATH"] += f":{system_root}/alias"
    assert "subcommand" not in str(read_tools(worker, "cat <<< subcommand", **options))


@pytest.mark.parametrize(
    "command",
    [
        "command -v optional || true",
        'program="$(which optional || true)"; true',
        "optional --version 2> /dev/null || true",
        "cat <(timeout 60 optional)",
        "bash -c 'type -P optional || true'",
        "python3 -c 'import shutil; shutil.which(\"optional\")'",
        "wrapper",
        "name=option; ${name}al 2> /dev/null || true",
    ],
)
def test_absence_of_a_command_is_reported(worker, system_root, options, command):
    install_program(system_root / "bin/wrapper", "#!/bin/sh\ncommand -v optional || true")
    tools = [f"{FILE}{directory}/optional" for directory in options["environment"]["PATH"].split(":")]
    assert read_tools(worker, command, **options).versions.items() >= dict.fromkeys(tools, ABSENT).items()


def test_names_of_samples_are_not_reported_as_absent_commands(worker):
    command = """
        sample1=sample2; list=(sample3
          sample4); cat - /dev/null <<-'END' \\
          > sample5
sample6\tsample7
END
        echo "a|sample8" 'b; sample9' "$(echo a)|sample10"  # It's sample11; sample12
        case x in sample13|sample14) ;; esac; [[ a || sample15 ]]
        awk 'BEGIN { print("sample16") }'"""
    assert "sample" not in str(read_tools(worker, command).versions)


@pytest.mark.parametrize(
    "command",
    [
        "source {0}/activate; basename",
        ". {0}/activate\nbasename",
        "PATH={0}:$PATH basename",
        'eval "$(cat {0}/activate)"; basename',
        "{0}/conda run -n env basename",
        "{0}/wrapper",
        "source {0}/outer; basename",
    ],
)
def test_program_that_ran_is_listed_if_the_script_changes_the_search_path(worker, tmp_path, command):
    install_program((directory := tmp_path / "env") / "basename", "#!/bin/sh\necho site")
    write_file(directory / "activate", f"export PATH={directory}:$PATH")
    install_program(directory / "conda", '#!/bin/sh\nexec "${0%/*}/$4"')
    install_program(directory / "wrapper", f"#!/bin/sh\n. {directory}/activate\nbasename")
    install_program(directory / "outer", f'#!/bin/sh\n\\. "{directory}/activate"')  # As conda writes it.
    command, mounts = command.format(directory), [str(directory)]
    assert worker.read_stdout(command, mounts=mounts) == "site\n"
    tools = read_tools(worker, command, mounts=mounts)
    assert tools.programs["basename"].path == f"{directory}/basename"
    assert "basename" not in str(tools.versions)


def test_subcommand_is_not_listed_as_a_program(worker, system_root, options):
    install_program(system_root / "bin/toolkit", "#!/bin/sh")
    command = "toolkit sort 2>&1 | timeout 60 toolkit head x | /usr/bin/env cat | toolkit wc | wc"
    tools = read_tools(worker, command, **options)
    assert tools.programs.keys() == {"bash", "sh", "toolkit", "timeout", "env", "cat", "wc"}
    assert f"{FILE}/usr/bin/1" not in tools.versions


@pytest.mark.parametrize(
    ("command", "name"),
    [
        ("cat {}/share/tool/tool.jar", "share/tool/tool.jar"),
        ("wrapper", "share/tool/tool.jar"),
        ("perl-wrapper", "share/tool/tool.jar"),
        ("installed", "share/tool/tool.jar"),
        ("bash {}/share/steps.sh", "bin/inner"),
        ("export PATH={}/tool-9:$PATH; tool", "tool-9/tool"),
    ],
)
def test_file_of_the_system_that_a_script_uses_is_a_tool(worker, system_root, options, command, name):
    write_file(system_root / "share/tool/tool.jar", "v1")
    write_file(system_root / "share/steps.sh", "inner")
    install_program(system_root / "bin/wrapper", f"#!/bin/sh\nexec cat {system_root}/share/tool/tool.jar")
    install_program(system_root / "bin/perl-wrapper", f"#!/usr/bin/perl\nopen F, '{system_root}/share/tool/tool.jar'")
    install_program(system_root / "share/tool/run", '#!/bin/sh\ncat "$(dirname "$(readlink -f "$0")")/tool.jar"')
    (system_root / "bin/installed").symlink_to("../share/tool/run")
    for each in "bin/inner", "tool-9/tool":
        install_program(system_root / each, "#!/bin/sh\necho v1")
    command, tool = command.format(system_root), f"{FILE}{system_root / name}"
    version = read_tools(worker, command, **options).versions[tool]
    assert version == read_version(worker, tool) != ABSENT
    (system_root / name).write_text("#!/bin/sh\necho v2")
    assert read_tools(worker, command, **options).versions[tool] != version


def test_libraries_of_a_mounted_program_are_reported(worker, tmp_path):
    (mount := tmp_path / "opt").mkdir()
    environment = {"TOOL": str(shutil.copy(shutil.which("grep", path=DEFAULT_PATH), mount / "tool"))}
    tools = read_tools(worker, '"$TOOL" --version', mounts=[str(mount)], environment=environment)
    assert "libpcre" in str(tools.versions) and tools.programs["tool"].path == environment["TOOL"]


def test_program_that_hangs_is_absent_and_blocks_one_thread(harness, worker, system_root, options, monkeypatch):
    install_program(path := system_root / "bin/tool", "#!/bin/sh")
    gate, hash_file, hung_paths = threading.Event(), versions.hash_file, []

    def hash_or_hang(each, *arguments):
        if each == str(path):
            hung_paths.append(each)
            gate.wait()
        return hash_file(each, *arguments)

    monkeypatch.setattr(versions, "hash_file", hash_or_hang)
    query = harness.start_task(worker.executor.read_tool_versions([tool := f"{FILE}{path}"]))
    try:
        harness.wait_until(lambda: hung_paths)
        with monkeypatch.context() as patch:
            patch.setattr("forerun.worker.mounts.calls.STALL_TIMEOUT_S", 0.05)
            assert [read_version(worker, tool) for _ in range(10)] == [ABSENT] * 10
            assert len(hung_paths) == 1
            execution = harness.start_task(worker.executor.run_request(create_command("tool > out", **options)))
            harness.wait_until(execution.done)
            assert "no response" in str(execution.exception())
            assert execution.exception().kind == ErrorKind.WORKER_FAULT
    finally:
        gate.set()
    harness.wait_until(query.done)
    harness.wait_until(lambda: read_version(worker, tool) != ABSENT)
