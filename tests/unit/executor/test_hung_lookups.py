"""The limits of a command hold while it waits for a filesystem."""

import fcntl
import signal
import time

import pytest

from forerun.trees.versions import SYSTEM
from tests.unit.executor.harness import count_processes, create_command, create_sleep_command
from tests.unit.executor.tree_files import install_program

LEASE_BREAK_S = 45  # The default of fs.lease-break-time.


@pytest.fixture
def leased_file(worker, system_root):
    """A program with a write lease, on which every open blocks for LEASE_BREAK_S. Its trees is the pin that has it."""
    install_program(path := system_root / "bin/tool", "#!/bin/sh")
    time.sleep(1.1)  # No later scan hashes it again.
    trees = worker.pin_trees(SYSTEM)
    worker.run_command(f"{path} > out", trees=trees)
    with open(path) as file:
        file.trees = trees
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield file


def test_timeout_ends_a_command_whose_lookup_hangs(worker, leased_file):
    error = worker.get_error(leased_file.name, timeout_s=2, trees=leased_file.trees)
    assert "timeout_s" in str(error) and error.command.duration_s < LEASE_BREAK_S / 2


def test_cancellation_kills_a_command_whose_lookup_hangs(harness, worker, leased_file):
    request = create_command(f"{(sleep := create_sleep_command())} & {leased_file.name}", trees=leased_file.trees)
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK and count_processes(sleep))
    task.cancel()
    started_at = time.monotonic()
    harness.wait_until(lambda: task.done() and not count_processes(sleep))
    assert time.monotonic() - started_at < LEASE_BREAK_S / 2
