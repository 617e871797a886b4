"""Finds the processes that ignore the signal of their own timer. See journal/bugs/tracer-shortens-transfers.md."""

import math
import os
import signal
import struct
import time
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.interruptions import trap_other_threads
from forerun.sandbox.linux import ORIG_RAX, RDI, RSI
from forerun.sandbox.process_tree import is_signal_ignored, read_process_id

_ITIMERVAL = struct.Struct("4q")  # Its it_interval and it_value, each in seconds and microseconds.
_SIGEVENT = struct.Struct("8x2i")  # Its sigev_signo and sigev_notify.
_SIGACTION = struct.Struct("Q")  # Its handler.
_SIGEV_SIGNAL = 0
_SINGLE_THREAD_LINK_COUNT = 3  # Of /proc/PID/task, which has one more link for each further thread.


class IgnoredTimers:
    """No stop announces such a signal, so the threads that this contains must stop at the exit of every call."""

    def __init__(self) -> None:
        self._timers: dict[int, set[tuple[int, bool]]] = {}  # By process: each signal, and whether it is a POSIX timer.
        self._ignoring_processes: set[int] = set()
        self._expiry_times: dict[int, float] = {}  # By process: the earliest expiry of its last one-shot ITIMER_REAL.

    def __contains__(self, pid: int) -> bool:
        """A process's only thread needs no such stops, because it also dequeues the signal."""
        if not self._ignoring_processes:
            return False
        with suppress(OSError):
            if any(os.path.exists(f"/proc/{each}/task/{pid}") for each in self._ignoring_processes):
                return os.stat(f"/proc/{pid}/task").st_nlink != _SINGLE_THREAD_LINK_COUNT
        return False

    def record_call(self, pid: int, registers: list[int]) -> None:
        """Call this at the entry of a native sigaction or one of seccomp.TIMER_CALLS. Raises OSError."""
        if registers[ORIG_RAX] == seccomp.SIGACTION and not self._timers:
            return
        timers, dispositions = self._timers.setdefault(process_id := read_process_id(pid), set()), {}
        first, address = registers[RDI] & 0xFFFF_FFFF, registers[RSI]
        match registers[ORIG_RAX]:
            case seccomp.ALARM:
                (timers.add if first else timers.discard)((signal.SIGALRM, False))
                self._expiry_times[process_id] = time.monotonic() + first
            case seccomp.SETITIMER if first < len(seccomp.TIMER_SIGNALS):
                *interval, seconds, microseconds = _read_fields(pid, address, _ITIMERVAL) if address else (0, 0, 0, 0)
                (timers.add if seconds or microseconds else timers.discard)((seccomp.TIMER_SIGNALS[first], False))
                if first == signal.ITIMER_REAL:
                    duration_s = math.inf if any(interval) else seconds + microseconds / 1e6
                    self._expiry_times[process_id] = time.monotonic() + duration_s
            case seccomp.TIMER_CREATE:
                number, method = _read_fields(pid, address, _SIGEVENT) if address else (signal.SIGALRM, _SIGEV_SIGNAL)
                if method == _SIGEV_SIGNAL and 0 < number <= signal.SIGRTMAX:
                    timers.add((number, True))
            case seccomp.SIGACTION if address:
                dispositions[first] = _read_fields(pid, address, _SIGACTION)[0] == signal.SIG_IGN
        self._update_process(pid, process_id, dispositions)

    def record_signal(self, pid: int, signal_number: int) -> None:
        """Call this at the delivery of a signal, which may end a one-shot timer. Raises OSError."""
        if signal_number != signal.SIGALRM:
            return
        if self._expiry_times.get(process_id := read_process_id(pid), math.inf) <= time.monotonic():
            self._timers[process_id].discard((signal.SIGALRM, False))
            self._update_process(pid, process_id, {})

    def _update_process(self, pid: int, process_id: int, dispositions: dict[int, bool]) -> None:
        """dispositions tells, by signal, whether the present call of thread pid will make it ignored."""
        if not any(dispositions.get(number, is_signal_ignored(pid, number)) for number, _ in self._timers[process_id]):
            self._ignoring_processes.discard(process_id)
        elif process_id not in self._ignoring_processes:
            self._ignoring_processes.add(process_id)
            trap_other_threads(pid)

    def forget_process(self, pid: int) -> None:
        self._timers.pop(pid, None)
        self._expiry_times.pop(pid, None)
        self._ignoring_processes.discard(pid)


def _read_fields(pid: int, address: int, layout: struct.Struct) -> tuple[int, ...]:
    return layout.unpack(linux.read_memory(pid, address, layout.size))
