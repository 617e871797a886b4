"""Functions that tests on real processes share."""

import glob
import json
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import psutil

from forerun.workloads import check_ledger
from tests.harness.gate import build_gate_wait

TIMEOUT_S = 180


def find_paths(directory, pattern):
    """Return the matches of pattern in a directory that a node may be changing, which Path.glob does not tolerate."""
    return [directory / path for path in glob.glob(pattern, root_dir=directory, recursive=True, include_hidden=True)]


def is_running(process):
    """Return whether a psutil.Process exists and is no zombie. It may exit during the call."""
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def read_command_line(process):
    """Return the arguments of a psutil.Process, or [] if it has exited."""
    with suppress(psutil.NoSuchProcess):
        return process.cmdline()
    return []


def run_forerun(*arguments, expected_status=0):
    """Run the forerun command, assert its exit status, and return the CompletedProcess."""
    with start_forerun(*arguments) as process:
        stdout, stderr = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == expected_status, f"exit status {process.returncode}\n{stdout}\n{stderr}"
    assert "Traceback" not in stderr, stderr
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


@contextmanager
def start_forerun(*arguments, **popen_options):
    """Yield the Popen of a forerun command, and kill it when the context ends."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True} | popen_options
    with subprocess.Popen([sys.executable, "-m", "forerun", *map(str, arguments)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def write_job_file(path, tasks, **header):
    path.write_text("".join(f"{json.dumps(line)}\n" for line in [{"job": header}, *tasks]))
    return path


def write_gated_job(tmp_path):
    """The task "first" commits at once, and the other two only when the file tmp_path/gate exists."""
    wait_for_gate = f"{build_gate_wait(tmp_path / 'gate')}; echo 1 > n"
    tasks = [
        {"id": "first", "synthetic": {"output_bytes": 100_000}, "publish": True},
        {"id": "gated", "inputs": ["first"], "command": wait_for_gate, "outputs": ["n"], "network": True},
        {"id": "last", "inputs": ["gated"], "command": "cp inputs/gated/n m", "outputs": ["m"]},
    ]
    return write_job_file(tmp_path / "job.jsonl", tasks)


def read_ledger(path):
    return list(check_ledger.read_json_lines(path))


def find_violations(job_file, ledger, partial=False):
    """Return what the independent checker finds in the ledger of a synthetic job."""
    return list(check_ledger.find_violations(check_ledger.load_job(job_file), read_ledger(ledger), partial))


def wait_for_store_statuses(client):
    """Return the first statuses in which no store is unreachable, as one is that takes over 1 s to answer."""

    def get_complete_statuses():
        stores = client.get_status().stores
        return all(store.state != "unreachable" for store in stores) and stores

    return wait_until(get_complete_statuses)


def wait_until(condition, timeout_s=TIMEOUT_S):
    """Call condition until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)
    return value
