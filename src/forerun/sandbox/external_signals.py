"""Notices signals from outside a command, which it may hide. See journal/bugs/hidden-signal-commits-empty-output.md."""

import os
import signal
import struct
import time
from array import array
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.interruptions import is_signal_ignored, is_signal_pending, read_process_id
from forerun.sandbox.linux import ORIG_RAX, RDI, RSI
from forerun.sandbox.process_tree import ProcessTree

SHUTDOWN_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)  # Launchers and supervisors block these.

_PTRACE_GETSIGINFO = 0x4202
_SIGINFO_WORD_COUNT, _CODE_INDEX, _PID_INDEX, _SI_USER = 32, 2, 4, 0
_SIGNAL_EVENT = struct.Struct("8xi")  # sigev_signo of a struct sigevent.


class ExternalSignals:
    """Linux does not name the sender of a SIGKILL, so a signal is external if the command has caused none like it."""

    def __init__(self) -> None:
        self.signal_number = 0  # Of the first external signal.
        self.noticed_at = 0.0
        self._own_signals: set[int] = set()
        self._sender_ids: set[int] = set()  # Of the command's processes that have sent a signal.
        self._has_unseen_senders = False
        self._launcher_pid = os.getppid()

    def discard_pending_signals(self) -> None:
        """Call this before the command starts."""
        self.take_pending_signals()
        self.signal_number = 0

    def take_pending_signals(self) -> None:
        """A shutdown signals the supervisor too."""
        while information := signal.sigtimedwait(SHUTDOWN_SIGNALS, 0):
            if not self._is_own_sender(information.si_pid):
                self._record_signal(information.si_signo)

    def record_call(self, pid: int, registers: list[int]) -> None:
        """Call this at the entry of each traced call."""
        if not linux.is_native_call(registers):
            self.allow_all_signals()
        elif (register := seccomp.SIGNAL_REGISTERS.get(registers[ORIG_RAX])) is not None:
            self.allow_signal(registers[register] & 0xFFFF_FFFF)
            with suppress(OSError):
                self._sender_ids.add(read_process_id(pid))
        elif registers[ORIG_RAX] == seccomp.TIMER_CREATE and registers[RSI]:
            with suppress(OSError):
                self.allow_signal(_SIGNAL_EVENT.unpack(linux.read_memory(pid, registers[RSI], _SIGNAL_EVENT.size))[0])
        elif (registers[ORIG_RAX], registers[RDI] & 0xFFFF_FFFF) == (seccomp.PRCTL, seccomp.PR_SET_PDEATHSIG):
            self.allow_signal(registers[RSI] & 0xFFFF_FFFF)

    def allow_signal(self, signal_number: int) -> None:
        self._own_signals.add(signal_number)

    def allow_all_signals(self) -> None:
        """Call this if some process of the command can send signals unseen."""
        self._own_signals.update(SHUTDOWN_SIGNALS, [signal.SIGKILL])
        self._has_unseen_senders = True

    def check_delivery(self, pid: int, signal_number: int) -> None:
        """Call this when the tracee pid is stopped before the delivery of signal_number."""
        if signal_number in SHUTDOWN_SIGNALS and signal_number not in self._own_signals:
            information = array("i", [0]) * _SIGINFO_WORD_COUNT
            linux.call_ptrace(_PTRACE_GETSIGINFO, pid, 0, information.buffer_info()[0])
            is_external = information[_CODE_INDEX] == _SI_USER and not self._is_own_sender(information[_PID_INDEX])
            if is_external and not is_signal_ignored(pid, signal_number):
                self._record_signal(signal_number)

    def check_kill(self, pid: int) -> None:
        """Call this before pid, which a SIGKILL has ended, is reaped."""
        with suppress(OSError):
            if signal.SIGKILL not in self._own_signals and not _may_be_killed_by_kernel(pid):
                self._record_signal(signal.SIGKILL)

    def _is_own_sender(self, sender_id: int) -> bool:
        """In a sandbox, only the command's own signals have a sender_id other than 0."""
        if not sender_id:
            return False
        if os.getpid() == 1 or sender_id in self._sender_ids or sender_id in ProcessTree().list_descendants():
            return True
        return self._has_unseen_senders and not os.path.exists(f"/proc/{sender_id}") and not self._is_shutdown()

    def _is_shutdown(self) -> bool:
        """Return whether the launcher, which is outside the command's session, has been signalled or has ended."""
        with suppress(OSError):
            is_signalled = any(is_signal_pending(self._launcher_pid, each) for each in SHUTDOWN_SIGNALS)
            return is_signalled or os.getppid() != self._launcher_pid
        return True

    def _record_signal(self, signal_number: int) -> None:
        if not self.signal_number:
            self.signal_number, self.noticed_at = signal_number, time.monotonic()


def _may_be_killed_by_kernel(pid: int) -> bool:
    """Return whether the command has given pid a limit of CPU time, or a PID namespace with which it ends."""
    has_limit = _read_cpu_limit(pid) != _read_cpu_limit(os.getpid())
    return has_limit or _count_pid_namespaces(pid) > _count_pid_namespaces(os.getpid())


def _read_cpu_limit(pid: int) -> list[str]:
    """Return the hard limit, or an empty list if pid has been reaped."""
    return linux.read_process_file(pid, "limits").partition("\nMax cpu time")[2].split()[1:2]


def _count_pid_namespaces(pid: int) -> int:
    return len(linux.read_process_file(pid, "status").partition("\nNSpid:")[2].partition("\n")[0].split())
