"""Records with ptrace which of the host's files a command uses. See journal/bugs/tools-job-mixes-two-versions.md."""

import errno
import os
import signal
import struct
from collections.abc import Callable
from contextlib import suppress

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.protocol import USE_ABSENT, USE_LISTED, USE_PRESENT

MAX_TRACED_PATH_COUNT = 20_000

_POKE_USER, _CONTINUE, _SYSCALL, _SEIZE, _LISTEN = 6, 7, 24, 0x4206, 0x4208
_OPTIONS = 0x9F  # PTRACE_O_TRACE: SYSGOOD, FORK, VFORK, CLONE, EXEC and SECCOMP.
_EVENT_EXEC, _EVENT_SECCOMP, _EVENT_STOP = 4, 7, 128
_SYSCALL_STOP = signal.SIGTRAP | 0x80
_REGISTERS = struct.Struct("80xq16x2Qq8xQ72x")  # Of x86-64: rax, rsi, rdi, orig_rax and cs.
_RESULT_OFFSET = 80
_NATIVE_CODE_SEGMENT = 0x33
_ERESTARTNOHAND = 514
_AT_FDCWD = -100 & 0xFFFF_FFFF
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT)


class Tracer:
    """One thread must make all calls, and pass each stop of its tracees to resume_tracee."""

    def __init__(self, roots: tuple[str, ...]) -> None:
        self._prefixes = tuple(f"{root}/" for root in roots)
        self._uses: dict[str, int] = {}
        self._is_complete = False

    def get_used_paths(self) -> dict[str, int] | None:
        return self._uses if self._is_complete else None

    def start_process(self, execute: Callable[[], object]) -> int | None:
        """Call execute in a traced child. Returns its id, or None if the host does not allow tracing."""
        if not seccomp.CAN_TRACE:
            return None
        (ready_reader, ready_writer), (start_reader, start_writer) = os.pipe(), os.pipe()
        if (pid := os.fork()) == 0:
            try:
                linux.set_process_option(linux.PR_SET_DUMPABLE, 1)
                linux.install_trace_filter(seccomp.SECCOMP_NUMBER, seccomp.TRACE_FILTER)
                os.write(ready_writer, b"x")
                os.read(start_reader, 1)
                execute()
            finally:
                os._exit(126)
        os.close(ready_writer)
        with suppress(OSError):
            if os.read(ready_reader, 1):
                linux.call_ptrace(_SEIZE, pid, 0, _OPTIONS)
                os.write(start_writer, b"x")
                self._is_complete = True
        for fd in (ready_reader, start_reader, start_writer):
            os.close(fd)
        if self._is_complete:
            return pid
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        return None

    def resume_tracee(self, pid: int, wait_status: int) -> None:
        event, signal_number = wait_status >> 16, os.WSTOPSIG(wait_status)
        request, delivered_signal = _CONTINUE, 0
        try:
            if event == _EVENT_SECCOMP:
                request = _SYSCALL if self._is_complete and self._record_call(pid) else _CONTINUE
            elif event == _EVENT_EXEC:
                self._record_program(pid)
            elif event == _EVENT_STOP and signal_number != signal.SIGTRAP:
                request = _LISTEN
            elif signal_number == _SYSCALL_STOP:
                if (fd := _read_registers(pid)[0]) >= 0:
                    self._record_path(os.readlink(f"/proc/{pid}/fd/{fd}"))
            elif not event:
                delivered_signal = signal_number
                _restart_interrupted_call(pid, signal_number)
        except OSError as error:  # With these numbers, the tracee was killed or its own call fails too.
            self._is_complete &= error.errno in (errno.ESRCH, errno.ENOENT, errno.EFAULT)
        with suppress(ProcessLookupError):
            linux.call_ptrace(request, pid, 0, delivered_signal)

    def _record_call(self, pid: int) -> bool:
        """Return whether the call opens a path outside the roots, which may be a link into them."""
        _, second, first, number, code_segment = _read_registers(pid)
        if code_segment != _NATIVE_CODE_SEGMENT or number not in seccomp.TRACED_CALLS:
            self._is_complete = False
            return False
        fd = first & 0xFFFF_FFFF
        if number in seccomp.LISTING_CALLS:
            self._record_path(os.readlink(f"/proc/{pid}/fd/{fd}"), is_listed=True)
            return False
        fd, address = (fd, second) if number in seccomp.RELATIVE_PATH_CALLS else (_AT_FDCWD, first)
        if not (path := linux.read_path(pid, address)):
            return False
        if path[0] != "/":
            directory = os.readlink(f"/proc/{pid}/cwd" if fd == _AT_FDCWD else f"/proc/{pid}/fd/{fd}")
            path = f"{directory}/{path}"
        path = "/" + "/".join(name for name in path.split("/") if name not in ("", "."))
        self._record_path(path)
        return number in seccomp.OPENING_CALLS and not path.startswith(self._prefixes)

    def _record_program(self, pid: int) -> None:
        """The kernel opens interpreters without a system call. The name in a `#!` line becomes the first argument."""
        self._record_path(_read_process_file(pid, "cmdline").partition("\0")[0])
        for line in _read_process_file(pid, "maps").split("\n"):
            self._record_path("/" + line.partition(" /")[2])

    def _record_path(self, path: str, is_listed: bool = False) -> None:
        if self._is_complete and path.startswith(self._prefixes) and (is_listed or path not in self._uses):
            self._uses[path] = USE_LISTED if is_listed else USE_PRESENT if os.path.exists(path) else USE_ABSENT
            self._is_complete = len(self._uses) <= MAX_TRACED_PATH_COUNT


def _read_registers(pid: int) -> tuple[int, ...]:
    return _REGISTERS.unpack(linux.read_registers(pid, _REGISTERS.size))


def _read_process_file(pid: int, name: str) -> str:
    with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return os.fsdecode(file.readall())


def _restart_interrupted_call(pid: int, signal_number: int) -> None:
    """Only a tracee is woken by a signal that it ignores, which would fail a call such as epoll_wait with EINTR."""
    result, _, _, number, _ = _read_registers(pid)
    if number >= 0 and result == -errno.EINTR:
        ignored_mask = int(_read_process_file(pid, "status").partition("\nSigIgn:")[2].split()[0], 16)
        if signal_number in _IGNORED_BY_DEFAULT or ignored_mask >> (signal_number - 1) & 1:
            linux.call_ptrace(_POKE_USER, pid, _RESULT_OFFSET, -_ERESTARTNOHAND)  # Still EINTR if a handler runs.
