"""Starts a traced and filtered program without a fork, which would cost as much as bash. See journal/command-cost.md.

The child shares the supervisor's memory until its execve, so it must run no Python. It pauses in the C library, and its
tracer makes its system calls.
"""

import ctypes
import errno
import os
import signal
import struct
from array import array

from forerun.sandbox import linux, seccomp
from forerun.sandbox.linux import ORIG_RAX, RAX, RCX, RDI, RDX, RIP, RSI, RSP

_CLONE_VM = 0x100
_SYS_PAUSE = 34
_PTRACE_SETSIGMASK = 0x420B
_EXEC_STOP = signal.SIGTRAP | linux.PTRACE_EVENT_EXEC << 8
_REMEDY = (
    "set the sysctl kernel.yama.ptrace_scope to 0 or 1, run the worker under no debugger, and let its container or "
    "systemd unit use ptrace, process_vm_readv and seccomp"
)

_STACK = array("Q", bytes(4096))  # Only one child at a time has not executed its program.
_STACK_POINTER = linux.get_address(_STACK) + 2048
_EMPTY_SIGNAL_SET = array("Q", [0])


class CannotSuperviseError(OSError):
    """The host does not let the supervisor filter and trace its child."""


def spawn_tracee(arguments: list[str], environment: dict[str, str], program: bytes, ptrace_options: int) -> int:
    """Return the id of a child that is stopped before the first instruction of arguments[0], under the filter program.

    It leads a process group, and inherits the calling thread's descriptors. No command may be running. After an
    OSError or a ValueError, the caller kills the child.
    """
    if any(not name or "=" in name[1:] for name in environment):
        raise ValueError("illegal environment variable name")
    argument_vector = _build_vector(arguments)
    environment_vector = _build_vector([f"{name}={value}" for name, value in environment.items()])
    pid = linux.clone_process(linux.SYSCALL_FUNCTION, _STACK_POINTER, _CLONE_VM | signal.SIGCHLD, _SYS_PAUSE)
    linux.set_process_option(linux.PR_SET_DUMPABLE, 1)  # This is a property of the shared memory.
    try:
        linux.call_ptrace(linux.PTRACE_SEIZE, pid, 0, ptrace_options)
        linux.read_memory(pid, _STACK_POINTER, 1)
    except OSError as error:
        if error.errno == errno.ESRCH:
            raise OSError("its process was killed") from error
        raise CannotSuperviseError(f"cannot trace a child process ({error.strerror}); {_REMEDY}") from error
    finally:
        linux.set_process_option(linux.PR_SET_DUMPABLE, 0)
    os.setpgid(pid, 0)
    linux.call_ptrace(linux.PTRACE_INTERRUPT, pid, 0, 0)
    _wait_for_stop(pid)
    linux.call_ptrace(_PTRACE_SETSIGMASK, pid, _EMPTY_SIGNAL_SET.itemsize, linux.get_address(_EMPTY_SIGNAL_SET))
    instructions = array("B", program)
    header = array("B", struct.pack("HP", len(program) // 8, linux.get_address(instructions)))
    if error_number := _make_call(pid, *linux.INSTALL_FILTER_CALL, linux.get_address(header)):
        raise CannotSuperviseError(f"cannot install a seccomp filter: {os.strerror(error_number)}; {_REMEDY}")
    path_address = ctypes.c_void_p.from_buffer(argument_vector).value or 0
    addresses = path_address, ctypes.addressof(argument_vector), ctypes.addressof(environment_vector)
    if error_number := _make_call(pid, seccomp.EXECVE, *addresses):
        raise OSError(error_number, os.strerror(error_number), arguments[0])
    return pid


def _build_vector(texts: list[str]) -> "ctypes.Array[ctypes.c_char_p]":
    if "\0" in "".join(texts):
        raise ValueError("embedded null byte")
    return (ctypes.c_char_p * (len(texts) + 1))(*map(os.fsencode, texts))


def _make_call(pid: int, number: int, first: int, second: int, third: int) -> int:
    """Have the stopped child call syscall(3), and return its error number. It stays stopped before the return.

    Signals are discarded, because they are older than the command.
    """
    registers = linux.read_registers(pid)
    registers[RIP], registers[RSP], registers[ORIG_RAX] = linux.SYSCALL_FUNCTION, _STACK_POINTER, -1
    registers[RDI], registers[RSI], registers[RDX], registers[RCX] = number, first, second, third
    linux.write_registers(pid, registers)
    call_stop_count = 0
    while call_stop_count < 2:  # At the entry and at the exit.
        linux.call_ptrace(linux.PTRACE_SYSCALL, pid, 0, 0)
        if (stop := _wait_for_stop(pid)) == _EXEC_STOP:
            return 0
        call_stop_count += stop == linux.SYSCALL_STOP
    return -linux.read_registers(pid)[RAX]


def _wait_for_stop(pid: int) -> int:
    if not os.WIFSTOPPED(wait_status := os.waitpid(pid, 0)[1]):
        raise OSError("its process was killed")
    return wait_status >> 8
