"""An execution that a signal from outside has disturbed yields no result, even if its script hides that."""

import asyncio
import shlex
import signal
import subprocess
from contextlib import contextmanager, suppress

import psutil
import pytest

from forerun.messages.worker import ErrorKind
from tests.unit.executor.harness import count_processes, create_command, create_sleep_command
from tests.unit.executor.test_full_disk import patch_launcher
from tests.unit.executor.test_processes import list_launcher_processes


def has_command_line(process, command):
    with suppress(psutil.NoSuchProcess):
        return process.cmdline() == command.split()
    return False


def start_sleep(harness, script):
    """Return the task of script, and the process that replaces {} in it."""
    sleep_command = create_sleep_command()
    worker = harness.start_worker()
    task = harness.start_task(worker.executor.run_request(create_command(script.format(sleep_command))))
    harness.wait_until(lambda: count_processes(sleep_command) == 1 or (task.done() and task.result()))
    (sleeper,) = (each for each in list_launcher_processes() if has_command_line(each, sleep_command))
    return task, sleeper


def wait_for_error_kind(harness, task):
    harness.wait_until(task.done)
    return task.exception() and task.exception().kind


@contextmanager
def suspend_process(harness, process):
    process.suspend()
    try:
        harness.wait_until(lambda: all(psutil.Process(each.id).status() == "stopped" for each in process.threads()))
        yield
    finally:
        process.resume()


def run_with_signal(harness, script, signal_number, signals_all=False):
    task, sleeper = start_sleep(harness, script)
    for process in list_launcher_processes() if signals_all else [sleeper]:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
    return wait_for_error_kind(harness, task)


@pytest.mark.parametrize(
    ("script", "signal_number", "kind"),
    [
        ("touch out; : > >({} || :)", signal.SIGTERM, ErrorKind.TERMINATED),
        ("touch out; {} || :", signal.SIGKILL, ErrorKind.OUT_OF_MEMORY),
        ("{} || exit 65", signal.SIGHUP, ErrorKind.TERMINATED),
        ("touch out; {} || :", signal.SIGALRM, ErrorKind.TERMINATED),
        ("touch out; {} || :", signal.SIGRTMIN + 1, ErrorKind.TERMINATED),
    ],
)
def test_hidden_signal_to_one_process_yields_no_result(harness, script, signal_number, kind):
    assert run_with_signal(harness, script, signal_number) == kind


def test_shutdown_yields_no_result_of_a_script_that_uses_the_same_signal(harness):
    script = "trap : TERM; kill $$; touch out; {} || :"
    assert run_with_signal(harness, script, signal.SIGTERM, signals_all=True) == ErrorKind.TERMINATED


@pytest.mark.parametrize("has_one_sender", [True, False])
def test_shutdown_by_senders_that_have_exited_yields_no_result(harness, has_one_sender):
    """The supervisor is stopped until the senders have been reaped, and the launcher gets no signal."""
    task, sleeper = start_sleep(harness, "trap : TERM; touch out; {} || :")
    script, supervisor = sleeper.parents()[:2]
    with suspend_process(harness, supervisor):
        pids = [str(each.pid) for each in (supervisor, script, sleeper)]
        for arguments in [" ".join(pids)] if has_one_sender else pids:
            subprocess.run(["sh", "-c", f"kill -TERM {arguments}"], check=True)
    assert wait_for_error_kind(harness, task) == ErrorKind.TERMINATED


@pytest.mark.parametrize(
    ("script", "signal_number"),
    [
        ("sh -c 'kill -9 $$' || :; {}", signal.SIGKILL),
        ("timeout -s KILL 0.01 sleep 600 || :; {}", signal.SIGKILL),
        ("sleep 600 & kill -9 -1; {}", signal.SIGKILL),
        ("timeout 0.01 sleep 600 || :; {}", signal.SIGTERM),
        ("""sh -c 'trap : TERM; kill $$; exec "$@"' sh {}""", signal.SIGTERM),
        ("ulimit -t 86400; {}", signal.SIGKILL),
        ("unshare -Upf sh -c '{} || :'", signal.SIGKILL),
        ("unshare -Upf sh -c 'timeout -s KILL 0.01 sleep 600; {} || :'", signal.SIGKILL),
        ("unshare -Upf sh -c '{} || :'", signal.SIGTERM),
        ("setpriv --pdeathsig KILL {}", signal.SIGKILL),
        ("setpriv --pdeathsig TERM {}", signal.SIGTERM),
    ],
)
def test_signal_that_the_command_could_have_caused_yields_no_result(harness, script, signal_number):
    expected = ErrorKind.OUT_OF_MEMORY if signal_number == signal.SIGKILL else ErrorKind.TERMINATED
    assert run_with_signal(harness, f"touch out; {script} || :", signal_number) == expected


