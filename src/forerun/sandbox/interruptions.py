"""Undoes the effects of ignored signals on a tracee. Linux discards them for any other process, but wakes a tracee."""

import ctypes
import errno
import os
import signal
import socket
import struct
from contextlib import suppress
from typing import Literal, NamedTuple

from forerun.sandbox import linux, seccomp, transfers
from forerun.sandbox.call_conventions import prepare_call, read_blocked_call, read_call
from forerun.sandbox.linux import ORIG_RAX, RAX, RDI, RSI
from forerun.sandbox.process_tree import ProcessTree
from forerun.sandbox.transfers import Call

_ERESTARTSYS, _ERESTARTNOINTR = 512, 513  # The first restarts a call only for a handler with SA_RESTART.
_ERESTARTNOHAND = 514  # Restarts the call, unless a handler runs first.
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT)
_RAISED_BY_WRITES = (signal.SIGPIPE, signal.SIGXFSZ)  # These mean that the rest cannot be written.
PTRACE_INTERRUPT = 0x4207
# Linux does not keep the remaining time of these calls.
_RELATIVE_WAITS = (128, 208, 220, 232, 281, 441)  # sigtimedwait, io_getevents, semtimedop and those of epoll.
_SOCKET_WAITS = (
    0,
    1,
    19,
    20,
    40,
    *range(42, 48),
    275,
    288,
    299,
    307,
)  # connect, accept, sending and receiving.
_RECEIVING_CALLS = (45, 47, 299)  # recvfrom, recvmsg and recvmmsg. Every other transfer sends.
_TIMEVAL = struct.Struct("ll")


class _Transfer(NamedTuple):
    """The rest of a partial transfer, for which the thread makes calls that its program does not see."""

    registers: list[int]  # At the end of the program's own call. RAX counts the bytes that are transferred so far.
    has_entered: bool = False


class InterruptedCalls:
    """Each method takes a stopped thread. If one returns True, the thread must be resumed with PTRACE_SYSCALL."""

    def __init__(self) -> None:
        self._transfers: dict[int, _Transfer] = {}

    def __contains__(self, pid: int) -> bool:
        return pid in self._transfers

    def handle_signal(self, pid: int, signal_number: int | None) -> bool:
        """Call this before the signal is delivered, or with None after a trap. With True, discard the signal."""
        self.cancel_transfer(pid)
        registers = linux.read_registers(pid)
        call, result = read_call(pid, registers), registers[RAX]
        if result == -_ERESTARTSYS and call.number in seccomp.ANSWERED_CALLS and linux.is_native_call(registers):
            registers[RAX] = -_ERESTARTNOINTR  # It waited for the supervisor. The kernel's own call never blocks.
            linux.write_registers(pid, registers)
            return False
        is_transfer = result > 0 and transfers.is_transfer(pid, call)
        if not (is_transfer or (registers[ORIG_RAX] >= 0 and result == -errno.EINTR)):
            return False
        if signal_number and not is_signal_ignored(pid, signal_number):
            return False
        if is_transfer and not transfers.is_peek(call):
            return signal_number not in _RAISED_BY_WRITES and self._start_transfer(pid, registers)
        registers[RAX] = -_ERESTARTNOHAND
        linux.write_registers(pid, registers)
        return False

    def continue_transfer(self, pid: int) -> bool:
        """Call this at the entry and at the exit of a system call."""
        transfer = self._transfers.pop(pid)
        if not transfer.has_entered:
            self._transfers[pid] = transfer._replace(has_entered=True)
            return True
        result = linux.read_registers(pid)[RAX]
        if result > 0:
            call = read_call(pid, transfer.registers)
            transfer.registers[RAX] = transfers.add_result(pid, call, transfer.registers[RAX], result)
        linux.write_registers(pid, transfer.registers)
        # If a signal has ended the call, its stop follows and decides whether the transfer goes on.
        return (result > 0 or result in (-_ERESTARTSYS, -errno.EINTR)) and self._start_transfer(pid, transfer.registers)

    def cancel_transfer(self, pid: int) -> None:
        """Let the program see the partial transfer, because something else interrupts it."""
        if transfer := self._transfers.pop(pid, None):
            linux.write_registers(pid, transfer.registers)

    def forget_thread(self, pid: int) -> None:
        self._transfers.pop(pid, None)

    def _start_transfer(self, pid: int, registers: list[int]) -> bool:
        original_call = read_call(pid, registers)
        registers[RAX] = transfers.compact_messages(pid, original_call, registers[RAX])
        if (call := transfers.build_continuation(pid, original_call, registers[RAX])) is None:
            linux.write_registers(pid, registers)
            return False
        linux.write_registers(pid, prepare_call(registers, call))
        self._transfers[pid] = _Transfer(registers)
        return True


def may_be_interrupted(pid: int, registers: list[int], duration_s: float) -> bool:
    """Return whether a signal may have ended the call at whose exit pid is stopped."""
    call, result = read_call(pid, registers), registers[RAX]
    if result <= 0 or not transfers.is_transfer(pid, call):
        return result == -errno.EINTR
    # A peek that is short by itself would be restarted without end.
    if transfers.is_peek(call):
        return False
    if transfers.build_continuation(pid, call, result) is None and transfers.find_gap(pid, call, result) is None:
        return False
    option = socket.SO_RCVTIMEO if call.number in _RECEIVING_CALLS else socket.SO_SNDTIMEO
    with suppress(OSError):
        return not (_is_socket_wait(pid, call) and 0 < _read_timeouts(pid, call)[option] <= duration_s)
    return True


