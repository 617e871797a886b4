"""Finds the processes that ignore the signal of their own timer. See journal/bugs/tracer-shortens-transfers.md."""

import os
import signal
import struct

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.interruptions import is_signal_ignored, read_process_id, trap_other_threads
from forerun.worker.command.launcher.linux import ORIG_RAX, RDI, RSI

_ITIMERVAL = struct.Struct("16x2q")  # Its it_value.
_SIGEVENT = struct.Struct("8x2i")  # Its sigev_signo and sigev_notify.
_SIGACTION = struct.Struct("Q")  # Its handler.
_SIGEV_SIGNAL = 0


class IgnoredTimers:
    """No stop announces such a signal, so the threads that this contains must stop at the exit of every call."""

    def __init__(self) -> None:
        self._timers: dict[int, set[tuple[int, bool]]] = {}  # By process: each signal, and whether it is a POSIX timer.
        self._ignoring_processes: set[int] = set()

    def __contains__(self, pid: int) -> bool:
        return any(os.path.exists(f"/proc/{each}/task/{pid}") for each in self._ignoring_processes)

    def record_call(self, pid: int, registers: list[int]) -> None:
        """Call this at the entry of a call. Raises OSError."""
        if not linux.is_native_call(registers) or registers[ORIG_RAX] not in (*seccomp.TIMER_CALLS, seccomp.SIGACTION):
            return
        timers, dispositions = self._timers.setdefault(process_id := read_process_id(pid), set()), {}
        first, address = registers[RDI] & 0xFFFF_FFFF, registers[RSI]
        match registers[ORIG_RAX]:
            case seccomp.ALARM:
                (timers.add if first else timers.discard)((signal.SIGALRM, False))
            case seccomp.SETITIMER if first < len(seccomp.TIMER_SIGNALS):
                is_armed = address and any(_read_fields(pid, address, _ITIMERVAL))
                (timers.add if is_armed else timers.discard)((seccomp.TIMER_SIGNALS[first], False))
            case seccomp.TIMER_CREATE:
                number, method = _read_fields(pid, address, _SIGEVENT) if address else (signal.SIGALRM, _SIGEV_SIGNAL)
                if method == _SIGEV_SIGNAL and 0 < number <= signal.SIGRTMAX:
                    timers.add((number, True))
            case seccomp.SIGACTION if address:
                dispositions[first] = _read_fields(pid, address, _SIGACTION)[0] == signal.SIG_IGN
        if not any(dispositions.get(number, is_signal_ignored(pid, number)) for number, _ in timers):
            self._ignoring_processes.discard(process_id)
        elif process_id not in self._ignoring_processes:
            self._ignoring_processes.add(process_id)
            trap_other_threads(pid)

    def forget_process(self, pid: int) -> None:
        self._timers.pop(pid, None)
        self._ignoring_processes.discard(pid)


def _read_fields(pid: int, address: int, layout: struct.Struct) -> tuple[int, ...]:
    return layout.unpack(linux.read_memory(pid, address, layout.size))
