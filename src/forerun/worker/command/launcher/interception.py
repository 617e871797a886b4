"""Handles the system calls by which a sandbox would differ from a plain directory on a machine of the task's size.

Confinement does not depend on this module: an intercepted call meets the same read-only mounts as any other.
See journal/command-interception.md.
"""

import _thread
import errno
import fcntl
import os
import select
import struct
from contextlib import suppress

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.protocol import UNKNOWN_FILE, FileIdentity, InterceptionLevel, Launch

_RECEIVE, _SEND, _SET_FLAGS = 0xC050_2100, 0xC018_2101, 0x4008_2104  # SECCOMP_IOCTL_NOTIF_*.
_SYNCHRONOUS_WAKE_UP = 1
_CONTINUE = 1
_NOTIFICATION = struct.Struct("QI4xiI8x6Q")  # Id, thread id, call number, architecture, arguments.
_RESPONSE = struct.Struct("QqiI")  # Id, return value, negative errno, flags.
_SYSTEM_INFORMATION = struct.Struct("32x2Q56xI4x")  # struct sysinfo: totalram, freeram, mem_unit.
_MAX_PATH_BYTES = 4096
_DEVICE_PATHS = (b"/dev/null", b"/dev/tty")  # Nearly every script opens them for writing.
_PROBE_TIMEOUT_S = 10
_AT_FDCWD = 0xFFFF_FF9C  # As an unsigned argument.

_FILTERS: dict[tuple[int, bool], bytes] = {
    (interception_level, has_memory_limit): seccomp.build_filter(interception_level, has_memory_limit)
    for interception_level in InterceptionLevel
    for has_memory_limit in (False, True)
    if seccomp.IS_SUPPORTED
}


def can_intercept() -> bool:
    """Return whether this host lets a process install a filter and read the memory of its child."""
    if not seccomp.IS_SUPPORTED:
        return False
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            os.close(writer)
            linux.install_filter(seccomp.SECCOMP_NUMBER, _FILTERS[InterceptionLevel.NONE, False])
            os.read(reader, 1)
            os._exit(0)
        finally:
            os._exit(1)
    try:
        is_readable = bool(linux.read_memory(pid, id(None), 1))
    except OSError:
        is_readable = False
    os.close(reader)
    os.close(writer)
    return os.waitpid(pid, 0)[1] == 0 and is_readable


