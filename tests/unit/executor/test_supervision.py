"""Which hosts can supervise a command, and what holds while the supervisor is blocked."""

import errno
import re

import pytest

from tests.unit.executor.harness import count_processes, create_command, create_sleep_command
from tests.unit.executor.test_full_disk import patch_launcher

BLOCK_TRACER = """import time
disk_space.DiskMonitor.hold_file = lambda _, path, follows_link: time.sleep(600 * ("/600." in path))"""


@pytest.mark.parametrize(("name", "number"), [("ptrace", 101), ("process_vm_readv", 310), ("seccomp", 317)])
def test_worker_whose_host_refuses_a_call_takes_no_commands_and_names_the_remedy(harness, monkeypatch, name, number):
    """The launcher gets a filter like that of a container."""
    rule = f"seccomp._Rule({number}, (), seccomp._SKIP | {errno.EPERM})"
    patch_launcher(monkeypatch, f"seccomp = tracing.seccomp; linux.install_filter(seccomp._build_filter(({rule},)))")
    worker = harness.start_worker()
    reason = harness.runner.run(worker.executor.check_confinement())
    assert re.search(rf"{name}\b[^;]*: Operation not permitted", reason) and "kernel.yama.ptrace_scope" in reason
    assert "the sandbox is unavailable" in str(worker.get_error("touch out"))


def test_worker_of_another_architecture_takes_no_commands(harness, monkeypatch):
    patch_launcher(monkeypatch, "import os; os.uname = lambda: os.uname_result([*'abcd', 'aarch64'])")
    reason = harness.runner.run(harness.start_worker().executor.check_confinement())
    assert "only on x86-64, and this machine is aarch64" in reason


def test_timeout_ends_a_command_whose_tracer_waits_for_a_filesystem(harness, monkeypatch):
    patch_launcher(monkeypatch, BLOCK_TRACER)
    worker, sleep_command = harness.start_worker(), create_sleep_command()
    assert "timeout_s" in str(worker.get_error(f"{sleep_command} & : > 600.0; rm 600.0", timeout_s=1))
    harness.wait_until(lambda: not count_processes(sleep_command))


def test_cancellation_ends_a_command_whose_tracer_waits_for_a_filesystem(harness, monkeypatch):
    patch_launcher(monkeypatch, BLOCK_TRACER)
    worker, deletion = harness.start_worker(), create_sleep_command().replace("sleep", "unlink")
    task = harness.start_task(worker.executor.run_request(create_command(deletion)))
    harness.wait_until(lambda: count_processes(deletion))
    task.cancel()
    harness.wait_until(lambda: task.done() and not count_processes(deletion))


SIGNALED_CALLS = {
    "stat": "stat q(/)",
    "open and unlink": "(open(F, q(>file)) and close F and unlink q(file))",
    "sysinfo": "(syscall(99, $buffer) == 0)",
    "sched_getaffinity": "(syscall(204, 0, 128, $buffer) > 0)",
}


@pytest.mark.parametrize("name", SIGNALED_CALLS)
def test_handled_signal_fails_no_call_that_linux_never_interrupts(worker, name):
    """Perl installs its handler without SA_RESTART. The timer expires every 500 microseconds."""
    code = "$buffer = q(x) x 128; $SIG{ALRM} = sub {}; syscall 38, 0, $timer = pack(q(q4), 0, 500, 0, 500), 0; "
    code += f"$count += !{SIGNALED_CALLS[name]} for 1..3000; alarm 0; print $count"
    assert worker.read_stdout(f"perl -e '{code}'") == "0"


def test_reads_and_lookups_do_not_stop(worker):
    code = "open F, q(/dev/zero); sysread(F, $_, 1), stat q(/) for 1..5000; exec qw(grep ^vol /proc/self/status)"
    assert int(worker.read_stdout(f"perl -e '{code}'").split()[1]) < 5000
