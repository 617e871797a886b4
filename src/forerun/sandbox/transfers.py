"""Describes the system calls of x86-64 that transfer all their bytes unless a signal ends them early."""

import io
import os
import socket
import stat
import struct
from collections.abc import Callable
from typing import NamedTuple

from forerun.sandbox import linux

_READ, _WRITE, _SENDTO, _RECVFROM, _SENDMSG, _RECVMSG = 0, 1, 44, 45, 46, 47
_PWRITE, _SPLICE, _RECVMMSG, _SENDMMSG, _PWRITEV2 = 18, 275, 299, 307, 328
_RWF_NOWAIT, _RWF_APPEND = 0x8, 0x10
_MSG_WAITFORONE = 0x1_0000
_MAX_TRANSFER_BYTES = 0x7FFF_F000  # MAX_RW_COUNT of Linux.
_MEMORY_DEVICE_MAJOR = 1  # Of /dev/zero and /dev/urandom.
_STREAM_PROTOCOLS = (b"UNIX-STREAM", b"TCP", b"MPTCP")
# In words of a struct mmsghdr: msg_iov, msg_controllen, msg_len, its size.
_IOV_INDEX, _CONTROL_LENGTH_INDEX, _LENGTH_INDEX, _MESSAGE_WORD_COUNT = 2, 5, 7, 8
_MESSAGE_LENGTH = struct.Struct("I")


class Call(NamedTuple):
    number: int
    arguments: list[int]
    word_bytes: int = 8  # The size of the caller's pointers.
    timespec_bytes: int = 16


def _is_any_file(*_: object) -> bool:
    return True


def _is_memory_device(path: str, _flags: int) -> bool:
    return stat.S_ISCHR((status := os.stat(path)).st_mode) and os.major(status.st_rdev) == _MEMORY_DEVICE_MAJOR


def _is_not_pipe(path: str, _flags: int) -> bool:
    return not stat.S_ISFIFO(os.stat(path).st_mode)


def _is_pipe_or_memory_device(path: str, flags: int) -> bool:
    return _is_memory_device(path, flags) or not _is_not_pipe(path, flags)


def _waits_for_all(path: str, flags: int) -> bool:
    return bool(flags & socket.MSG_WAITALL) and os.getxattr(path, "system.sockprotoname").startswith(_STREAM_PROTOCOLS)


class _Signature(NamedTuple):
    """The indices are those of arguments. The address of a buffer or of a vector precedes its size."""

    layout: str  # "buffer", "vector", "message", "messages", or "count" if the kernel advances the position.
    size_index: int
    continuation: int  # The call that transfers the rest of one buffer.
    is_exhaustive: Callable[[str, int], bool] = _is_any_file  # Takes the first argument's file, and the flags.
    flags_index: int = 3


_SIGNATURES = {
    _WRITE: _Signature("buffer", 2, _WRITE),
    20: _Signature("vector", 2, _WRITE),  # writev.
    _PWRITE: _Signature("buffer", 2, _PWRITE),
    296: _Signature("vector", 2, _PWRITE),  # pwritev.
    _PWRITEV2: _Signature("vector", 2, _PWRITE),
    _SENDTO: _Signature("buffer", 2, _SENDTO),
    _SENDMSG: _Signature("message", 2, _SENDTO, flags_index=2),
    **dict.fromkeys((_READ, 17), _Signature("buffer", 2, _READ, _is_memory_device)),  # pread64.
    **dict.fromkeys((19, 295, 327), _Signature("vector", 2, _READ, _is_memory_device)),  # readv, preadv, preadv2.
    _RECVFROM: _Signature("buffer", 2, _RECVFROM, _waits_for_all),
    _RECVMSG: _Signature("message", 2, _RECVFROM, _waits_for_all, flags_index=2),
    318: _Signature("buffer", 1, 318),  # getrandom.
    40: _Signature("count", 3, 40, _is_not_pipe),  # sendfile.
    326: _Signature("count", 4, 326),  # copy_file_range.
    _SPLICE: _Signature("count", 4, _SPLICE, _is_pipe_or_memory_device),
    **{number: _Signature("messages", 2, number) for number in (_RECVMMSG, _SENDMMSG)},
}


