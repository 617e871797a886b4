"""Makes a stopped 64-bit tracee execute system calls that its program does not see."""

import errno
import os
import signal
import time
from array import array
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from forerun.sandbox import linux
from forerun.sandbox.call_conventions import prepare_call
from forerun.sandbox.linux import ORIG_RAX, RAX, RIP
from forerun.sandbox.transfers import Call

_SYSCALL, _GET_SIGNAL_MASK, _SET_SIGNAL_MASK = 24, 0x420A, 0x420B
_WAIT_ALL = 0x4000_0000
_SYSCALL_INSTRUCTION = b"\x0f\x05"
_POLL_INTERVAL_S = 0.0001


@contextmanager
def inject_calls(pid: int) -> Iterator[Callable[..., int]]:
    """pid is in a PTRACE_EVENT_STOP. Yields a function that takes a call's number and arguments. Raises OSError."""
    if not linux.is_native_call(saved_registers := linux.read_registers(pid)):
        raise OSError(errno.ENOEXEC, f"thread {pid} runs a 32-bit program")
    template = saved_registers.copy()
    template[RIP] = _find_instruction(pid) + len(_SYSCALL_INSTRUCTION)

    def run_call(number: int, *arguments: int) -> int:
        linux.write_registers(pid, prepare_call(template, Call(number, [*arguments, *[0] * 6][:6])))
        while _run_to_stop(pid)[ORIG_RAX] != number:
            pass
        registers = _run_to_stop(pid)
        if registers[RAX] < 0:
            raise OSError(-registers[RAX], f"system call {number} failed in thread {pid}")
        return registers[RAX]

    saved_mask, full_mask = array("q", [0]), array("q", [-1])
    linux.call_ptrace(_GET_SIGNAL_MASK, pid, saved_mask.itemsize, saved_mask.buffer_info()[0])
    linux.call_ptrace(_SET_SIGNAL_MASK, pid, full_mask.itemsize, full_mask.buffer_info()[0])
    try:
        yield run_call
    finally:
        linux.write_registers(pid, saved_registers)
        linux.call_ptrace(_SET_SIGNAL_MASK, pid, saved_mask.itemsize, saved_mask.buffer_info()[0])


def _find_instruction(pid: int) -> int:
    """Return the address of a syscall instruction in the vDSO of pid."""
    for line in linux.read_process_file(pid, "maps").splitlines():
        if line.endswith(" [vdso]"):
            start, end = (int(each, 16) for each in line.split()[0].split("-"))
            if (offset := linux.read_memory(pid, start, end - start).find(_SYSCALL_INSTRUCTION)) >= 0:
                return start + offset
    raise OSError(errno.ENOEXEC, f"thread {pid} has no vDSO")


def _run_to_stop(pid: int) -> list[int]:
    """Return the registers at the next stop of pid. If it is killed instead, the supervisor still gets its exit."""
    delivered_signal = 0
    while True:
        linux.call_ptrace(_SYSCALL, pid, 0, delivered_signal)
        while (event := os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOHANG | _WAIT_ALL)) is None:
            if "\nState:\tZ" in linux.read_process_file(pid, "status"):
                raise ProcessLookupError(errno.ESRCH, f"thread {pid} has exited")
            time.sleep(_POLL_INTERVAL_S)
        if (delivered_signal := event.si_status) != signal.SIGSTOP:  # No mask blocks that one.
            return linux.read_registers(pid)
