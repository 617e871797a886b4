"""The clock of a recomputation that has a start_time."""

import shlex
import struct
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.worker.command import runner
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_full_disk import DISABLE_TRACING, patch_launcher

START_TIME = 1_500_000_000
# These call clock_gettime, gettimeofday and time.
COMMAND = "exec > out; date +%s; echo ${EPOCHREALTIME%.*}; perl -le 'print time'; sleep 1; (date +%s)"


def read_times(worker, start_time):
    result = worker.run(replace(create_command(COMMAND), start_time=start_time))
    return list(map(int, worker.read_file(result.output.files[0]).split())), result.command


def test_clock_runs_from_the_start_time_only_in_that_execution(harness):
    worker, now = harness.start_worker(), int(time.time())

    shifted_times, _ = read_times(worker, START_TIME)
    times, record = read_times(worker, 0)

    assert all(START_TIME <= each < START_TIME + 60 for each in shifted_times)
    assert shifted_times[0] < shifted_times[3]
    assert now <= record.started_at < min(times) + 1


def test_timed_wait_lasts_its_timeout_under_an_earlier_clock(worker):
    script = "import multiprocessing as m, time; t = time.monotonic(); m.Event().wait(3); print(time.monotonic() - t)"
    result = worker.run(replace(create_command(f"python3 -c '{script}' > out"), start_time=START_TIME))
    assert float(worker.read_file(result.output.files[0])) > 2.9


WAIT_PRELUDE = """
import ctypes, os, signal, time
libc, Words = ctypes.CDLL(None), ctypes.c_long * 4
started_at = time.monotonic()
deadline = Words(*divmod(time.time_ns() + 10**9, 10**9))
original, timer, word = list(deadline), Words(0, 0, *deadline[:2]), Words()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
if os.fork() == 0:  # Its exit restarts the wait.
    time.sleep(0.2)
    os._exit(0)
"""
WAITS = {
    "clock_nanosleep": "libc.clock_nanosleep(0, 1, deadline, None)",
    "futex": "libc.syscall(202, word, 9 | 256, 0, deadline, None, -1)",
    "timerfd": "libc.timerfd_settime(fd := libc.timerfd_create(0, 0), 1, timer, None); os.read(fd, 8)",
    "timer": "libc.syscall(222, 0, None, word); libc.syscall(223, word[0], 1, timer, None); signal.sigwait([14])",
    "monotonic": "libc.clock_nanosleep(1, 1, Words(*divmod(time.monotonic_ns() + 10**9, 10**9)), None)",
    "relative": "libc.clock_nanosleep(0, 0, Words(1), None)",
}


@pytest.mark.parametrize("name", WAITS)
def test_wait_ends_at_its_deadline_under_an_earlier_clock(worker, name):
    script = f"{WAIT_PRELUDE}{WAITS[name]}\nassert list(deadline) == original\nprint(time.monotonic() - started_at)"
    command = create_command(f"python3 -c {shlex.quote(script)} > out", timeout_s=60)
    result = worker.run(replace(command, start_time=START_TIME))
    assert float(worker.read_file(result.output.files[0])) > 0.99


@pytest.mark.parametrize(
    "command",
    [
        "stat -c %Y $file",
        "date -r $file +%s",
        "gzip -c $file > packed; od -An -j4 -N4 -tu4 packed",
        "tar cf packed $file; echo $((8#$(dd if=packed bs=1 skip=136 count=11 status=none)))",
    ],
)
def test_only_new_files_are_dated_by_an_earlier_clock(worker, command):
    script = f"echo > new; touch -d @1600000000 dated; for file in new dated; do {command}; done > out"
    result = worker.run(replace(create_command(script), start_time=START_TIME))
    new_time, explicit_time = map(int, worker.read_file(result.output.files[0]).split())
    assert START_TIME <= new_time < START_TIME + 60
    assert explicit_time == 1_600_000_000


def run_at_times(worker, monkeypatch, command, start_time=START_TIME, end_time=START_TIME):
    times = iter([start_time])
    monkeypatch.setattr(runner, "time", SimpleNamespace(**vars(time) | {"time": lambda: next(times, end_time)}))
    return worker.run(command).command


@pytest.mark.parametrize("confined", [False, True])
def test_only_a_confined_command_is_replayable(worker, monkeypatch, confined):
    assert (
        run_at_times(worker, monkeypatch, create_command("date > out", confined=confined)).is_unreplayable != confined
    )


def test_untraced_command_is_unreplayable(harness, monkeypatch):
    patch_launcher(monkeypatch, DISABLE_TRACING)
    assert run_at_times(harness.start_worker(), monkeypatch, create_command("date > out")).is_unreplayable


def test_command_that_spans_midnight_is_unreplayable(worker, monkeypatch):
    assert run_at_times(worker, monkeypatch, create_command("date > out"), 86_399, 86_401).is_unreplayable


def test_command_with_a_32_bit_program_is_unreplayable(worker, monkeypatch):
    base, code = 0x1000_0000, bytes.fromhex("b801000000 31db cd80")  # exit(0)
    header = struct.pack("<16s2H5I6H", b"\x7fELF\1\1\1", 2, 3, 1, base + 84, 52, 0, 0, 52, 32, 1, 0, 0, 0)
    program = header + struct.pack("<8I", 1, 0, base, base, 93, 93, 5, 4096) + code
    escaped = "".join(f"\\x{byte:02x}" for byte in program)
    command = create_command(f"printf '{escaped}' > program; chmod +x program; ./program > out")
    assert run_at_times(worker, monkeypatch, command).is_unreplayable


def test_stops_for_an_earlier_clock_do_not_count_toward_the_timeout(worker):
    script = "import time\nend = time.monotonic() + 6\nwhile time.monotonic() < end: time.time()"
    command = create_command(f"python3 -c '{script}'; echo done > out", timeout_s=5)
    assert worker.read_file(worker.run(replace(command, start_time=START_TIME)).output.files[0]) == b"done\n"
