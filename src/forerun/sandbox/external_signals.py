"""Notices signals from outside a command, which it may hide. See journal/supervision.md."""

import os
import resource
import signal
import struct
import time
from array import array
from contextlib import suppress

from forerun.sandbox import linux
from forerun.sandbox.process_tree import (
    has_signal,
    is_exiting,
    is_signal_ignored,
    list_processes,
    read_field,
    read_process_id,
)
from forerun.sandbox.signal_recipients import SentSignal, read_pid_namespace

SHUTDOWN_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)  # A supervisor blocks these.
LIMIT_SIGNALS = (signal.SIGXCPU, signal.SIGXFSZ)
SIGINFO = struct.Struct("i4xi4xi108x")  # si_signo, si_code, si_pid.

# These can end no process, apart from the user-defined two, which no part of a system sends unasked.
_ALLOWED_SIGNALS = {
    *(signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT),
    *(signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU),
    *(signal.SIGUSR1, signal.SIGUSR2),
}
_ALLOWED_MASK = sum(1 << each - 1 for each in _ALLOWED_SIGNALS)
_SIGNALFD_SIGINFO = struct.Struct("i4xii112x")  # ssi_signo, ssi_code, ssi_pid.
_SENDER_CODES = (0, -1, -6)  # SI_USER, SI_QUEUE, SI_TKILL.
_SI_TIMER = -2
_PTRACE_GETSIGINFO, _PTRACE_PEEKSIGINFO, _PEEK_SHARED = 0x4202, 0x4209, 1
_MAX_PEEKED_COUNT = 64


