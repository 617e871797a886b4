"""Builds the seccomp filters that pass some of a command's system calls to its supervisor."""

import errno
import os
import struct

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
    return b"".join(struct.pack("HBBI", *instruction) for instruction in instructions)
