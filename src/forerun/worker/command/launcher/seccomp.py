"""Builds the seccomp filters that pass some of a command's system calls to its supervisor."""

import errno
import os
import struct

from forerun.worker.command.launcher.linux import R10, RDX

_AUDIT_ARCHITECTURES = {"x86_64": 0xC000_003E, "aarch64": 0xC000_00B7}
_MACHINE = os.uname().machine
IS_SUPPORTED = _MACHINE in _AUDIT_ARCHITECTURES
SECCOMP_NUMBER = 317 if _MACHINE == "x86_64" else 277

_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_ALLOW, _NOTIFY, _ERRNO = 0x7FFF_0000, 0x7FC0_0000, 0x0005_0000
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET = 0, 4  # In struct seccomp_data.

# By name: the numbers on x86-64 and on ARM64, and the filter's action.
_SYSTEM_CALLS = {
    "sysinfo": (99, 179, _NOTIFY),
    "sched_getaffinity": (204, 123, _NOTIFY),
    "sched_setaffinity": (203, 122, _ERRNO),  # Succeeds. Every command would bind its threads to the same cores.
    # The commands of a launcher share a user namespace, and so would share its keyrings.
    "add_key": (248, 217, _ERRNO | errno.ENOSYS),
    "request_key": (249, 218, _ERRNO | errno.ENOSYS),
    "keyctl": (250, 219, _ERRNO | errno.ENOSYS),
    "io_uring_setup": (425, 425, _ERRNO | errno.ENOSYS),  # Its writes could outlast the command's last process.
}
CALL_NUMBERS = {name: fields[_MACHINE == "aarch64"] for name, fields in _SYSTEM_CALLS.items()}

CAN_TRACE = _MACHINE == "x86_64"  # The numbers below are those of x86-64.
# By number: whether a directory's descriptor precedes the path, the register with the AT_ flags, and whether the call
# otherwise follows a link in the last component.
PATH_CALLS: dict[int, tuple[bool, int | None, bool]] = {
    **dict.fromkeys((2, 4, 21, 59, 80), (False, None, True)),  # open, stat, access, execve, chdir.
    **dict.fromkeys((6, 89), (False, None, False)),  # lstat, readlink.
    **dict.fromkeys((257, 269, 322, 437), (True, None, True)),  # openat, faccessat, execveat, openat2.
    **dict.fromkeys((262, 439), (True, R10, True)),  # newfstatat, faccessat2.
    267: (True, None, False),  # readlinkat.
    332: (True, RDX, True),  # statx.
}
EXECUTING_CALLS = (59, 322)
LISTING_CALLS = (78, 217)  # getdents, getdents64.
_REMAPPING_CALLS = (155, 161, 165, 429)  # After pivot_root, chroot, mount or move_mount, paths name other files.
TRACED_CALLS = (*PATH_CALLS, *LISTING_CALLS, *_REMAPPING_CALLS)
_JUMP_IF_AT_LEAST, _TRACE, _X32_CALL_BIT = 0x35, 0x7FF0_0000, 0x4000_0000


def build_filter(has_memory_limit: bool) -> bytes:
    """Return a classic BPF program. Each instruction is (operation, skip if true, skip if false, operand)."""
    instructions = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, _AUDIT_ARCHITECTURES[_MACHINE]),
        (_RETURN, 0, 0, _ALLOW),
        (_LOAD, 0, 0, _NUMBER_OFFSET),
    ]
    for name, (_, _, action) in _SYSTEM_CALLS.items():
        if has_memory_limit or name != "sysinfo":
            instructions += [(_JUMP_IF_EQUAL, 0, 1, CALL_NUMBERS[name]), (_RETURN, 0, 0, action)]
    instructions.append((_RETURN, 0, 0, _ALLOW))
    return _encode_instructions(instructions)


def _build_trace_filter() -> bytes:
    """It also stops every call of another ABI, so that the tracer knows its record to be incomplete."""
    instructions = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 0, len(TRACED_CALLS) + 3, _AUDIT_ARCHITECTURES["x86_64"]),
        (_LOAD, 0, 0, _NUMBER_OFFSET),
        (_JUMP_IF_AT_LEAST, len(TRACED_CALLS) + 1, 0, _X32_CALL_BIT),
        *((_JUMP_IF_EQUAL, len(TRACED_CALLS) - index, 0, number) for index, number in enumerate(TRACED_CALLS)),
    ]
    return _encode_instructions([*instructions, (_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _TRACE)])


def _encode_instructions(instructions: list[tuple[int, int, int, int]]) -> bytes:
    return b"".join(struct.pack("HBBI", *instruction) for instruction in instructions)


TRACE_FILTER = _build_trace_filter()
