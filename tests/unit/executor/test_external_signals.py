"""An execution that a signal from outside has disturbed yields no result, even if its script hides that."""

import asyncio
import shlex
import signal
import subprocess
from contextlib import suppress

import psutil
import pytest

from forerun.messages.worker import ErrorKind
from forerun.sandbox.seccomp import CAN_TRACE
from tests.unit.executor.harness import count_processes, create_command, create_sleep_command
from tests.unit.executor.test_full_disk import DISABLE_TRACING, patch_launcher
from tests.unit.executor.test_processes import list_launcher_processes

pytestmark = pytest.mark.skipif(not CAN_TRACE, reason="tracing needs x86-64")


@pytest.fixture(params=["confined", "unconfined", "unfiltered"])
def is_confined(request, restrict_launcher):
    restrict_launcher(allows_filter=request.param != "unfiltered")
    return request.param == "confined"


def has_command_line(process, command):
    with suppress(psutil.NoSuchProcess):
        return process.cmdline() == command.split()
    return False


def run_with_signal(harness, script, signal_number, is_confined=True, signals_all=False):
    """Return the kind of the error, if any. The signal goes to the process that replaces {} in script."""
    sleep_command = create_sleep_command()
    request = create_command(script.format(sleep_command), confined=is_confined)
    task = harness.start_task(harness.start_worker().executor.run_request(request))
    harness.wait_until(lambda: count_processes(sleep_command) == 1)
    for process in list_launcher_processes():
        with suppress(psutil.NoSuchProcess):
            if has_command_line(process, sleep_command) or (signals_all and process.name() != "bwrap"):
                process.send_signal(signal_number)
    harness.runner.run(asyncio.wait([task]))
    return task.exception() and task.exception().kind


@pytest.mark.parametrize(
    ("script", "signal_number", "kind"),
    [
        ("touch out; : > >({} || :)", signal.SIGTERM, ErrorKind.TERMINATED),
        ("touch out; {} || :", signal.SIGKILL, ErrorKind.OUT_OF_MEMORY),
        ("{} || exit 65", signal.SIGHUP, ErrorKind.TERMINATED),
    ],
)
def test_hidden_signal_to_one_process_yields_no_result(harness, is_confined, script, signal_number, kind):
    assert run_with_signal(harness, script, signal_number, is_confined) == kind


@pytest.mark.parametrize("code", ["pass", DISABLE_TRACING], ids=["traced", "untraced"])
def test_shutdown_yields_no_result_of_a_script_that_uses_the_same_signal(harness, monkeypatch, confined, code):
    patch_launcher(monkeypatch, code)
    script = "trap : TERM; kill $$; touch out; {} || :"
    assert run_with_signal(harness, script, signal.SIGTERM, confined, signals_all=True) == ErrorKind.TERMINATED


def test_shutdown_by_a_sender_that_has_exited_yields_no_result(harness, monkeypatch):
    """The supervisor is stopped until the sender has been reaped."""
    patch_launcher(monkeypatch, DISABLE_TRACING)
    sleep_command = create_sleep_command()
    request = create_command(f"trap : TERM; touch out; {sleep_command} || :", confined=False)
    task = harness.start_task(harness.start_worker().executor.run_request(request))
    harness.wait_until(lambda: count_processes(sleep_command) == 1)
    (sleeper,) = (each for each in list_launcher_processes() if has_command_line(each, sleep_command))
    script, supervisor, launcher = sleeper.parents()[:3]
    supervisor.suspend()
    try:
        harness.wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        pids = [str(each.pid) for each in (launcher, supervisor, script, sleeper)]
        subprocess.run(["sh", "-c", 'kill -TERM "$@"', "sh", *pids], check=True)
    finally:
        supervisor.resume()
    harness.runner.run(asyncio.wait([task]))
    assert (task.exception() and task.exception().kind) == ErrorKind.TERMINATED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exited sender counts as the command's own")
def test_shutdown_that_signals_the_launcher_last_yields_no_result(harness, monkeypatch):
    """Each process has its own sender, and the command ends before the launcher is signalled."""
    patch_launcher(monkeypatch, DISABLE_TRACING)
    sleep_command = create_sleep_command()
    request = create_command(f"trap : TERM; touch out; {sleep_command} || :", confined=False)
    task = harness.start_task(harness.start_worker().executor.run_request(request))
    harness.wait_until(lambda: count_processes(sleep_command) == 1)
    (sleeper,) = (each for each in list_launcher_processes() if has_command_line(each, sleep_command))
    script, supervisor = sleeper.parents()[:2]
    supervisor.suspend()
    try:
        harness.wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        for process in supervisor, script, sleeper:
            subprocess.run(["sh", "-c", f"kill -TERM {process.pid}"], check=True)
    finally:
        supervisor.resume()
    harness.runner.run(asyncio.wait([task]))
    assert (task.exception() and task.exception().kind) == ErrorKind.TERMINATED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a SIGKILL does not show its sender")