def is_transfer(pid: int, call: Call) -> bool:
    """Return whether call, without a signal, returns a part only if a further call would return at once."""
    if (signature := _SIGNATURES.get(call.number)) is None:
        return False
    if call.number == _PWRITEV2 and call.arguments[5] & _RWF_NOWAIT:
        return False
    path = f"/proc/{pid}/fd/{call.arguments[0] & 0xFFFF_FFFF}"
    return signature.is_exhaustive(path, call.arguments[signature.flags_index])


def is_peek(call: Call) -> bool:
    """Return whether call, which is a transfer, consumes no bytes."""
    signature = _SIGNATURES[call.number]
    return signature.continuation == _RECVFROM and bool(call.arguments[signature.flags_index] & socket.MSG_PEEK)


def get_waited_fd(call: Call) -> int:
    """Return the descriptor whose timeout applies to call, if it is a socket."""
    return call.arguments[2 if call.number == _SPLICE else 0] & 0xFFFF_FFFF


def build_continuation(pid: int, call: Call, result: int) -> Call | None:
    """Return the next call of a transfer that has result so far, or None if it is complete."""
    if _SIGNATURES[call.number].layout != "messages":
        return _continue_buffers(pid, call, result)
    if continuation := _continue_message(pid, call, result - 1):
        return continuation
    fd, _, count, flags, timeout_address, _ = call.arguments
    if call.number == _RECVMMSG and (flags & (_MSG_WAITFORONE | socket.MSG_DONTWAIT) or _has_expired(pid, call)):
        return None
    remaining_count = min(count & 0xFFFF_FFFF, os.sysconf("SC_IOV_MAX") if call.number == _SENDMMSG else count) - result
    arguments = [fd, _get_message_address(call, result), remaining_count, flags, timeout_address, 0]
    return call._replace(arguments=arguments) if remaining_count > 0 else None


def add_result(pid: int, call: Call, result: int, continuation_result: int) -> int:
    """Return the result of call after the continuation that result has led to."""
    if _SIGNATURES[call.number].layout != "messages" or not _continue_message(pid, call, result - 1):
        return result + continuation_result
    _write_message_length(pid, call, result - 1, _read_message_length(pid, call, result - 1) + continuation_result)
    return result


def find_gap(pid: int, call: Call, result: int) -> int | None:
    """Return the index of the first incomplete message of a recvmmsg that later messages' bytes belong to.

    While a signal is pending, each message ends as soon as the socket is empty, and the kernel goes on with the next.
    """
    flags = call.arguments[3]
    if call.number != _RECVMMSG or not flags & socket.MSG_WAITALL or flags & socket.MSG_TRUNC:  # That stores no bytes.
        return None
    gap_index, has_later_bytes = None, False
    for index in reversed(range(result)):
        if _read_words(pid, call, _get_message_address(call, index, _CONTROL_LENGTH_INDEX), 1)[0]:
            break  # Control data ends a message without a signal too.
        if has_later_bytes and _continue_message(pid, call, index):
            gap_index = index
        has_later_bytes |= _read_message_length(pid, call, index) > 0
    return gap_index


def compact_messages(pid: int, call: Call, result: int) -> int:
    """Move the received bytes so that only the last message is incomplete. Returns the new result of call."""
    if (index := find_gap(pid, call, result)) is None:
        return result
    data = io.BytesIO()
    for source_index in range(index, result):
        remaining_bytes = _read_message_length(pid, call, source_index)
        for address, size in _list_message_buffers(pid, call, source_index):
            data.write(linux.read_memory(pid, address, size := min(size, remaining_bytes)))
            remaining_bytes -= size
    byte_count = data.tell()
    data.seek(0)
    while (offset := data.tell()) < byte_count:
        for address, size in _list_message_buffers(pid, call, index):
            linux.write_memory(pid, address, data.read(size))
        _write_message_length(pid, call, index, data.tell() - offset)
        index += 1
    return index