class ExternalSignals:
    """A signal is external unless it names a sender in the sandbox, or the command has caused it for that process."""

    def __init__(self, arguments: list[str]) -> None:
        """arguments are those with which the supervisor starts the script."""
        self._command_line = "".join(f"{each}\0" for each in arguments)
        while signal.sigtimedwait(SHUTDOWN_SIGNALS, 0):  # They are older than this command.
            pass
        self.signal_number = 0  # Of the first external signal.
        self.noticed_at = 0.0
        self.senders: dict[int, SentSignal] = {}  # By thread, between the entry and the exit of its call.
        self._own_signals: dict[int, set[int]] = {}  # By process, until their delivery.
        self._creators: dict[int, int] = {}  # By process, the thread that has forked it.
        self._parent_death_signals: dict[int, tuple[int, int]] = {}  # By process: the signal and the parent thread.
        self._signalfd_readers: dict[int, bool] | None = None  # By thread. None until the command creates a signalfd.

    def record_fork(self, thread_id: int, child_id: int) -> None:
        self._creators[child_id] = thread_id
        if child_id in self._parent_death_signals:  # The child's stops were reported first.
            self._parent_death_signals[child_id] = self._parent_death_signals[child_id][0], thread_id

    def record_parent_death_signal(self, thread_id: int, signal_number: int) -> None:
        parent_id = self._creators.get(pid := read_process_id(thread_id))
        if parent_id is None or is_exiting(parent_id):
            parent_id = int(read_field(linux.read_process_file(pid, "status"), "PPid")[0])
        self._parent_death_signals[pid] = signal_number, parent_id

    def record_own_signal(self, pids: set[int], signal_number: int) -> None:
        for pid in pids:
            with suppress(OSError):
                if _read_tracee_id(pid):
                    self._own_signals.setdefault(pid, set()).add(signal_number)

    def start_sending(self, thread_id: int, sent: SentSignal) -> None:
        """A kill does not explain the end of a process that another SIGKILL has already reached."""
        for pid in sent.list_recipients() if sent.signal_number == signal.SIGKILL else ():
            with suppress(OSError):
                if has_signal(linux.read_process_file(pid, "status"), "ShdPnd", signal.SIGKILL):
                    self.check_kill(pid, is_zombie=False)
        self.senders[thread_id] = sent

    def finish_sending(self, thread_id: int) -> None:
        if (sent := self.senders.pop(thread_id, None)) and sent.signal_number not in _ALLOWED_SIGNALS:
            self.record_own_signal(sent.list_recipients(), sent.signal_number)

    def record_signalfd(self) -> None:
        """Call this after a thread has created or changed a signalfd."""
        self._signalfd_readers = {}

    def record_program(self, thread_id: int) -> None:
        if self._signalfd_readers:
            self._signalfd_readers.pop(thread_id, None)

    def may_read_signalfd(self, thread_id: int) -> bool:
        """If so, the thread must stop at the exit of each call, because no filter can select the reads of one file."""
        if (readers := self._signalfd_readers) is None:
            return False
        if thread_id not in readers:
            with suppress(OSError):
                readers[thread_id] = any(_is_signalfd(thread_id, fd) for fd in os.listdir(f"/proc/{thread_id}/fd"))
        return readers.get(thread_id, False)

    def forget_thread(self, thread_id: int) -> None:
        self.record_program(thread_id)
        for table in self._own_signals, self._creators, self._parent_death_signals:
            table.pop(thread_id, None)

    def check_delivery(self, thread_id: int, signal_number: int) -> bool:
        """Call this when the thread is stopped before the delivery of signal_number. With False, discard the signal.

        A shutdown signal that reaches both the supervisor and the script's shell is meant for the worker, which drains.
        """
        if signal_number in _ALLOWED_SIGNALS:
            return True
        information = array("B", bytes(SIGINFO.size))
        linux.call_ptrace(_PTRACE_GETSIGINFO, thread_id, 0, information.buffer_info()[0])
        if not self._is_external(thread_id, *SIGINFO.unpack(information)):
            return True
        if signal_number in signal.sigpending() and linux.read_process_file(thread_id, "cmdline") == self._command_line:
            return False
        if signal_number == signal.SIGXFSZ or not is_signal_ignored(thread_id, signal_number):  # Its write has failed.
            self._record_signal(signal_number)
        return True

    def check_taken_signal(self, thread_id: int, signal_number: int, code: int, sender_id: int) -> None:
        """Call this when the thread has dequeued a signal without its delivery."""
        if signal_number not in _ALLOWED_SIGNALS and self._is_external(thread_id, signal_number, code, sender_id):
            self._record_signal(signal_number)

    def check_read(self, thread_id: int, fd: int, address: int, size: int) -> None:
        """Call this when the thread has read size bytes."""
        if self.may_read_signalfd(thread_id) and not size % _SIGNALFD_SIGINFO.size and _is_signalfd(thread_id, fd):
            for fields in _SIGNALFD_SIGINFO.iter_unpack(linux.read_memory(thread_id, address, size)):
                self.check_taken_signal(thread_id, *fields)

    def check_kill(self, thread_id: int, is_zombie: bool) -> None:
        """Call this when a SIGKILL has ended the thread: before it is reaped, and at its exit stop if it has one.

        In that stop no other process has seen its end, so a parent or a namespace that is ending is the cause.
        """
        with suppress(OSError):
            pid = _read_tracee_id(thread_id)
            if not pid or (is_zombie and pid != thread_id) or signal.SIGKILL in self._own_signals.get(pid, ()):
                return
            sent_kills = (each for each in self.senders.values() if each.signal_number == signal.SIGKILL)
            if (
                any(pid in each.list_recipients() for each in sent_kills)
                or self._take_parent_death_signal(pid, signal.SIGKILL)
                or _has_reached_own_cpu_limit(pid)
                or _is_namespace_ending(pid)
                or _is_killed_by_timer(thread_id)
            ):
                self.record_own_signal({pid}, signal.SIGKILL)
            else:
                self._record_signal(signal.SIGKILL)

    def _is_external(self, thread_id: int, signal_number: int, code: int, sender_id: int) -> bool:
        """sender_id is 0 for a sender outside the recipient's PID namespace, which the command may have created."""
        if signal_number in LIMIT_SIGNALS and _has_reached_inherited_limit(read_process_id(thread_id), signal_number):
            return True
        if code not in _SENDER_CODES:
            return False
        if signal_number in (own_signals := self._own_signals.get(pid := read_process_id(thread_id), set())):
            own_signals.remove(signal_number)
            return False
        return not self._take_parent_death_signal(pid, signal_number) and not sender_id

    def _take_parent_death_signal(self, pid: int, signal_number: int) -> bool:
        requested_signal, parent_id = self._parent_death_signals.get(pid, (0, 0))
        if is_due := requested_signal == signal_number and is_exiting(parent_id):
            self._creators.pop(pid, None)
            self.record_parent_death_signal(pid, signal_number)
        return is_due

    def _record_signal(self, signal_number: int) -> None:
        if not self.signal_number:
            self.signal_number, self.noticed_at = signal_number, time.monotonic()


