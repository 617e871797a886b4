"""The README's known issues that a script shows on separate processes.

Each script also runs by itself, as root. It exits with 0 if the promise holds, 1 if the bug shows, and 2 if its set-up
fails. With --control it leaves out the trigger. `pytest --runxfail -k NAME` runs one that needs an idle machine.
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
# They saturate the machine for up to 10 minutes, which would fail other tests.
OVERLOADING_SCRIPTS = [
    "adoption_outlasts_failure_detector",
    "append_with_reuse_starves_beside_other_appends",
    "backup_copies_small_blobs_one_by_one",
    "failover_of_open_job_stalls_all_jobs",
    "freed_cuts_void_slow_commits",
    "per_sample_mounts_stall_every_job",
    "submit_of_many_files_never_returns_beside_running_job",
]


@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=pytest.mark.xfail(run=name in SCRIPTS, raises=AssertionError, reason="a known issue"))
        for name in SCRIPTS + OVERLOADING_SCRIPTS
    ],
)
def test_promise_holds(name):
    if reason := find_missing_namespace_support():
        pytest.skip(reason)
    result = subprocess.run([sys.executable, Path(__file__).with_name(f"{name}.py")], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
