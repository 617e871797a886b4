"""Reads the Python call stack of a tracee that is stopped in os.listdir or os.scandir.

Those keep the thread's PyThreadState in a local variable while they release the GIL, so a register or the top of the
native stack points to it. No symbols are needed. See journal/bugs/python-glob-in-pool-mixes-versions.md.
"""

import struct
from contextlib import suppress
from typing import NamedTuple

from forerun.sandbox import linux

_CALLEE_SAVED_REGISTER_COUNT = 6  # They come first.
_RSP, _FS_BASE = 19, 21  # The latter equals pthread_self(), and so PyThreadState.thread_id.
_WORD_BYTES = 8
_NATIVE_STACK_WORD_COUNT = 64
_THREAD_STATE_WORD_COUNT = 32
_USER_ADDRESSES = range(1 << 16, 1 << 47, _WORD_BYTES)
_TYPE_INDEX, _LENGTH_INDEX, _TYPE_NAME_INDEX = 1, 2, 3
_MAX_FRAME_COUNT = 32
_MAX_FILENAME_BYTES = 4096


class PythonStack(NamedTuple):
    filename: bytes  # The co_filename of the innermost frame. It is meaningless unless that is ASCII.
    code_addresses: tuple[int, ...]  # Of the innermost _MAX_FRAME_COUNT frames.


class _Layout(NamedTuple):
    """Each index counts words from the start of a struct."""

    frame_indices: tuple[int, ...]  # The chain of pointers from PyThreadState to the innermost frame.
    code_index: int  # These two are in a frame.
    caller_index: int
    filename_index: int  # In a code object.
    text_offset: int  # The size in bytes of a string's header.


_LAYOUTS = (
    _Layout((9,), 0, 1, 14, 40),  # CPython 3.13 and 3.14.
    _Layout((7, 0), 0, 1, 14, 40),  # 3.12.
    _Layout((7, 1), 4, 6, 14, 48),  # 3.11.
    _Layout((3,), 4, 3, 12, 48),  # 3.6 and 3.7. It must precede the next, which would match their co_name.
    _Layout((3,), 4, 3, 13, 48),  # 3.8 to 3.10.
    _Layout((2,), 4, 3, 10, 36),  # 2.7.
)


def read_python_stack(pid: int) -> PythonStack | None:
    """Return None unless the thread pid runs Python code in an interpreter with one of _LAYOUTS."""
    registers = linux.read_registers(pid)
    words = (*registers[:_CALLEE_SAVED_REGISTER_COUNT], *_read_words(pid, registers[_RSP], _NATIVE_STACK_WORD_COUNT))
    for address in dict.fromkeys(words if linux.is_native_call(registers) else ()):
        if registers[_FS_BASE] in _read_words(pid, address, _THREAD_STATE_WORD_COUNT):
            for layout in _LAYOUTS:
                if stack := _read_frames(pid, address, layout):
                    return stack
    return None


def _read_frames(pid: int, thread_state: int, layout: _Layout) -> PythonStack | None:
    """Return None unless layout leads from thread_state to objects of the expected types."""
    frame, codes = thread_state, list[int]()
    for index in layout.frame_indices:
        frame = _read_field(pid, frame, index)
    while frame and len(codes) < _MAX_FRAME_COUNT:
        codes.append(_read_field(pid, frame, layout.code_index) & -_WORD_BYTES)  # 3.14 has a tag in the low bits.
        frame = _read_field(pid, frame, layout.caller_index)
    if not (codes and _has_type(pid, codes[0], b"code")):
        return None
    if not _has_type(pid, filename := _read_field(pid, codes[0], layout.filename_index), b"str"):
        return None
    length = min(_read_field(pid, filename, _LENGTH_INDEX), _MAX_FILENAME_BYTES)
    return PythonStack(_read_bytes(pid, filename + layout.text_offset, length), tuple(codes))


def _has_type(pid: int, address: int, type_name: bytes) -> bool:
    name_address = _read_field(pid, _read_field(pid, address, _TYPE_INDEX), _TYPE_NAME_INDEX)
    return _read_bytes(pid, name_address, len(type_name) + 1) == type_name + b"\0"


def _read_field(pid: int, address: int, index: int) -> int:
    return _read_words(pid, address + index * _WORD_BYTES, 1)[0]


def _read_words(pid: int, address: int, word_count: int) -> tuple[int, ...]:
    if address not in _USER_ADDRESSES:
        return (0,) * word_count
    return struct.unpack(f"{word_count}Q", _read_bytes(pid, address, word_count * _WORD_BYTES))


def _read_bytes(pid: int, address: int, size: int) -> bytes:
    """Unmapped memory reads as zeros."""
    with suppress(OSError):
        return linux.read_memory(pid, address, size)
    return bytes(size)
