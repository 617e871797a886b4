"""The README's known issues that a script shows on separate processes.

Each script also runs by itself, as root. It exits with 0 if the promise holds, 1 if the bug shows, and 2 if its set-up
fails. With --control it leaves out the trigger.
"""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.network import find_missing_namespace_support

SCRIPTS = [
    "autoscaler_starts_no_worker_beside_oversized_task",
    "concurrent_moves_stop_a_majority",
    "idle_open_job_blocks_closed_job_with_half_empty_stores",
    "idle_worker_of_open_job_exits_while_scheduler_restarts",
    "limit_is_exceeded_while_workers_are_cut_off",
    "upgrade_before_copy_fails_job",
]


@pytest.mark.timeout(1800)
@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("name", SCRIPTS)
def test_promise_holds(name):
    if reason := find_missing_namespace_support():
        pytest.skip(reason)
    result = subprocess.run([sys.executable, Path(__file__).with_name(f"{name}.py")], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
