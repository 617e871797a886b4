"""Answers the calls that report the machine's size, and untraced fallocate. See journal/command-interception.md."""

import ctypes
import errno
import fcntl
import os
import struct
from array import array
from contextlib import suppress
from functools import cache

from forerun.sandbox import linux, seccomp
from forerun.sandbox.disk_space import SPACE_ERRORS, DiskMonitor
from forerun.sandbox.interruptions import read_process_id
from forerun.sandbox.protocol import Launch

RECEIVE, SEND, _SET_FLAGS = 0xC050_2100, 0xC018_2101, 0x4008_2104  # SECCOMP_IOCTL_NOTIF_*.
_SYNCHRONOUS_WAKE_UP = 1
CONTINUE = 1
NOTIFICATION = struct.Struct("QI4xi12x6Q")  # Id, thread id, call number, arguments.
RESPONSE = struct.Struct("QqiI")  # Id, return value, negative errno, flags.
_SYSTEM_INFORMATION = struct.Struct("32x2Q56xI4x")  # struct sysinfo: totalram, freeram, mem_unit.


@cache
def _build_filters() -> dict[bool, bytes]:
    return {has_limit: seccomp.build_filter(has_limit) for has_limit in (False, True)}


def can_intercept() -> bool:
    """Return whether this host lets a process install a filter and write the memory of its child."""
    if not seccomp.IS_SUPPORTED:
        return False
    target, filters = array("B", [0]), _build_filters()
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            os.close(writer)
            linux.install_filter(seccomp.SECCOMP_NUMBER, filters[False])
            os.read(reader, 1)
            os._exit(0)
        finally:
            os._exit(1)
    try:
        linux.write_memory(pid, target.buffer_info()[0], b"x")
        is_writable = True
    except OSError:
        is_writable = False
    os.close(reader)
    os.close(writer)
    return os.waitpid(pid, 0)[1] == 0 and is_writable


def install_refusing_filter() -> None:
    """Without an Interceptor, still refuse keyrings and io_uring if the host has seccomp."""
    if seccomp.IS_SUPPORTED:
        with suppress(OSError):
            linux.install_trace_filter(seccomp.SECCOMP_NUMBER, seccomp.build_filter(False, can_notify=False))


class Interceptor:
    """Filters the calling thread and its later children. An intercepted call of that thread would deadlock."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        program = _build_filters()[launch.memory_mb > 0] if launch.mounts else seccomp.build_fallocate_filter()
        self.fd = linux.install_filter(seccomp.SECCOMP_NUMBER, program)
        with suppress(OSError):  # Since Linux 6.6.
            fcntl.ioctl(self.fd, _SET_FLAGS, _SYNCHRONOUS_WAKE_UP)

    def handle_call(self, disk: DiskMonitor) -> None:
        with suppress(FileNotFoundError, ProcessLookupError, InterruptedError):  # A signal has ended the call.
            notification = fcntl.ioctl(self.fd, RECEIVE, bytes(NOTIFICATION.size))
            call_id, pid, number, *arguments = NOTIFICATION.unpack(notification)
            try:
                if number == seccomp.CALL_NUMBERS["fallocate"]:
                    result = self._allocate_space(number, pid, arguments, disk)
                else:
                    result = self._report_resources(number, pid, arguments)
            except OSError:
                result = None
            fields = (0, 0, CONTINUE) if result is None else (result, min(result, 0), 0)
            send_response(self.fd, RESPONSE.pack(call_id, *fields))

    def _allocate_space(self, number: int, pid: int, arguments: list[int], disk: DiskMonitor) -> int | None:
        """Make the fallocate of the thread pid, and return its result. A refusal need not show in the free space.

        Returns None for another filesystem of the host, whose server may be a process that waits for this one.
        """
        disk.check_space()
        fd = linux.copy_descriptor(read_process_id(pid), ctypes.c_int(arguments[0]).value)
        path = f"/proc/thread-self/fd/{fd}"
        try:
            if not (self._launch.mounts or disk.is_watched(path)):
                return None
            while True:
                with suppress(InterruptedError):
                    return linux.call_kernel(number, fd, *arguments[1:4], seccomp.OWN_CALL_TAG)
        except OSError as error:
            if error.errno in SPACE_ERRORS:
                disk.record_refusal(path, arguments[3])
            return -(error.errno or errno.EIO)
        finally:
            os.close(fd)

    def _report_resources(self, number: int, pid: int, arguments: list[int]) -> int:
        if number == seccomp.CALL_NUMBERS["sysinfo"]:
            memory_bytes = self._launch.memory_mb << 20
            linux.write_memory(pid, arguments[0], _SYSTEM_INFORMATION.pack(memory_bytes, memory_bytes, 1))
            return 0
        size = (self._launch.cpus + 63) // 64 * 8
        if arguments[1] & 0xFFFF_FFFF < size:
            return -errno.EINVAL
        linux.write_memory(pid, arguments[2], ((1 << self._launch.cpus) - 1).to_bytes(size, "little"))
        return size


def send_response(fd: int, response: bytes) -> None:
    while True:
        with suppress(InterruptedError):
            fcntl.ioctl(fd, SEND, response)
            return
