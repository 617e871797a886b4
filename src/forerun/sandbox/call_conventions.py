"""Converts between a thread's registers and its system call, which has its number on x86-64 in 32-bit programs too."""

import ctypes
import struct
from operator import itemgetter

from forerun.sandbox import linux, seccomp
from forerun.sandbox.linux import ORIG_RAX, R8, R10, RAX, RCX, RDI, RDX, RIP, RSI
from forerun.sandbox.transfers import Call

_RBP, _RBX, _R9 = 4, 5, 8
_NATIVE_REGISTERS = (RDI, RSI, RDX, R10, R8, _R9)
_get_native_arguments = itemgetter(*_NATIVE_REGISTERS)
_I386_REGISTERS = (_RBX, RCX, RDX, RSI, RDI, _RBP)
# By the number on x86-64, that on i386.
_I386_NUMBERS = {0: 3, 1: 4, 17: 180, 19: 145, 20: 146, 40: 187, 44: 369, 45: 371, 46: 370, 47: 372, 275: 313}
_I386_NUMBERS |= {18: 181, 295: 333, 296: 334, 299: 337, 307: 345, 318: 355, 326: 377, 327: 378, 328: 379}
# The reverse, with sendfile64, recvmmsg_time64 and the calls that the filter stops.
_NATIVE_NUMBERS = {i386: native for native, i386 in _I386_NUMBERS.items()} | {239: 40, 417: 299}
_NATIVE_NUMBERS |= seccomp.NATIVE_NUMBERS
_I386_SOCKETCALL, _I386_RECVMMSG_TIME64 = 102, 417
_I386_POSITIONAL_WRITES = (181, 334, 379)  # Their offset takes the fourth and the fifth argument.
_SOCKETCALL_NUMBERS = {9: 44, 10: 45, 11: 44, 12: 45, 16: 46, 17: 47, 19: 299, 20: 307}  # By its first argument.
_SOCKETCALL_ARGUMENTS = struct.Struct("6I")
_ELF32_SIGNATURE = b"\x7fELF\x01"


def read_call(pid: int, registers: list[int]) -> Call:
    """A 32-bit call that neither transfers bytes nor stops has the number -1."""
    if linux.is_native_call(registers):
        return Call(registers[ORIG_RAX], list(_get_native_arguments(registers)))
    return _convert_i386_call(pid, registers[ORIG_RAX], [registers[each] for each in _I386_REGISTERS])


def read_blocked_call(thread_id: int) -> Call | None:
    """Like read_call, for a thread that is not stopped. Returns None if it runs, or is in no call."""
    number, *fields = linux.read_process_file(thread_id, "syscall").split()
    if not number.isdigit():
        return None
    arguments = [ctypes.c_long(int(each, 16)).value for each in fields]
    with open(f"/proc/{thread_id}/exe", "rb", buffering=0) as file:
        is_i386 = file.read(len(_ELF32_SIGNATURE)) == _ELF32_SIGNATURE
    return _convert_i386_call(thread_id, int(number), arguments) if is_i386 else Call(int(number), arguments)


def prepare_call(registers: list[int], call: Call) -> list[int]:
    """Return registers, which are those at the exit of a system call, so that its instruction makes call."""
    number, indices = call.number, _NATIVE_REGISTERS
    if not linux.is_native_call(registers):
        is_same_call = _NATIVE_NUMBERS.get(registers[ORIG_RAX]) == number
        number, indices = registers[ORIG_RAX] if is_same_call else _I386_NUMBERS[number], _I386_REGISTERS
        if number in _I386_POSITIONAL_WRITES:
            call = call._replace(arguments=[*call.arguments[:3], *reversed(divmod(call.arguments[3], 1 << 32)), 0])
    changes = {RAX: number, ORIG_RAX: -1, RIP: registers[RIP] - linux.SYSCALL_INSTRUCTION_BYTES}
    changes |= zip(indices, call.arguments, strict=True)
    return [changes.get(index, value) for index, value in enumerate(registers)]


def get_argument_register(registers: list[int], index: int) -> int:
    return (_NATIVE_REGISTERS if linux.is_native_call(registers) else _I386_REGISTERS)[index]


def _convert_i386_call(pid: int, number: int, arguments: list[int]) -> Call:
    arguments = [each & 0xFFFF_FFFF for each in arguments]
    sizes = 4, 16 if number == _I386_RECVMMSG_TIME64 else 8
    if number == _I386_SOCKETCALL:
        data = linux.read_memory(pid, arguments[1], _SOCKETCALL_ARGUMENTS.size)
        return Call(_SOCKETCALL_NUMBERS.get(arguments[0], -1), list(_SOCKETCALL_ARGUMENTS.unpack(data)), *sizes)
    if number in _I386_POSITIONAL_WRITES:
        arguments[3] = ctypes.c_long(arguments[4] << 32 | arguments[3]).value
    if _NATIVE_NUMBERS.get(number) == seccomp.FALLOCATE:
        arguments[3] = arguments[5] << 32 | arguments[4]
    return Call(_NATIVE_NUMBERS.get(number, -1), arguments, *sizes)