def test_kill_in_a_pid_namespace_that_ends_before_the_supervisor_runs_yields_no_result(harness):
    """The namespace's first process exits as soon as the pipe has no writer."""
    code = "open P, q(-|), @ARGV; <P>; syscall 231, 0"
    task, sleeper = start_sleep(harness, f"touch out; unshare -Upf perl -e '{code}' {{}}")
    supervisor = sleeper.parents()[3]
    with suspend_process(harness, supervisor):
        sleeper.kill()
        harness.wait_until(lambda: sleeper.status() in (psutil.STATUS_TRACING_STOP, psutil.STATUS_ZOMBIE))
    assert wait_for_error_kind(harness, task) == ErrorKind.OUT_OF_MEMORY


def test_kill_that_the_command_repeats_before_the_supervisor_runs_yields_no_result(harness):
    """The script's cleanup follows the end of the pipe. Linux reports the stop of the supervisor's own child first."""
    task, sleeper = start_sleep(harness, "touch out; exec 3< <(exec {}); read -u 3 || :; kill -9 $!")
    script, supervisor = sleeper.parents()[:2]
    harness.wait_until(lambda: script.status() == psutil.STATUS_SLEEPING)
    with suspend_process(harness, supervisor):
        sleeper.kill()
        harness.wait_until(lambda: script.status() == psutil.STATUS_TRACING_STOP)
    assert wait_for_error_kind(harness, task) == ErrorKind.OUT_OF_MEMORY


# Each takes a blocked SIGTERM without its delivery.
SIGNAL_WAITS = {
    "sigwait": "signal.sigwait([15])",
    "no-siginfo": "assert ctypes.CDLL(None).syscall(128, MASK, None, None, 8) == 15",
    "signalfd": "os.read(ctypes.CDLL(None).signalfd(-1, MASK, 0), 128)",
    "inherited-signalfd": "os.read(fd, 128)",
}
WAIT_PRELUDE = "import ctypes, os, signal, sys, threading; MASK = (1 << 14).to_bytes(128, 'little')\n"
WAIT_PRELUDE += "signal.pthread_sigmask(signal.SIG_BLOCK, [15])\n"


@pytest.mark.parametrize("name", SIGNAL_WAITS)
def test_hidden_signal_that_is_taken_without_delivery_yields_no_result(harness, name):
    """Python blocks SIGTERM, and then executes a script that waits for it under the command line of the sleep."""
    code = f"""{WAIT_PRELUDE}
fd = ctypes.CDLL(None).signalfd(-1, MASK, 0) if {name == "inherited-signalfd"} else 0
print({WAIT_PRELUDE!r} + "fd = %d; " % fd + {SIGNAL_WAITS[name]!r}, file=open(sys.argv[2], "w"), flush=True)
os.execv(sys.executable, sys.argv[1:])"""
    script = f"touch out; python3 -c {shlex.quote(code)} {{}}"
    assert run_with_signal(harness, script, signal.SIGTERM) == ErrorKind.TERMINATED


@pytest.mark.parametrize("name", ["sigwait", "no-siginfo", "signalfd"])
def test_own_signal_that_is_taken_without_delivery_leaves_the_result(worker, name):
    senders = "os.kill(os.getpid(), 15)", "signal.pthread_kill(threading.get_ident(), 15)"
    code = WAIT_PRELUDE + "".join(f"{sender}; {SIGNAL_WAITS[name]}\n" for sender in senders)
    assert worker.read_stdout(f"python3 -c {shlex.quote(code)}; echo done") == "done\n"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
