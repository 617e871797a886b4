"""The limits of a command hold while its tracer waits for a filesystem."""

import fcntl
import signal
import time
from pathlib import Path

import pytest

from forerun.sandbox.seccomp import CAN_TRACE
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_programs import install_program

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")

LEASE_BREAK_S = 45  # The default of fs.lease-break-time.


@pytest.fixture
def leased_file(worker, system_root):
    """A program with a write lease, on which every open blocks for LEASE_BREAK_S."""
    install_program(path := system_root / "bin/tool", "#!/bin/sh")
    worker.run_command("touch out", confined=False)
    with open(path) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield file


@pytest.mark.parametrize("confined", [True, False])
def test_timeout_ends_a_command_whose_lookup_hangs(worker, leased_file, confined):
    error = worker.get_error(leased_file.name, timeout_s=2, confined=confined)
    assert "timeout_s" in str(error) and error.command.duration_s < LEASE_BREAK_S / 2


def test_cancellation_kills_a_command_whose_lookup_hangs(harness, worker, leased_file, tmp_path):
    request = create_command(f"echo $$ > {tmp_path}/pid; {leased_file.name}", confined=False)
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
    task.cancel()
    started_at, program = time.monotonic(), Path(f"/proc/{(tmp_path / 'pid').read_text().strip()}/exe")
    harness.wait_until(lambda: task.done() and not program.exists())
    assert time.monotonic() - started_at < LEASE_BREAK_S / 2