@pytest.mark.parametrize(
    ("code", "prefix"),
    [(DISABLE_TRACING, ""), ("pass", "sh -c 'kill -9 $$' || :;"), ("pass", "ulimit -t 86400;")],
    ids=["untraced", "own_signal", "own_limit"],
)
def test_hidden_kill_that_may_be_the_commands_own_yields_no_result(harness, monkeypatch, code, prefix):
    patch_launcher(monkeypatch, code)
    assert run_with_signal(harness, prefix + "touch out; {} || :", signal.SIGKILL) == ErrorKind.OUT_OF_MEMORY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the end of a PID namespace sends SIGKILL too")
def test_hidden_kill_in_a_nested_pid_namespace_yields_no_result(harness):
    script = "touch out; unshare -Upf sh -c '{} || :'"
    assert run_with_signal(harness, script, signal.SIGKILL) == ErrorKind.OUT_OF_MEMORY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sigwait takes a signal without a stop of the tracee")
def test_hidden_signal_that_sigwait_takes_yields_no_result(harness):
    """Python blocks SIGTERM, and then executes a script that waits for it under the command line of the sleep."""
    code = """import os, pathlib, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
pathlib.Path(sys.argv[2]).write_text("import signal; signal.sigwait([signal.SIGTERM])")
os.execv(sys.executable, sys.argv[1:])"""
    script = f"touch out; python3 -c {shlex.quote(code)} {{}}"
    assert run_with_signal(harness, script, signal.SIGTERM) == ErrorKind.TERMINATED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the supervisor's signal counts as the command's")
def test_signal_to_the_supervisor_alone_leaves_the_result(harness):
    sleep_command = create_sleep_command()
    request = create_command(f"touch out; {sleep_command} || :")
    task = harness.start_task(harness.start_worker().executor.run_request(request))
    harness.wait_until(lambda: count_processes(sleep_command) == 1)
    (sleeper,) = (each for each in list_launcher_processes() if has_command_line(each, sleep_command))
    sleeper.parents()[1].terminate()
    with suppress(psutil.NoSuchProcess):
        sleeper.send_signal(signal.SIGUSR1)
    harness.runner.run(asyncio.wait([task]))
    assert task.exception() is None


def test_untraced_command_may_signal_its_supervisor(harness, monkeypatch, confined):
    patch_launcher(monkeypatch, DISABLE_TRACING)
    harness.start_worker().run_command("sh -c 'kill -TERM $0' $PPID; touch out", confined=confined)


def test_cpu_limit_of_the_worker_hides_no_kill(harness, monkeypatch):
    patch_launcher(monkeypatch, "import resource; resource.setrlimit(resource.RLIMIT_CPU, (86400, 86400))")
    assert run_with_signal(harness, "touch out; {} || :", signal.SIGKILL) == ErrorKind.OUT_OF_MEMORY


def test_signals_that_a_command_causes_leave_its_result(harness, is_confined):
    parent_death = "import ctypes, os, time; reader, writer = os.pipe()\nif os.fork(): os.read(reader, 1)\n"
    parent_death += "else: ctypes.CDLL(None).prctl(1, {}); os.write(writer, b'x'); time.sleep(600)"
    threads = "import os, threading, time; threading.Thread(target=time.sleep, args=[600]).start(); "
    programs = [
        *map(parent_death.format, (9, 15)),
        "import signal; signal.raise_signal(9)",
        "import os, signal; signal.pidfd_send_signal(os.pidfd_open(os.getpid()), 9)",
        threads + "os.execl('/bin/true', 'true')",
        threads + "os._exit(0)",
        # timer_create with SIGKILL, and timer_settime.
        "import ctypes, struct, time; call = ctypes.CDLL(None).syscall\n"
        "call(222, 1, struct.pack('8xi52x', 9), bytes(4))\n"
        "call(223, 0, 0, struct.pack('24xq', 1), None); time.sleep(600)",
        "import fcntl, os, pty, termios; os.wait() if pty.fork()[0] else fcntl.ioctl(0, termios.TIOCNOTTY)",
    ]
    scripts = [
        *(f"python3 -c {shlex.quote(program)}" for program in programs),
        *(f"timeout -s {name} 0.1 sleep 600" for name in ("TERM", "INT", "HUP", "KILL")),
        "unshare -Urpf sh -c 'sleep 600 &'",
        "(ulimit -t 1; while :; do :; done)",
        "(sleep 600 &)",
        "sh -c 'kill -TERM $0' $PPID",
    ]
    worker = harness.start_worker()
    requests = [create_command(f"{script} || :; touch out", confined=is_confined) for script in scripts]
    tasks = [harness.start_task(worker.executor.run_request(request)) for request in requests]
    harness.runner.run(asyncio.wait(tasks))
    assert [task.exception() for task in tasks] == [None] * len(scripts)