def prepare_signal(pid: int, registers: list[int]) -> bool:
    """Call this when pid enters one of seccomp.SIGNALLING_CALLS. With True, resume no other before the call's exit."""
    target, signal_number = (ctypes.c_int(registers[each]).value for each in (RDI, RSI))
    if not 0 < signal_number <= signal.SIGRTMAX or signal_number == signal.SIGCONT:  # That one traps every thread.
        return False
    with suppress(OSError):
        has_same_ids = os.readlink(f"/proc/{pid}/ns/pid") == os.readlink("/proc/thread-self/ns/pid")
        has_one_target = registers[ORIG_RAX] != seccomp.PIDFD_SEND_SIGNAL and target > 0 and has_same_ids
        process_ids = [target] if has_one_target else ProcessTree().list_descendants()
        return sum(_trap_transfers(each, signal_number) for each in process_ids) > 0
    return False


def trap_writers_of_parent(pid: int) -> None:
    """Call this before the exited tracee pid is reaped, which sends SIGCHLD to its parent."""
    with suppress(OSError):
        status = linux.read_process_file(pid, "status")
        if _read_field(status, "Tgid") == str(pid) and (parent := int(_read_field(status, "PPid"))) != os.getpid():
            _trap_transfers(parent, signal.SIGCHLD)


def trap_other_threads(pid: int) -> None:
    for thread_id in set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}:
        with suppress(OSError):
            linux.call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)


def _trap_transfers(process_id: int, signal_number: int) -> int:
    """A signal may wake one thread and be taken by another. A trap makes the first stop nevertheless.

    Returns the number of traps.
    """
    trap_count = 0
    with suppress(OSError):
        thread_ids = os.listdir(f"/proc/{process_id}/task")
        if len(thread_ids) > 1 and is_signal_ignored(process_id, signal_number):
            states = {thread_id: _read_thread_state(thread_id) for thread_id in map(int, thread_ids)}
            # An idle thread may begin a transfer before the signal arrives. But Linux gives the signal to a thread
            # that is not trapped, and would thereby restart a timeout.
            trapped_states = ("active",) if "timed" in states.values() else ("active", "idle")
            for thread_id in (each for each, state in states.items() if state in trapped_states):
                with suppress(OSError):
                    linux.call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
                    trap_count += 1
    return trap_count


def _read_thread_state(thread_id: int) -> Literal["active", "timed", "idle"]:
    """An active thread runs or transfers. A timed one may have a timeout that any interruption restarts."""
    with suppress(OSError):
        if (call := read_blocked_call(thread_id)) is None:
            return "active"
        is_transfer = transfers.is_transfer(thread_id, call)
        if _is_socket_wait(thread_id, call):
            return "timed" if any(_read_timeouts(thread_id, call).values()) else "active" if is_transfer else "idle"
        return "timed" if call.number in (-1, *_RELATIVE_WAITS) else "active" if is_transfer else "idle"
    return "timed"


def _is_socket_wait(thread_id: int, call: Call) -> bool:
    path = f"/proc/{thread_id}/fd/{transfers.get_waited_fd(call)}"
    return call.number in _SOCKET_WAITS and os.readlink(path).startswith("socket:")


def _read_timeouts(thread_id: int, call: Call) -> dict[int, float]:
    """Map SO_RCVTIMEO and SO_SNDTIMEO to seconds, where 0 means no timeout."""
    pid = read_process_id(thread_id)
    with socket.socket(fileno=linux.copy_descriptor(pid, transfers.get_waited_fd(call))) as duplicate:
        options = socket.SO_RCVTIMEO, socket.SO_SNDTIMEO
        values = {
            each: _TIMEVAL.unpack(duplicate.getsockopt(socket.SOL_SOCKET, each, _TIMEVAL.size)) for each in options
        }
    return {option: seconds + microseconds / 1e6 for option, (seconds, microseconds) in values.items()}


def read_process_id(thread_id: int) -> int:
    return int(_read_field(linux.read_process_file(thread_id, "status"), "Tgid"))


def _read_field(status: str, name: str) -> str:
    return status.partition(f"\n{name}:")[2].split()[0]


def _has_signal(status: str, name: str, signal_number: int) -> bool:
    return bool(int(_read_field(status, name), 16) >> (signal_number - 1) & 1)


def is_signal_pending(pid: int, signal_number: int) -> bool:
    """Return whether signal_number is pending for the whole process pid."""
    return _has_signal(linux.read_process_file(pid, "status"), "ShdPnd", signal_number)


def is_signal_ignored(pid: int, signal_number: int) -> bool:
    status = linux.read_process_file(pid, "status")
    is_ignored, is_caught = (_has_signal(status, name, signal_number) for name in ("SigIgn", "SigCgt"))
    return is_ignored or (signal_number in _IGNORED_BY_DEFAULT and not is_caught)
