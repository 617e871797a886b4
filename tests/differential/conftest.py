"""Runs all cases under forerun once for the whole test session, however many processes pytest-xdist starts."""

import fcntl
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from forerun.machine import get_core_count
from forerun.worker.command.staging import StagingMethod
from forerun.worker.command.trial import METHOD_VARIABLE
from tests.differential.cases import MODES, load_cases
from tests.differential.plain_bash import BASH, WITHOUT_CAPABILITIES, run_program
from tests.harness.programs import SYSTEM_PATH, find_missing_programs

TIMEOUT_S = 480
# State that a worker can inherit from a login shell, nohup or a service manager. None of it may reach a command.
WORKER_PROLOGUE = """
umask 077
trap '' HUP QUIT USR1 USR2 ALRM
export TZ=Asia/Tokyo LC_ALL=POSIX TAR_OPTIONS=--exclude=*.fq POSIXLY_CORRECT=1
exec "$@"
"""


@pytest.fixture
def plain_root():
    """The directory in which plain bash runs. tmp_path is too long to hold a Unix socket."""
    with TemporaryDirectory() as directory:
        yield Path(directory)


@pytest.fixture(scope="session")
def job_directory(tmp_path_factory):
    """Holds data/ and, in a directory for each mode, its job's log, report.json, ledger.jsonl and results/."""
    base_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        base_directory = base_directory.parent
    directory = base_directory / "differential"
    with open(base_directory / "differential.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not directory.exists():
            directory.mkdir()
            environment = {"PATH": SYSTEM_PATH, "PYTHON": sys.executable}
            process = run_program([*BASH, Path(__file__).with_name("create_data.sh")], directory, environment)
            assert process.returncode == 0, f"create_data.sh failed: {process.stderr}"
            run_jobs(directory)
    for mode in MODES:
        assert (directory / mode / "ledger.jsonl").exists(), (directory / mode / "log").read_text()[-2000:]
    return directory


def run_jobs(directory):
    """Run at most one cluster per core: with more, starved stores can fail a submission by missing its timeout."""
    cases = [case for case in load_cases() if not find_missing_programs(case.list_programs())]
    for mode in MODES:
        (directory / mode).mkdir()
        tasks = {task["id"]: task for case in cases if mode in case.modes for task in case.tasks}
        lines = tasks.values()
        (directory / f"{mode}.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    with ThreadPoolExecutor(get_core_count()) as executor:
        list(executor.map(partial(run_job, directory), MODES))


def run_job(directory, mode):
    # Under root, one of the clusters runs without capabilities, so that both kinds of worker are tested.
    arguments = [
        *(WITHOUT_CAPABILITIES if mode == "overlay" else []),
        *BASH,
        "-c",
        WORKER_PROLOGUE,
        "bash",
    ]
    arguments += [sys.executable, "-m", "forerun", "run", directory / f"{mode}.jsonl"]
    arguments += ["--workers=2", "--slots=8", "--schedulers=1"]
    arguments += ["--output-dir=results", "--ledger=ledger.jsonl", "--report=report.json"]
    environment = os.environ | {"XDG_STATE_HOME": str(directory / mode / "state")}
    environment.pop("FORERUN_CLUSTER", None)
    if mode in list(StagingMethod):
        environment[METHOD_VARIABLE] = mode
    if mode == "overlay":
        environment["PYTHONPATH"] = str(Path(__file__).with_name("every_file_shared"))
    with open(directory / mode / "log", "w") as log:
        subprocess.run(arguments, cwd=directory / mode, env=environment, stdout=log, stderr=log, timeout=TIMEOUT_S)
