"""Builds the seccomp filters that pass some of a command's system calls to its supervisor."""

import errno
import os
import struct
from typing import Literal, NamedTuple

from forerun.worker.command.launcher.protocol import InterceptionLevel

_AUDIT_ARCHITECTURES = {"x86_64": 0xC000_003E, "aarch64": 0xC000_00B7}
_MACHINE = os.uname().machine
IS_SUPPORTED = _MACHINE in _AUDIT_ARCHITECTURES
SECCOMP_NUMBER = 317 if _MACHINE == "x86_64" else 277
WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_SET, _RETURN = 0x20, 0x15, 0x45, 0x06
_ALLOW, _NOTIFY, _ERRNO = 0x7FFF_0000, 0x7FC0_0000, 0x0005_0000
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16  # In struct seccomp_data.

# What a call does to a path, and the indices of the arguments that hold its directory descriptor and its text.
PathArgument = tuple[Literal["open", "change", "create", "remove", "test"], int | None, int | None]


class SystemCall(NamedTuple):
    name: str
    x86_64: int
    aarch64: int | None
    interception_level: InterceptionLevel = InterceptionLevel.NONE  # The call is intercepted from this level on.
    paths: tuple[PathArgument, ...] = ()
    condition: tuple[int, int] | None = None  # The index of an argument, and a mask of which it must have a bit.
    result: int | None = None  # If set, the filter itself answers with this errno.


_FILES, _DIRECTORIES = InterceptionLevel.FILES, InterceptionLevel.DIRECTORIES
_SYSTEM_CALLS = (
    SystemCall("sysinfo", 99, 179),
    SystemCall("sched_getaffinity", 204, 123),
    SystemCall("sched_setaffinity", 203, 122, result=0),  # Every command would pin its threads to the same cores.
    # The commands of a launcher share a user namespace, and so would share its keyrings.
    SystemCall("add_key", 248, 217, result=errno.ENOSYS),
    SystemCall("request_key", 249, 218, result=errno.ENOSYS),
    SystemCall("keyctl", 250, 219, result=errno.ENOSYS),
    SystemCall("io_uring_setup", 425, 425, result=errno.ENOSYS),  # Its operations bypass the filter.
    SystemCall("open", 2, None, _FILES, (("open", None, 0),), (1, WRITE_FLAGS)),
    SystemCall("openat", 257, 56, _FILES, (("open", 0, 1),), (2, WRITE_FLAGS)),
    SystemCall("openat2", 437, 437, _FILES, (("open", 0, 1),)),
    SystemCall("creat", 85, None, _FILES, (("open", None, 0),)),
    SystemCall("access", 21, None, _FILES, (("test", None, 0),), (1, os.W_OK)),
    SystemCall("faccessat", 269, 48, _FILES, (("test", 0, 1),), (2, os.W_OK)),
    SystemCall("faccessat2", 439, 439, _FILES, (("test", 0, 1),), (2, os.W_OK)),
    SystemCall("link", 86, None, _FILES, (("change", None, 0), ("create", None, 1))),
    SystemCall("linkat", 265, 37, _FILES, (("change", 0, 1), ("create", 2, 3))),
    SystemCall("truncate", 76, 45, _FILES, (("change", None, 0),)),
    SystemCall("chmod", 90, None, _FILES, (("change", None, 0),)),
    SystemCall("fchmod", 91, 52, _FILES, (("change", 0, None),)),
    SystemCall("fchmodat", 268, 53, _FILES, (("change", 0, 1),)),
    SystemCall("fchmodat2", 452, 452, _FILES, (("change", 0, 1),)),
    SystemCall("chown", 92, None, _FILES, (("change", None, 0),)),
    SystemCall("fchown", 93, 55, _FILES, (("change", 0, None),)),
    SystemCall("lchown", 94, None, _FILES, (("change", None, 0),)),
    SystemCall("fchownat", 260, 54, _FILES, (("change", 0, 1),)),
    SystemCall("utime", 132, None, _FILES, (("change", None, 0),)),
    SystemCall("utimes", 235, None, _FILES, (("change", None, 0),)),
    SystemCall("futimesat", 261, None, _FILES, (("change", 0, 1),)),
    SystemCall("utimensat", 280, 88, _FILES, (("change", 0, 1),)),
    SystemCall("setxattr", 188, 5, _FILES, (("change", None, 0),)),
    SystemCall("mkdir", 83, None, _DIRECTORIES, (("create", None, 0),)),
    SystemCall("mkdirat", 258, 34, _DIRECTORIES, (("create", 0, 1),)),
    SystemCall("mknod", 133, None, _DIRECTORIES, (("create", None, 0),)),
    SystemCall("mknodat", 259, 33, _DIRECTORIES, (("create", 0, 1),)),
    SystemCall("symlink", 88, None, _DIRECTORIES, (("create", None, 1),)),
    SystemCall("symlinkat", 266, 36, _DIRECTORIES, (("create", 1, 2),)),
    SystemCall("rmdir", 84, None, _DIRECTORIES, (("remove", None, 0),)),
    SystemCall("unlink", 87, None, _DIRECTORIES, (("remove", None, 0),)),
    SystemCall("unlinkat", 263, 35, _DIRECTORIES, (("remove", 0, 1),)),
    SystemCall("rename", 82, None, _DIRECTORIES, (("remove", None, 0), ("remove", None, 1))),
    SystemCall("renameat", 264, 38, _DIRECTORIES, (("remove", 0, 1), ("remove", 2, 3))),
    SystemCall("renameat2", 316, 276, _DIRECTORIES, (("remove", 0, 1), ("remove", 2, 3))),
)
CALLS_BY_NUMBER: dict[int, SystemCall] = {
    number: call for call in _SYSTEM_CALLS if (number := getattr(call, _MACHINE, None)) is not None
}


def is_native(architecture: int) -> bool:
    return architecture == _AUDIT_ARCHITECTURES[_MACHINE]


def build_filter(interception_level: InterceptionLevel, has_memory_limit: bool) -> bytes:
    """Return a classic BPF program. Each instruction is (operation, skip if true, skip if false, operand)."""
    instructions = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, _AUDIT_ARCHITECTURES[_MACHINE]),
        (_RETURN, 0, 0, _NOTIFY if interception_level else _ALLOW),
        (_LOAD, 0, 0, _NUMBER_OFFSET),
    ]
    numbers_by_action: dict[tuple[tuple[int, int] | None, int | None], list[int]] = {}
    for number, call in CALLS_BY_NUMBER.items():
        if call.interception_level <= interception_level and (has_memory_limit or call.name != "sysinfo"):
            numbers_by_action.setdefault((call.condition, call.result), []).append(number)
    for (condition, result), numbers in numbers_by_action.items():
        action = [(_RETURN, 0, 0, _NOTIFY if result is None else _ERRNO | result)]
        if condition is not None:
            index, mask = condition
            test = [(_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * index), (_JUMP_IF_SET, 0, 1, mask)]
            action = [*test, *action, (_RETURN, 0, 0, _ALLOW)]
        for remaining_count, number in reversed(list(enumerate(numbers))):
            instructions.append((_JUMP_IF_EQUAL, remaining_count, 0 if remaining_count else len(action), number))
        instructions += action
    instructions.append((_RETURN, 0, 0, _ALLOW))
    return b"".join(struct.pack("HBBI", *instruction) for instruction in instructions)
