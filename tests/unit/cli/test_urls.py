"""No parameter that takes a path treats a URL as one."""

import inspect
from pathlib import Path

import pytest

from forerun import Client, File, InvalidInputError, Job, start_local_cluster, verify_ledger
from forerun.cli.main import COMMANDS, create_app
from forerun.job.compile.compiler import compile_tasks
from forerun.paths import parse_local_path
from tests.harness.support import run_forerun

URL = "gs://bucket/night"


@pytest.fixture(autouse=True)
def _check_that_nothing_is_written(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    assert not list(tmp_path.iterdir())


def iterate_commands():
    for app in map(create_app, COMMANDS):
        for group in [app, *(each.typer_instance for each in app.registered_groups)]:
            yield from (command.callback for command in group.registered_commands)


def test_every_path_parameter_of_every_command_refuses_a_url():
    checked_names = set()
    for command in iterate_commands():
        for name, parameter in inspect.signature(command).parameters.items():
            if "pathlib" in (annotation := str(parameter.annotation)):
                with pytest.raises(InvalidInputError, match="found the URL"):
                    command(**{name: [Path("night"), Path(URL)] if "list[" in annotation else Path(URL)})
                checked_names.add((command.__name__, name))
    assert {("export_results", "cluster"), ("start_cluster", "directory")} <= checked_names


@pytest.mark.parametrize(
    "arguments",
    [
        ["results", "job", "--cluster", "cluster", "--output-dir", URL],
        ["results", "job", "--cluster", "cluster", "--ledger", URL],
        ["results", "job", "--cluster", "cluster", "--group", "a", "--ro-crate", URL],
        ["verify", "--ledger", "ledger", "--output-dir", URL],
        ["backup", URL, "--cluster", "cluster"],
        ["restore", URL, "--cluster", "cluster"],
        ["cluster", "up", URL],
        ["wdl", "workflow.wdl", "--input", URL],
    ],
)
def test_command_exits_with_2(arguments):
    assert "found the URL" in run_forerun(*arguments, expected_status=2).stderr


@pytest.mark.parametrize(
    "use_path",
    [
        Client,
        verify_ledger,
        lambda path: verify_ledger("ledger", path),
        lambda path: start_local_cluster(path).__enter__(),
        lambda path: Job().write(path),
        lambda path: Job(mounts=[path]),
        lambda path: Job(image=path),
        lambda path: Job().add_command("a", "cat {reads}", reads=File(path)),
        lambda path: compile_tasks([{"id": "a", "command": "true", "files": {"reads": str(path)}}]),
        lambda path: compile_tasks([{"id": "a", "command": "true", "image": str(path)}]),
    ],
)
@pytest.mark.parametrize("url", [URL, Path(URL)])
def test_python_function_refuses_a_url(use_path, url):
    with pytest.raises(InvalidInputError, match=r"found the URL|gs:// is not supported"):
        use_path(url)


@pytest.mark.parametrize("url", ["gs://results", "S3://", "file:///tmp/night", "git+ssh://host/x", "https:/host"])
def test_every_scheme_is_refused(url):
    with pytest.raises(InvalidInputError, match="ledger: expected a local path"):
        parse_local_path("ledger", url)


@pytest.mark.parametrize("path", ["", "night", "/data/s3:/night", "runs/s3:/night", "chr1:100-200", "10:30/night"])
def test_colon_elsewhere_belongs_to_a_local_path(path):
    assert parse_local_path("ledger", path) == Path(path)


@pytest.mark.parametrize("path", ["user@host:/data", "my_remote:/results", "10.0.0.1:/export"])
def test_remote_path_of_scp_or_rclone_is_refused(path):
    with pytest.raises(InvalidInputError, match="found the URL"):
        Job().write(path)
