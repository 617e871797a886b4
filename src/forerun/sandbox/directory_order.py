"""Lists directories in order of name. ext4 lists them by a hash whose seed differs between filesystems."""

import os
import re
import struct
from contextlib import suppress
from itertools import count, islice

from forerun.sandbox import linux, seccomp
from forerun.sandbox.transfers import Call

# A directory's file offset is a *cursor*: _CURSOR_BASE, the number of a listing, and an index into that.
_CURSOR_BASE, _INDEX_BITS = 1 << 42, 24
_LISTING_COUNT = _CURSOR_BASE >> _INDEX_BITS
_OFFSET_FIELD, _SIZE_FIELD = slice(8, 16), slice(16, 18)  # Of a struct linux_dirent or linux_dirent64.
_NAME_OFFSETS = {seccomp.GETDENTS: 18, seccomp.GETDENTS64: 19}


class DirectoryLister:
    def __init__(self, is_reversed: bool) -> None:
        self._is_reversed = is_reversed
        self._numbers = count()
        self._listings: dict[int, list[bytes]] = {}  # By their first cursor.
        # By thread and descriptor, the first cursor of the last listing that was read to the end, for seekdir.
        self._finished_cursors: dict[tuple[int, int], int] = {}
        self._live_cursor_count = 0  # After the last search for exited threads.

    def answer_call(self, thread_id: int, call: Call) -> int | None:
        """Make a getdents for a stopped thread, and return its result, or None if the kernel must make it."""
        with suppress(OSError):
            fd = _copy_descriptor(thread_id, call.arguments[0] & 0xFFFF_FFFF)
            try:
                return self._write_entries(thread_id, call, fd)
            finally:
                os.close(fd)
        return None

    def _write_entries(self, thread_id: int, call: Call, fd: int) -> int | None:
        cursor = offset = os.lseek(fd, 0, os.SEEK_CUR)
        if offset == 0:
            cursor = _CURSOR_BASE + (next(self._numbers) % _LISTING_COUNT << _INDEX_BITS)
        elif offset // _CURSOR_BASE != 1:
            return None
        first_cursor, data = cursor >> _INDEX_BITS << _INDEX_BITS, bytearray()
        try:
            if offset == 0 or first_cursor not in self._listings:
                os.lseek(fd, cursor, os.SEEK_SET)  # /proc refuses this, and keeps its own order.
                self._listings[first_cursor] = self._read_listing(fd, call.number)
            for entry in islice(self._listings[first_cursor], cursor - first_cursor, None):
                if len(data) + len(entry) > call.arguments[2] & 0xFFFF_FFFF:
                    if not data:
                        raise OSError("the buffer is too small")
                    break
                cursor += 1
                data += entry[: _OFFSET_FIELD.start] + struct.pack("Q", cursor) + entry[_OFFSET_FIELD.stop :]
            if data:
                linux.write_memory(thread_id, call.arguments[1], bytes(data))
            else:
                self._finish_listing((thread_id, call.arguments[0] & 0xFFFF_FFFF), first_cursor)
            offset = cursor
        finally:
            os.lseek(fd, offset, os.SEEK_SET)
        return len(data)

    def _finish_listing(self, reader: tuple[int, int], first_cursor: int) -> None:
        """Delete the finished listings whose descriptor has been reused, or whose thread has exited."""
        if (previous := self._finished_cursors.get(reader, first_cursor)) != first_cursor:
            self._listings.pop(previous, None)
        self._finished_cursors[reader] = first_cursor
        if len(self._finished_cursors) > 2 * self._live_cursor_count:
            for exited in [each for each in self._finished_cursors if not _is_alive(each[0])]:
                self._listings.pop(self._finished_cursors.pop(exited), None)
            self._live_cursor_count = len(self._finished_cursors)

    def _read_listing(self, fd: int, call_number: int) -> list[bytes]:
        os.lseek(fd, 0, os.SEEK_SET)
        entries, name_offset = [], _NAME_OFFSETS[call_number]
        while data := linux.read_directory(fd, call_number):
            start = 0
            while start < len(data):
                size = int.from_bytes(data[start + _SIZE_FIELD.start : start + _SIZE_FIELD.stop], "little")
                entries.append(data[start : (start := start + size)])
        return sorted(entries, key=lambda entry: entry[name_offset:], reverse=self._is_reversed)


def _is_alive(thread_id: int) -> bool:
    with suppress(ProcessLookupError):
        os.getpgid(thread_id)
        return True
    return False


def _copy_descriptor(thread_id: int, fd: int) -> int:
    with suppress(OSError):  # That needs the thread's leader.
        return linux.copy_descriptor(thread_id, fd)
    (process_id,) = re.findall(r"\nTgid:\t(\d+)", linux.read_process_file(thread_id, "status"))
    return linux.copy_descriptor(int(process_id), fd)
