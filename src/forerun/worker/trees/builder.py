"""Creates the copy of a part from this host's equal files, and from peers. Everything blocks."""

import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from itertools import chain

from forerun.blocking import CHUNK_BYTES
from forerun.trees.manifest import Entry, Part
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.content import hash_file, read_file
from forerun.worker.trees.peers import MAX_BATCH_FILE_COUNT, Peers
from forerun.worker.trees.scanner import GENERATED_FILES
from forerun.worker.trees.sources import LocalFile, LocalFiles

_ZEROS = bytes(CHUNK_BYTES)


class MissingFileError(Exception):
    """Neither this host nor a peer has a file of the tree. The only argument is its path, as in Entry."""


class _ReadError(Exception):
    pass


class PartBuilder:
    """suspect_file gets the real path of each live file that does not match its digest."""

    def __init__(
        self, entries: list[Entry], files: LocalFiles, part: Part, peers: Peers, suspect_file: Callable[[bytes], None]
    ) -> None:
        self._entries = entries
        self._part = part
        self._root = b""
        self._files = files
        self._peers = peers
        self._suspect_file = suspect_file

    def create_entries(self, root: bytes) -> int:
        """Return their number. A large file is left empty, as a mount point. Raises OSError or MissingFileError."""
        self._root, entries, missing_entries = root, self._entries, []
        for entry in entries:
            report_progress()
            if stat.S_ISDIR(entry.mode):
                os.mkdir(self._get_path(entry), 0o700)
            elif stat.S_ISLNK(entry.mode):
                os.symlink(entry.digest, path := self._get_path(entry))
                os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns), follow_symlinks=False)
            elif entry.is_large or not entry.size:
                self._write_file(entry, (), is_checked=False)
            elif not self._copy_local_file(entry):
                missing_entries.append(entry)
        for address in self._peers.list_addresses():
            missing_entries = self._fetch_files(address, missing_entries)
        entry_count = len(entries) - len(missing_entries)
        for entry in missing_entries:
            if not entry.is_cache:
                raise MissingFileError(entry.path)
            # Git needs some version of its files. Other caches are left out, because they may stem from other sources.
            if b"/.git" in entry.path and (file := self._files.find_live_file(entry.path)):
                entry_count += self._write_file(entry, read_file(file.source), is_checked=False)
        for entry in reversed(entries):
            if stat.S_ISDIR(entry.mode):
                _set_attributes(self._get_path(entry), entry)
        return entry_count

    def _copy_local_file(self, entry: Entry) -> bool:
        if entry.path in GENERATED_FILES and self._write_file(entry, [GENERATED_FILES[entry.path]]):
            return True
        for file in self._files.find_files(entry.path, entry.digest):
            if self._link_file(entry, file) or self._write_file(entry, read_file(file.source)):
                return True
            if file.copy is None and not entry.is_cache:
                self._suspect_file(file.source)
        return False

    def _link_file(self, entry: Entry, file: LocalFile) -> bool:
        """Only the versions of one path share an inode, so a command never sees two links to it."""
        if not file.copy or file.entry != entry:
            return False
        with suppress(OSError):
            status = os.lstat(file.source)
            expected = stat.S_IFREG | entry.mode & 0o777, entry.size, entry.mtime_ns
            is_unchanged = (status.st_mode, status.st_size, status.st_mtime_ns) == expected
            if is_unchanged and (file.is_valid or hash_file(file.source)[0] == entry.digest):
                os.link(file.source, self._get_path(entry))
                return True
        return False

    def _fetch_files(self, address: str, entries: list[Entry]) -> list[Entry]:
        """Return those that the peer has not supplied."""
        missing_entries, index = [], 0
        while batch := entries[index : index + MAX_BATCH_FILE_COUNT]:
            files = [(entry.path, entry.digest) for entry in batch]
            contents = self._peers.read_files(address, self._part, files, 0)
            index += len(contents)
            for entry, file, content in zip(batch, files, contents, strict=False):
                remainder = self._peers.read_remainder(address, self._part, file, len(content or b""), entry.size)
                if not (content and self._write_file(entry, chain([content], remainder))):
                    missing_entries.append(entry)
        return missing_entries

    def _write_file(self, entry: Entry, chunks: Iterable[bytes], is_checked: bool = True) -> bool:
        """Return False, and leave no file, if chunks raises OSError or does not match the digest."""
        hasher, iterator = sha256(), iter(chunks)
        with open(path := self._get_path(entry), "xb") as file, suppress(_ReadError):
            while chunk := _read_chunk(iterator):
                hasher.update(chunk)
                if chunk == _ZEROS:
                    file.truncate(file.seek(len(chunk), os.SEEK_CUR))
                else:
                    file.write(chunk)
            if not is_checked or hasher.digest() == entry.digest:
                file.flush()
                _set_attributes(file.fileno(), entry)
                return True
        os.unlink(path)
        return False

    def _get_path(self, entry: Entry) -> bytes:
        return self._root + entry.path.removeprefix(self._part.path)


def _read_chunk(chunks: Iterator[bytes]) -> bytes:
    """Tell a source that fails from a disk that refuses the copy."""
    try:
        return next(chunks, b"")
    except OSError as error:
        raise _ReadError from error


def _set_attributes(path: bytes | int, entry: Entry) -> None:
    os.chmod(path, entry.mode & 0o777)
    os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns))
