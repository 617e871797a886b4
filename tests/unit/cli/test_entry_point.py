import subprocess
import sys

import pytest

import forerun
from forerun.cli.main import COMMANDS
from tests.harness.support import run_forerun


def test_help_lists_every_command():
    lines = run_forerun("--help").stdout.splitlines()
    assert COMMANDS.keys() <= {line.split()[0] for line in lines if line.strip()}


def test_unknown_command_and_missing_cluster_exit_2(tmp_path):
    assert "stats" in run_forerun("stats", expected_status=2).stderr
    assert str(tmp_path) in run_forerun("status", "--cluster", tmp_path, expected_status=2).stderr


@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_full_stderr_does_not_change_the_exit_status_of_an_error(tmp_path, monkeypatch, unbuffered):
    monkeypatch.setenv("PYTHONUNBUFFERED", unbuffered)
    with open("/dev/full", "w") as stderr:
        assert subprocess.call([sys.executable, "-m", "forerun", "validate", tmp_path / "absent"], stderr=stderr) == 2


def test_timeout_must_be_a_number(tmp_path):
    assert (
        "--timeout" in run_forerun("wait", "job", "--cluster", tmp_path, "--timeout", "nan", expected_status=2).stderr
    )


@pytest.mark.parametrize("command", ["worker", "verify", "--help"])
def test_command_imports_no_large_library(monkeypatch, command):
    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")
    modules = {line.rpartition("|")[2].strip() for line in run_forerun(command, "--help").stderr.splitlines()}
    assert "typer" in modules
    assert not modules & {"numpy", "scipy", "aiohttp", "cryptography", "prometheus_client", "rich"}


def test_every_public_name_resolves():
    assert [getattr(forerun, name).__name__ for name in forerun.__all__] == forerun.__all__
