"""The host programs that a worker reports with an execution."""

import os
import shutil
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest, prefix_names
from forerun.job.format.spec import ExternalDirectory
from forerun.messages.worker import ErrorKind
from forerun.tools.names import ABSENT, LIBRARY, PROGRAM
from forerun.tools.sets import decode_tool_set
from forerun.tools.words import DEFAULT_PATH, list_command_words, list_words
from forerun.worker.host import resolver
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_mounts import WAIT_FOR_TEST, run_during_change, write_file


@pytest.fixture
def options(tmp_path):
    """For an unconfined command, any directory on PATH is the host's."""
    install_program(tmp_path / "second" / "tool", "#!/bin/sh\necho v1")
    return {"confined": False, "environment": {"PATH": f"{tmp_path}/first:{tmp_path}/second:{DEFAULT_PATH}"}}


def install_program(path, text):
    write_file(path, text)
    path.chmod(0o755)


def read_tools(worker, command, **options):
    return decode_tool_set(worker.run(create_command(f"{command} > out", **options)).command.tool_set)


def test_words_include_those_in_quotes_and_substitutions_but_no_comment_lines():
    script = "# make it\nA=1 bwa mem|'samtools' view -o x.bam; if ! command -v pigz; then n=$(/bin/wc <(zcat x)); fi"
    assert list_command_words(script) >= {"bwa", "samtools", "pigz", "/bin/wc", "zcat"}
    assert list_words(script) - list_command_words(script) >= {"mem", "view", "x.bam"}
    assert "make" not in list_words(script)


def test_program_is_reported_with_its_digest_libraries_and_package(worker):
    tools, path = read_tools(worker, "cat <<< no-such-program"), shutil.which("cat", path=DEFAULT_PATH)
    (program,) = tools.programs.values()
    assert (program.path, program.sha256) == (path, sha256(Path(path).read_bytes()).hexdigest())
    assert any(tool.startswith(LIBRARY) and "libc.so" in tool for tool in tools.versions)
    assert worker.runner.run(worker.executor.read_tool_versions(list(tools.versions))) == tools.versions
    if shutil.which("dpkg-query"):
        assert program.version == subprocess.check_output(["dpkg-query", "-Wf${Version}", program.package], text=True)


def test_version_follows_upgrades_and_shadowing_but_not_links_or_times(worker, options, tmp_path):
    first, second = tmp_path / "first" / "tool", tmp_path / "second" / "tool"
    original = read_tools(worker, "tool", **options)
    assert original.versions[f"{PROGRAM}{first}"] == ABSENT
    os.link(second, tmp_path / "link")
    second.touch()
    assert read_tools(worker, "tool", **options) == original
    (tmp_path / "link").write_text("#!/bin/sh\necho v2")
    assert read_tools(worker, "tool", **options).versions[f"{PROGRAM}{second}"] not in original.versions.values()
    install_program(first, "#!/bin/sh")
    assert read_tools(worker, "tool", **options).programs["tool"].path == str(first)


def test_interpreters_and_libraries_are_covered(worker, options, tmp_path):
    interpreter, tool = tmp_path / "interpreter", f"{PROGRAM}{tmp_path}/second/tool"
    install_program(interpreter, "#!/usr/bin/env sh\necho v1")
    install_program(tmp_path / "second" / "tool", f"#!{interpreter}")
    original = read_tools(worker, "tool", **options)
    assert original.programs.keys() == {"tool", "sh"}
    library = next(name for name in original.versions if "libc.so" in name).removeprefix(LIBRARY)
    (tmp_path / "lib").mkdir()
    options["environment"]["LD_LIBRARY_PATH"] = os.path.dirname(copy := shutil.copy(library, tmp_path / "lib"))
    versions = read_tools(worker, "tool", **options).versions
    assert (versions[LIBRARY + copy], versions[tool]) == (original.versions[LIBRARY + library], original.versions[tool])
    install_program(interpreter, "#!/usr/bin/env sh\necho v2")
    assert read_tools(worker, "tool", **options).versions[tool] != original.versions[tool]


@pytest.mark.parametrize("status", [0, 1])
def test_upgrade_during_the_execution_replaces_its_result_or_error(harness, worker, options, tmp_path, status):
    request = create_command(f"{WAIT_FOR_TEST}; tool > out", **options)
    path = tmp_path / "second" / "tool"
    error = run_during_change(
        harness, worker, request, lambda: path.write_text(f"#!/bin/sh\nexit {status}")
    ).exception()
    assert (error.kind, str(error)) == (ErrorKind.TERMINATED, f"the program {path} changed while the task ran")


def test_error_reports_its_programs(worker):
    assert "cat" in decode_tool_set(worker.get_error("cat missing").command.tool_set).programs


def test_scripts_with_the_same_programs_share_one_resolution(worker, options, monkeypatch):
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    tools = read_tools(worker, "tool sample1", **options)
    monkeypatch.setattr(resolver, "describe_program", None)
    monkeypatch.setattr(resolver.ProgramResolver, "_follow_words", None)
    assert read_tools(worker, "tool sample2", **options) == tools


def test_program_that_an_environment_variable_names_is_reported(worker):
    assert "sort" in read_tools(worker, "$SORT", environment={"SORT": "sort -n"}).programs


def test_programs_of_a_shell_script_on_the_search_path_are_reported(worker, options, tmp_path):
    install_program(tmp_path / "first" / "wrapper", '#!/usr/bin/env bash\nexec tool "$@" sort')
    assert read_tools(worker, "wrapper", **options).programs.keys() == {"wrapper", "bash", "tool"}


@pytest.mark.parametrize("source", ["files", "manifest", "mount"])
def test_programs_of_the_scripts_that_a_command_names_are_reported(harness, worker, tmp_path, source):
    scripts = {"run": '#!/bin/bash\n. "${0%/*}/steps.sh"', "steps.sh": "sort # run", "unused.sh": "wc", "data": "tac"}
    request = create_command("s/run s/data > out")
    files = [harness.store_file(name, text.encode(), name == "run") for name, text in sorted(scripts.items())]
    if source == "files":
        request = create_command(request.spec.command, files=prefix_names("s", files))
    elif source == "manifest":
        manifest = harness.store_file("s", DIRECTORY_FORMAT.encode(DirectoryManifest(files, {}, [1] * len(files))))
        request.spec.directories = [ExternalDirectory("s", manifest.digest, manifest.size)]
    else:
        for name, text in scripts.items():
            write_file(tmp_path / "s" / name, text)
        (tmp_path / "s/run").chmod(0o755)
        request = create_command(f"{tmp_path}/s/run {tmp_path}/s/data > out", mounts=[str(tmp_path / "s")])
    programs = decode_tool_set(worker.run(request).command.tool_set).programs
    assert programs.keys() & {"sort", "wc", "tac"} == {"sort"}