def _read_tracee_id(thread_id: int) -> int:
    """Return the id of the thread's process, or 0 for a zombie that the tracer has already passed on to its parent."""
    status = linux.read_process_file(thread_id, "status")
    return int(read_field(status, "Tgid")[0]) if int(read_field(status, "TracerPid")[0]) else 0


def _is_signalfd(thread_id: int, fd: int | str) -> bool:
    """Return False for one that can take only _ALLOWED_SIGNALS."""
    with suppress(FileNotFoundError):
        if os.readlink(f"/proc/{thread_id}/fd/{fd}") == "anon_inode:[signalfd]":
            (mask,) = read_field(linux.read_process_file(thread_id, f"fdinfo/{fd}"), "sigmask")
            return bool(int(mask, 16) & ~_ALLOWED_MASK)
    return False


def _read_cpu_s(pid: int) -> float:
    """Read the profiling clock, with which Linux compares RLIMIT_CPU."""
    return time.clock_gettime(~pid << 3)


def _has_reached_own_cpu_limit(pid: int) -> bool:
    """A hard limit that the command has inherited is the host's."""
    limit_s = resource.prlimit(pid, resource.RLIMIT_CPU)[1]
    return limit_s != resource.getrlimit(resource.RLIMIT_CPU)[1] and _read_cpu_s(pid) >= limit_s


def _has_reached_inherited_limit(pid: int, signal_number: int) -> bool:
    """signal_number is one of LIMIT_SIGNALS, which a soft limit causes."""
    if signal_number == signal.SIGXCPU:
        return 0 <= resource.getrlimit(resource.RLIMIT_CPU)[0] <= _read_cpu_s(pid)
    return 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[0] == resource.prlimit(pid, resource.RLIMIT_FSIZE)[0]


def _is_namespace_ending(pid: int) -> bool:
    """The first process of a PID namespace kills the others when it exits, and remains until they are reaped."""
    for other_pid in list_processes() - {pid} if read_pid_namespace(pid).depth else ():
        with suppress(OSError):
            is_first = read_field(linux.read_process_file(other_pid, "status"), "NSpid")[-1] == "1"
            if is_first and is_exiting(other_pid) and read_pid_namespace(other_pid).contains_process(pid):
                return True
    return False


def _is_killed_by_timer(thread_id: int) -> bool:
    """Unlike any other SIGKILL, that of a POSIX timer has an entry in a queue of pending signals."""
    entries = array("B", bytes(SIGINFO.size * _MAX_PEEKED_COUNT))
    for flags in 0, _PEEK_SHARED:
        arguments = array("I", [0, 0, flags, _MAX_PEEKED_COUNT])
        with suppress(OSError):  # The thread is no longer stopped.
            linux.call_ptrace(_PTRACE_PEEKSIGINFO, thread_id, arguments.buffer_info()[0], entries.buffer_info()[0])
        if any(fields[:2] == (signal.SIGKILL, _SI_TIMER) for fields in SIGINFO.iter_unpack(entries)):
            return True
    return False
