"""Describes the system calls of x86-64 that transfer all their bytes unless a signal ends them early."""

import os
import socket
import stat
import struct
from collections.abc import Callable
from typing import NamedTuple

from forerun.worker.command.launcher import linux

_READ, _WRITE, _SENDTO, _RECVFROM = 0, 1, 44, 45
_MAX_TRANSFER_BYTES = 0x7FFF_F000  # MAX_RW_COUNT of Linux.
_MEMORY_DEVICE_MAJOR = 1  # Of /dev/zero and /dev/urandom.
_STREAM_PROTOCOLS = (b"UNIX-STREAM", b"TCP", b"MPTCP")
_IOVEC = struct.Struct("2q")
_MESSAGE_HEADER = struct.Struct("16x2q")  # struct msghdr: msg_iov, msg_iovlen.


class Call(NamedTuple):
    number: int
    arguments: list[int]


def _is_any_file(*_: object) -> bool:
    return True


def _is_memory_device(path: str, _flags: int) -> bool:
    return stat.S_ISCHR((status := os.stat(path)).st_mode) and os.major(status.st_rdev) == _MEMORY_DEVICE_MAJOR


def _is_not_pipe(path: str, _flags: int) -> bool:
    return not stat.S_ISFIFO(os.stat(path).st_mode)


def _waits_for_all(path: str, flags: int) -> bool:
    return bool(flags & socket.MSG_WAITALL) and os.getxattr(path, "system.sockprotoname").startswith(_STREAM_PROTOCOLS)


class _Signature(NamedTuple):
    """The indices are those of arguments. The address of a buffer or of a vector precedes its size."""

    layout: str  # "buffer", "vector", "message", or "count" if the kernel advances the position.
    size_index: int
    continuation: int  # The call that transfers the rest of one buffer.
    is_exhaustive: Callable[[str, int], bool] = _is_any_file  # Takes the first argument's file, and the flags.
    flags_index: int = 3


_SIGNATURES = {
    _WRITE: _Signature("buffer", 2, _WRITE),
    20: _Signature("vector", 2, _WRITE),  # writev.
    328: _Signature("vector", 2, _WRITE, lambda _, offset: offset == -1),  # pwritev2.
    _SENDTO: _Signature("buffer", 2, _SENDTO),
    46: _Signature("message", 2, _SENDTO, flags_index=2),  # sendmsg.
    **dict.fromkeys((_READ, 17), _Signature("buffer", 2, _READ, _is_memory_device)),  # pread64.
    **dict.fromkeys((19, 295, 327), _Signature("vector", 2, _READ, _is_memory_device)),  # readv, preadv, preadv2.
    _RECVFROM: _Signature("buffer", 2, _RECVFROM, _waits_for_all),
    47: _Signature("message", 2, _RECVFROM, _waits_for_all, flags_index=2),  # recvmsg.
    318: _Signature("buffer", 1, 318),  # getrandom.
    40: _Signature("count", 3, 40, _is_not_pipe),  # sendfile.
    326: _Signature("count", 4, 326),  # copy_file_range.
}


def is_transfer(pid: int, call: Call) -> bool:
    """Return whether call, without a signal, returns a part only if a further call would return at once."""
    if (signature := _SIGNATURES.get(call.number)) is None:
        return False
    path = f"/proc/{pid}/fd/{call.arguments[0] & 0xFFFF_FFFF}"
    return signature.is_exhaustive(path, call.arguments[signature.flags_index])


def is_peek(call: Call) -> bool:
    """Return whether call, which is a transfer, consumes no bytes."""
    signature = _SIGNATURES[call.number]
    return signature.continuation == _RECVFROM and bool(call.arguments[signature.flags_index] & socket.MSG_PEEK)


def build_continuation(pid: int, call: Call, byte_count: int) -> Call | None:
    """Return the next call of a transfer that has moved byte_count bytes, or None if it is complete."""
    layout, index, number, _, flags_index = _SIGNATURES[call.number]
    arguments = call.arguments.copy()
    buffers = [(arguments[index - 1], arguments[index])]
    if layout == "message":
        buffers = [_MESSAGE_HEADER.unpack(linux.read_memory(pid, buffers[0][0], _MESSAGE_HEADER.size))]
    if layout in ("message", "vector"):
        buffers = list(_IOVEC.iter_unpack(linux.read_memory(pid, buffers[0][0], buffers[0][1] * _IOVEC.size)))
    if number in (_SENDTO, _RECVFROM):  # The first part has dealt with the peer's address.
        arguments[3:] = arguments[flags_index] & ~int(socket.MSG_FASTOPEN), 0, 0
    offset = byte_count
    for address, size in buffers:
        if (remaining_bytes := min(size % (1 << 64) - offset, _MAX_TRANSFER_BYTES - byte_count)) > 0:
            arguments[index - 1 : index + 1] = address + (0 if layout == "count" else offset), remaining_bytes
            return Call(number, arguments)
        offset -= size
    return None
