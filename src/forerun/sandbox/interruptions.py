"""Undoes the effects of ignored signals on a tracee. Linux discards them for any other process, but wakes a tracee."""

import errno
import os
import signal
import socket
import struct
from contextlib import suppress
from typing import Literal, NamedTuple

from forerun.sandbox import linux, transfers
from forerun.sandbox.call_conventions import prepare_call, read_blocked_call, read_call
from forerun.sandbox.linux import ORIG_RAX, PTRACE_INTERRUPT, RAX
from forerun.sandbox.process_tree import is_signal_ignored, read_field, read_process_id
from forerun.sandbox.signal_recipients import SentSignal
from forerun.sandbox.transfers import Call

_ERESTARTSYS = 512  # Restarts a call only for a handler with SA_RESTART.
_ERESTARTNOHAND = 514  # Restarts the call, unless a handler runs first.
_RAISED_BY_WRITES = (signal.SIGPIPE, signal.SIGXFSZ)  # These mean that the rest cannot be written.
_TRAPPING_SIGNALS = (signal.SIGCONT, signal.SIGKILL)  # These stop every thread by themselves.
# Linux does not keep the remaining time of these calls.
_RELATIVE_WAITS = (128, 208, 220, 232, 281, 441)  # sigtimedwait, io_getevents, semtimedop and those of epoll.
_SOCKET_WAITS = (0, 1, 19, 20, 40, *range(42, 48), 275, 288, 299, 307)  # connect, accept, sending and receiving.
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

    def handle_signal(self, pid: int, signal_number: int) -> bool:
        """Call this before the signal is delivered, or with 0 if there is none. With True, discard the signal."""
        self.cancel_transfer(pid)
        registers = linux.read_registers(pid)
        call, result = read_call(pid, registers), registers[RAX]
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


def trap_recipients(sent: SentSignal) -> None:
    """Call this at the entry of the sender's call, and resume no other thread before its exit."""
    for process_id in sent.list_recipients() if sent.signal_number not in _TRAPPING_SIGNALS else ():
        _trap_transfers(process_id, sent.signal_number)


def trap_writers_of_parent(pid: int) -> None:
    """Call this before the exited tracee pid is reaped, which sends SIGCHLD to its parent."""
    with suppress(OSError):
        status = linux.read_process_file(pid, "status")
        process_id, parent = (int(read_field(status, name)[0]) for name in ("Tgid", "PPid"))
        if process_id == pid and parent != os.getpid():
            _trap_transfers(parent, signal.SIGCHLD)


def trap_other_threads(pid: int) -> None:
    for thread_id in set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}:
        with suppress(OSError):
            linux.call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)


def _trap_transfers(process_id: int, signal_number: int) -> None:
    """A signal may wake one thread and be taken by another. A trap makes the first stop nevertheless."""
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
