"""Creates the copy of a part from this host's equal files, and from peers. Everything blocks."""

import os
import stat
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import chain

from forerun.trees.manifest import ENTRY_BYTES, Entry, Part
from forerun.worker.trees.calls import count_progress
from forerun.worker.trees.content import hash_file, read_file, set_attributes, write_file
from forerun.worker.trees.file_process import MIN_PROCESS_FILE_COUNT, run_in_process
from forerun.worker.trees.peers import MAX_BATCH_FILE_COUNT, Peers
from forerun.worker.trees.scanner import GENERATED_FILES
from forerun.worker.trees.sources import LocalFile, LocalFiles


class MissingFileError(Exception):
    """Neither this host nor a peer has a file of the tree. The only argument is its path, as in Entry."""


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
        self._root, entries, missing_entries = root, self._entries, list[Entry]()
        for entry in entries:
            count_progress(ENTRY_BYTES)
            if stat.S_ISDIR(entry.mode):
                os.mkdir(self._get_path(entry), 0o700)
            elif stat.S_ISLNK(entry.mode):
                os.symlink(entry.digest, path := self._get_path(entry))
                os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns), follow_symlinks=False)
            elif entry.is_large or not entry.size:
                self._write_file(entry, (), is_checked=False)
            else:
                missing_entries.append(entry)
        missing_entries = self._copy_local_files(self._copy_live_files(missing_entries))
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
                set_attributes(self._get_path(entry), entry)
        return entry_count

    def _copy_live_files(self, entries: list[Entry]) -> list[Entry]:
        """If the live tree is the best source of many, copy those in another process. Return the others."""
        files = ((entry, next(self._files.find_files(entry.path, entry.digest), None)) for entry in entries)
        jobs = [(file.source, (self._get_path(entry), entry)) for entry, file in files if file and not file.copy]
        copied_paths = set()
        if len(jobs) >= MIN_PROCESS_FILE_COUNT:
            for (_, (_, entry)), result in zip(jobs, run_in_process(jobs), strict=True):
                if result:
                    copied_paths.add(entry.path)
                    count_progress(entry.size)
        return [entry for entry in entries if entry.path not in copied_paths]

    def _copy_local_files(self, entries: list[Entry]) -> list[Entry]:
        """Return those that this host lacks."""
        missing_entries = []
        for entry in entries:
            if self._copy_local_file(entry):
                count_progress(entry.size)
            else:
                missing_entries.append(entry)
        return missing_entries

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
            is_checked = file.is_valid and status.st_ctime_ns < file.copy.checked_at_ns
            if is_unchanged and (is_checked or hash_file(file.source)[0] == entry.digest):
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
                if content and self._write_file(entry, chain([content], remainder)):
                    count_progress(entry.size)
                else:
                    missing_entries.append(entry)
        return missing_entries

    def _write_file(self, entry: Entry, chunks: Iterable[bytes], is_checked: bool = True) -> bool:
        return write_file(self._get_path(entry), entry, chunks, is_checked)

    def _get_path(self, entry: Entry) -> bytes:
        return self._root + entry.path.removeprefix(self._part.path)