class Interceptor:
    """Filters this process and its later children. An intercepted call of the calling thread would deadlock."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._last_call_id: int | None = None  # Of the last call that got its answer.
        # A signal can end a call before it is received, and the program may take that EINTR for the call's result.
        self.has_lost_call = False
        self.fd = linux.install_filter(
            seccomp.SECCOMP_NUMBER, _FILTERS[launch.interception_level, launch.memory_mb > 0]
        )
        with suppress(OSError):  # Since Linux 6.6.
            fcntl.ioctl(self.fd, _SET_FLAGS, _SYNCHRONOUS_WAKE_UP)
        self._probe_lock = _thread.allocate_lock()
        self._probe_lock.acquire()
        _thread.start_new_thread(self._make_probe_calls, ())
        self.detect_lost_calls()

    def detect_lost_calls(self) -> None:
        """Update has_lost_call while no child exists. Ids are consecutive, so a call of another thread shows a gap."""
        previous_id = self._last_call_id
        self._probe_lock.release()
        if select.select([self.fd], [], [], _PROBE_TIMEOUT_S)[0]:
            self.handle_call()
        self.has_lost_call |= self._last_call_id == previous_id

    def handle_call(self) -> FileIdentity | None:
        """Answer the pending call. If it would change a mounted input, leave it blocked and return that input."""
        with suppress(FileNotFoundError, ProcessLookupError, InterruptedError):  # A signal has ended the call.
            notification = fcntl.ioctl(self.fd, _RECEIVE, bytes(_NOTIFICATION.size))
            call_id, pid, number, architecture, *arguments = _NOTIFICATION.unpack(notification)
            if not seccomp.is_native(architecture):
                return UNKNOWN_FILE
            call = seccomp.CALLS_BY_NUMBER[number]
            result = None
            try:
                if not call.paths:
                    result = self._report_resources(call.name, pid, arguments)
                elif status := self._find_mounted_input(call, pid, arguments):
                    if call.paths[0][0] != "test" or call.condition is None:
                        return status.st_dev, status.st_ino
                    result = -errno.EACCES if arguments[call.condition[0]] & os.X_OK & ~(status.st_mode >> 6) else 0
            except OSError as error:
                if call.paths and error.errno == errno.EPERM:  # The process has made its memory unreadable.
                    return UNKNOWN_FILE
            fields = (0, 0, _CONTINUE) if result is None else (result, min(result, 0), 0)
            fcntl.ioctl(self.fd, _SEND, _RESPONSE.pack(call_id, *fields))
            self.has_lost_call |= self._last_call_id not in (None, call_id - 1)
            self._last_call_id = call_id
        return None

    def _make_probe_calls(self) -> None:
        while self._probe_lock.acquire():
            linux.query_affinity()

    def _report_resources(self, name: str, pid: int, arguments: list[int]) -> int:
        if name == "sysinfo":
            memory_bytes = self._launch.memory_mb << 20
            linux.write_memory(pid, arguments[0], _SYSTEM_INFORMATION.pack(memory_bytes, memory_bytes, 1))
            return 0
        size = (self._launch.cpus + 63) // 64 * 8
        if arguments[1] & 0xFFFF_FFFF < size:
            return -errno.EINVAL
        linux.write_memory(pid, arguments[2], ((1 << self._launch.cpus) - 1).to_bytes(size, "little"))
        return size

    def _find_mounted_input(self, call: seccomp.SystemCall, pid: int, arguments: list[int]) -> os.stat_result | None:
        if call.name == "openat2":
            flags = int.from_bytes(linux.read_memory(pid, arguments[2], 8), "little")
            if not flags & seccomp.WRITE_FLAGS:
                return None
        for effect, descriptor_index, text_index in call.paths:
            descriptor = _AT_FDCWD if descriptor_index is None else arguments[descriptor_index] & 0xFFFF_FFFF
            path = _read_path(pid, descriptor, 0 if text_index is None else arguments[text_index])
            if path in _DEVICE_PATHS:
                continue
            if effect == "remove" or not os.access(path, os.F_OK):
                if effect in ("change", "test") or self._launch.interception_level < InterceptionLevel.DIRECTORIES:
                    continue
                path = path.rstrip(b"/").rpartition(b"/")[0]
            elif effect == "create":
                continue
            if status := self._inspect_path(path):
                return status
        return None

    def _inspect_path(self, path: bytes) -> os.stat_result | None:
        """Return the status of path if it leads to a read-only mount in the working directory."""
        with suppress(OSError):
            if os.statvfs(path).f_flag & os.ST_RDONLY:
                fd = os.open(path, os.O_PATH)
                try:
                    if os.readlink(f"/proc/self/fd/{fd}").startswith(f"{self._launch.working_directory}/"):
                        return os.fstat(fd)
                finally:
                    os.close(fd)
        return None


def _read_path(pid: int, descriptor: int, address: int) -> bytes:
    """Return a path that means to this process what the arguments mean to pid."""
    path = linux.read_memory(pid, address, _MAX_PATH_BYTES).partition(b"\0")[0] if address else b""
    if not path.startswith(b"/"):
        directory = b"/proc/%d/cwd" % pid if descriptor == _AT_FDCWD else b"/proc/%d/fd/%d" % (pid, descriptor)
        return directory + b"/" + path if path else directory
    for prefix, replacement in ((b"/proc/self/", b""), (b"/dev/fd/", b"fd/"), (b"/dev/stdin", b"fd/0")):
        if path.startswith(prefix):
            return b"/proc/%d/%s%s" % (pid, replacement, path.removeprefix(prefix))
    return path
