"""Keeps the filtered calls of an unconfined thread working, and observed, after its tracer has detached.

Without a tracer, SECCOMP_RET_TRACE fails a call, and no filter can be removed. So the thread first gets a second one
for the same calls, whose SECCOMP_RET_USER_NOTIF has precedence. See journal/bugs/unconfined-tracer-slows-every-call.md.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import select
import struct
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from functools import partial

from forerun.sandbox import interception, linux, seccomp
from forerun.sandbox.call_conventions import build_registers
from forerun.sandbox.injection import inject_calls
from forerun.sandbox.interruptions import read_process_id

_CLOSE, _MMAP, _MUNMAP, _PRCTL = 3, 9, 11, 157
_PR_SET_SECCOMP = 22
_FILTER_HEADER = struct.Struct("HP")
_INSTRUCTION = struct.Struct("H2xI")  # The operation and the operand.
_ARCHITECTURE = struct.Struct("20xI")  # In a notification.
_FILTERING_CALLS = {(seccomp.SECCOMP_NUMBER, 1), (_PRCTL, _PR_SET_SECCOMP)}  # With their first arguments.


def can_filter_calls() -> bool:
    """Linux allows a filter only with CAP_SYS_ADMIN, or with no_new_privs, which is not set here because of sudo."""
    with suppress(OSError):
        os.close(linux.copy_descriptor(os.getpid(), 0))
        return interception.can_intercept()
    return False


class DetachedCalls:
    """calls are the numbers that the first filter stops. record_call takes a thread and its registers."""

    def __init__(self, calls: Iterable[int], record_call: Callable[[int, list[int]], None]) -> None:
        self.poller = select.epoll()
        self._calls = [*calls, *(number for number, _ in _FILTERING_CALLS)]
        self._record_call = record_call

    def add_thread(self, pid: int) -> None:
        """Call this in a PTRACE_EVENT_STOP of pid. Its later descendants inherit the filter. Raises OSError."""
        program = seccomp.build_unconfined_filter(self._calls, seccomp.NOTIFY)
        size, flags = _FILTER_HEADER.size + len(program), mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        with inject_calls(pid) as run_call, ExitStack() as cleanup:
            address = run_call(_MMAP, 0, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1)
            cleanup.callback(run_call, _MUNMAP, address, size)
            header = _FILTER_HEADER.pack(len(program) // _INSTRUCTION.size, address + _FILTER_HEADER.size)
            linux.write_memory(pid, address, header + program)
            install = partial(linux.install_listener, lambda *head: run_call(seccomp.SECCOMP_NUMBER, *head, address))
            try:
                fd = install()
            except PermissionError:  # It has dropped its privileges.
                run_call(_PRCTL, linux.PR_SET_NO_NEW_PRIVS, 1)
                fd = install()
            cleanup.callback(run_call, _CLOSE, fd)
            self.poller.register(linux.copy_descriptor(read_process_id(pid), fd), select.EPOLLIN)

    def handle_calls(self) -> None:
        """Call this when poller is readable."""
        for fd, events in self.poller.poll(0):
            if events & select.EPOLLIN:
                with suppress(FileNotFoundError, InterruptedError):  # A signal has ended the call.
                    self._handle_call(fd)
            elif events & select.EPOLLHUP:
                self.poller.unregister(fd)
                os.close(fd)

    def _handle_call(self, fd: int) -> None:
        notification = fcntl.ioctl(fd, interception.RECEIVE, bytes(interception.NOTIFICATION.size))
        call_id, pid, number, *arguments = interception.NOTIFICATION.unpack(notification)
        response = interception.RESPONSE.pack(call_id, 0, 0, interception.CONTINUE)
        is_native = _ARCHITECTURE.unpack_from(notification)[0] == seccomp.AUDIT_ARCHITECTURES["x86_64"]
        with suppress(OSError):
            if is_native and (number, arguments[0]) in _FILTERING_CALLS and _has_trace_action(pid, arguments[2]):
                response = interception.RESPONSE.pack(call_id, 0, -errno.EINVAL, 0)
            else:
                arguments = [ctypes.c_long(each).value for each in arguments]
                self._record_call(pid, build_registers(number, arguments, is_native))
        interception.send_response(fd, response)


def _has_trace_action(pid: int, header_address: int) -> bool:
    """Such a filter would silently miss the notified calls. Its refusal makes a tracer use PTRACE_SYSCALL instead."""
    count, address = _FILTER_HEADER.unpack(linux.read_memory(pid, header_address, _FILTER_HEADER.size))
    instructions = _INSTRUCTION.iter_unpack(linux.read_memory(pid, address, count * _INSTRUCTION.size))
    return any((operation, operand & ~0xFFFF) == (seccomp.RETURN, seccomp.TRACE) for operation, operand in instructions)