@pytest.mark.parametrize("names", [("bwrap", "python"), ("bwrap", "python", "bash")], ids=["supervisor", "pkill"])
def test_signal_to_the_workers_own_processes_leaves_the_result(harness, worker, signal_number, names):
    """`pkill -f forerun` also selects the script's shell, by the path of the script."""
    with harness.pause_command(worker, "trap 'rm out' TERM INT HUP; touch out") as task:
        processes = []
        for process in sorted(list_launcher_processes(), key=lambda each: each.pid):
            with suppress(psutil.NoSuchProcess):
                processes += [process] * process.name().startswith(names)
        assert len(processes) > len(names)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
    assert task.exception() is None
    assert worker.read_stdout("echo next") == "next\n"


def test_signal_to_the_scripts_shell_alone_yields_no_result(harness):
    task, sleeper = start_sleep(harness, "trap : TERM; touch out; {} & wait || :")
    sleeper.parent().terminate()
    assert wait_for_error_kind(harness, task) == ErrorKind.TERMINATED


def test_user_defined_signal_is_left_to_the_script(harness):
    assert run_with_signal(harness, "touch out; {} || :", signal.SIGUSR1) is None


def test_suspension_and_ignored_signals_leave_the_result(harness):
    task, sleeper = start_sleep(
        harness, "trap '' HUP; touch out; {} & echo > paused; while [[ -s paused ]]; do sleep 0.01; done; kill $!"
    )
    for signal_number in signal.SIGSTOP, signal.SIGCONT, signal.SIGWINCH, signal.SIGHUP:
        sleeper.send_signal(signal_number)
    harness.wait_until(lambda: harness.workers[0].find_marker("paused"))
    harness.workers[0].find_marker("paused").write_bytes(b"")
    assert wait_for_error_kind(harness, task) is None


def test_cpu_limit_of_the_worker_hides_no_kill(harness, monkeypatch):
    patch_launcher(monkeypatch, "import resource; resource.setrlimit(resource.RLIMIT_CPU, (86400, 86400))")
    assert run_with_signal(harness, "touch out; {} || :", signal.SIGKILL) == ErrorKind.OUT_OF_MEMORY


@pytest.mark.parametrize(
    ("limit", "command", "name"),
    [("CPU, (2, -1)", "(while :; do :; done)", "SIGXCPU"), ("FSIZE, (1 << 24, -1)", "cat /dev/zero > a", "SIGXFSZ")],
)
def test_hidden_signal_of_a_limit_of_the_worker_yields_no_result(harness, monkeypatch, limit, command, name):
    patch_launcher(monkeypatch, f"import resource; resource.setrlimit(resource.RLIMIT_{limit})")
    worker = harness.start_worker()
    error = worker.get_error(f"touch out; {command} || :")
    assert (error.kind, f"{name} from a resource limit of the worker" in str(error)) == (ErrorKind.TASK_FAILED, True)
    worker.run_command(f"touch out; ulimit -S -t 1 -f 1; {command} || :")


def test_signals_that_a_command_causes_leave_its_result(harness):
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
        "unshare -Urpf sh -c 'timeout -s KILL 0.1 sleep 600; sleep 600 & kill -9 $!; sleep 600 & kill -9 -1'",
        "timeout 0.2 unshare -Urpf sh -c 'sleep 600 | sleep 600'",
        "timeout -s KILL 0.2 unshare -Urp --kill-child sh -c 'setsid sleep 600 | sleep 600'",
        "timeout -s KILL 0.2 unshare -Urp --kill-child=TERM setsid sh -c 'trap exit TERM; sleep 600 & wait'",
        "setsid -w sh -c 'sleep 600 & sleep 600 & kill -9 0'",
        "timeout -s KILL 0.2 sh -c 'while :; do sleep 600 & kill -9 $!; done'",
        "perl -e 'if ($pid = fork) { kill 9, $pid; select undef, undef, undef, 0.1 } else { sleep 600 }'",
        "(ulimit -t 1; while :; do :; done)",
        "(sleep 600 &)",
        "sh -c 'kill -TERM $0' $PPID",
    ]
    worker = harness.start_worker()
    requests = [create_command(f"{script} || :; touch out") for script in scripts]
    tasks = [harness.start_task(worker.executor.run_request(request)) for request in requests]
    harness.runner.run(asyncio.wait(tasks))
    assert [task.exception() for task in tasks] == [None] * len(scripts)