def _list_message_buffers(pid: int, call: Call, index: int) -> list[tuple[int, int]]:
    """Return the address and the size of each."""
    vector_address, count = _read_words(pid, call, _get_message_address(call, index, _IOV_INDEX), 2)
    words = _read_words(pid, call, vector_address, 2 * count)
    return list(zip(words[::2], words[1::2], strict=True))


def _continue_message(pid: int, call: Call, index: int) -> Call | None:
    """Return the call that transfers the rest of one message of a sendmmsg or recvmmsg."""
    if call.number == _RECVMMSG and call.arguments[3] & _MSG_WAITFORONE and index > 0:
        return None
    arguments = [call.arguments[0], _get_message_address(call, index), call.arguments[3] & ~_MSG_WAITFORONE, 0, 0, 0]
    message = call._replace(number=_SENDMSG if call.number == _SENDMMSG else _RECVMSG, arguments=arguments)
    if is_peek(message) or not is_transfer(pid, message):
        return None
    return _continue_buffers(pid, message, _read_message_length(pid, call, index))


def _get_message_address(call: Call, index: int, word_index: int = 0) -> int:
    return call.arguments[1] + (index * _MESSAGE_WORD_COUNT + word_index) * call.word_bytes


def _read_message_length(pid: int, call: Call, index: int) -> int:
    return _read_words(pid, call, _get_message_address(call, index, _LENGTH_INDEX), 1)[0] & 0xFFFF_FFFF


def _write_message_length(pid: int, call: Call, index: int, length: int) -> None:
    linux.write_memory(pid, _get_message_address(call, index, _LENGTH_INDEX), _MESSAGE_LENGTH.pack(length))


def _has_expired(pid: int, call: Call) -> bool:
    """recvmmsg writes the remaining time to its timeout."""
    return bool(call.arguments[4]) and not any(linux.read_memory(pid, call.arguments[4], call.timespec_bytes))


def _read_words(pid: int, call: Call, address: int, count: int) -> tuple[int, ...]:
    data = linux.read_memory(pid, address, count * call.word_bytes)
    return struct.unpack(f"{count}{'Q' if call.word_bytes == 8 else 'I'}", data)


def _continue_buffers(pid: int, call: Call, byte_count: int) -> Call | None:
    layout, index, number, _, flags_index = _SIGNATURES[call.number]
    arguments = call.arguments.copy()
    words = tuple(arguments[index - 1 : index + 1])  # Addresses, each followed by a size.
    if layout == "message":
        words = _read_words(pid, call, words[0] + _IOV_INDEX * call.word_bytes, 2)
    if layout in ("message", "vector"):
        words = _read_words(pid, call, words[0], 2 * words[1])
    if (
        call.number == _PWRITEV2
        and arguments[5] & _RWF_APPEND
        and os.path.isfile(path := f"/proc/{pid}/fd/{get_waited_fd(call)}")
    ):
        arguments[3] = os.path.getsize(path)
    elif call.number == _PWRITEV2 and arguments[3] == -1:
        number = _WRITE
    elif number == _PWRITE:
        arguments[3] += byte_count
    if number == _SPLICE:  # After its first byte it waits only for a socket, to which this flag does not apply.
        arguments[5] |= os.SPLICE_F_NONBLOCK
    if number in (_SENDTO, _RECVFROM):  # The first part has dealt with the peer's address.
        arguments[3:] = arguments[flags_index] & ~int(socket.MSG_FASTOPEN), 0, 0
    offset = byte_count
    for address, size in zip(words[::2], words[1::2], strict=True):
        if (remaining_bytes := min(size % (1 << 64) - offset, _MAX_TRANSFER_BYTES - byte_count)) > 0:
            arguments[index - 1 : index + 1] = address + (0 if layout == "count" else offset), remaining_bytes
            return Call(number, arguments)
        offset -= size
    return None
