"""Finds the processes to which a tracee's system call sends a signal."""

import ctypes
import os
from contextlib import suppress
from typing import NamedTuple

from forerun.sandbox import linux, seccomp
from forerun.sandbox.process_tree import list_processes, read_field, read_process_id
from forerun.sandbox.transfers import Call

# By system call, the index of the argument with the signal.
SIGNAL_INDICES = {
    **dict.fromkeys((seccomp.KILL, seccomp.SIGQUEUEINFO, seccomp.PIDFD_SEND_SIGNAL, seccomp.TKILL), 1),
    **dict.fromkeys((seccomp.TGKILL, seccomp.TGSIGQUEUEINFO), 2),
}
_ALL_PROCESSES = -1
_PIDFD_SIGNAL_PROCESS_GROUP = 4


class PidNamespace(NamedTuple):
    depth: int = 0  # Below that of the supervisor.
    name: str = ""

    def contains_process(self, pid: int) -> bool:
        """A deeper namespace counts as a part of this one."""
        other = read_pid_namespace(pid)
        return other == self or other.depth > self.depth


class SentSignal(NamedTuple):
    signal_number: int
    target: int  # As the first argument of kill, but never 0.
    namespace: PidNamespace  # In which target is valid.
    sender_id: int

    def list_recipients(self) -> set[int]:
        """Return process ids, which include those of zombies."""
        if self.target > 0 and not self.namespace.depth:
            with suppress(OSError):
                return {read_process_id(self.target)}
            return set()
        return set(filter(self._is_recipient, list_processes()))

    def _is_recipient(self, pid: int) -> bool:
        with suppress(OSError):
            if not self.namespace.contains_process(pid):
                return False
            if self.target == _ALL_PROCESSES:
                return pid != self.sender_id
            ids = read_field(linux.read_process_file(pid, "status"), "NSpid" if self.target > 0 else "NSpgid")
            return int(ids[self.namespace.depth]) == abs(self.target)
        return False


def read_sent_signal(thread_id: int, call: Call) -> SentSignal:
    """call is one of SIGNAL_INDICES, at whose entry thread_id is stopped. Raises OSError."""
    target, signal_number = (ctypes.c_int(call.arguments[index]).value for index in (0, SIGNAL_INDICES[call.number]))
    namespace, sender_id = read_pid_namespace(thread_id), read_process_id(thread_id)
    if call.number == seccomp.PIDFD_SEND_SIGNAL:
        match read_field(linux.read_process_file(thread_id, f"fdinfo/{target}"), "Pid"):
            case [pid] if int(pid) > 0:
                sign = -1 if call.arguments[3] & _PIDFD_SIGNAL_PROCESS_GROUP else 1
                target, namespace = sign * int(pid), PidNamespace()
            case []:  # The descriptor is a directory of /proc.
                target = int(os.readlink(f"/proc/{thread_id}/fd/{target}").rpartition("/")[2])
            case _:  # Its process has been reaped.
                signal_number = 0
    elif call.number == seccomp.TKILL and namespace.depth:  # Only the ids of processes are translated.
        target, namespace = sender_id, PidNamespace()
    elif target == 0:
        target, namespace = -os.getpgid(sender_id), PidNamespace()
    return SentSignal(signal_number, target, namespace, sender_id)


def read_pid_namespace(pid: int) -> PidNamespace:
    depth = len(read_field(linux.read_process_file(pid, "status"), "NSpid")) - 1
    with suppress(PermissionError):  # The process runs a program that the worker may not read.
        return PidNamespace(depth, os.readlink(f"/proc/{pid}/ns/pid") if depth else "")
    return PidNamespace(depth)
