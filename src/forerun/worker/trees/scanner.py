"""Finds the tree that this host has under a name. The workers of a host share each scan. Everything blocks."""

import os
import stat
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from forerun.formats import StoredFormat
from forerun.sandbox.protocol import GENERATED_CONFIGURATION
from forerun.trees.manifest import (
    Entry,
    Manifest,
    compute_mount_reuse_digest,
    compute_system_reuse_digest,
    compute_version,
    describe_part,
    encode_entries,
    encode_manifest,
    get_parent,
    is_below,
    is_git_reference,
    split_parts,
)
from forerun.trees.versions import SYSTEM, TreeId
from forerun.worker.command.files import TIMESTAMP_RESOLUTION_S, is_recently_changed
from forerun.worker.trees.cache import TreeCache, read_boot_id
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.change_times import hash_change_times
from forerun.worker.trees.content import select_large_files
from forerun.worker.trees.hashing import read_digests
from forerun.worker.trees.roots import TreeLocation
from forerun.worker.trees.walk import Directory, FileStatus, UnreadableEntryError, walk_tree

# The content of the entries that every system tree has in place of the host's, by path.
GENERATED_FILES = {f"/etc/{name}".encode(): text.encode() for name, text in GENERATED_CONFIGURATION.items()}

_MAX_SCAN_COUNT = 4  # In a row, of which two must be equal.
_LAST_CTIME = 2.0**40


class StatDigests(NamedTuple):
    """Of the parts that may be bound."""

    writes: bytes  # Their versions and inodes, and the times of their files, without their caches.
    other_times: bytes  # Of their directories, and of the files that no version covers.

    def is_written_since(self, earlier: "StatDigests", has_all_events: bool) -> bool:
        """Events report every change of a directory, and tell a new cache from others. A file may have other links."""
        return self.writes != earlier.writes if has_all_events else self != earlier


class Scan(Struct, frozen=True):
    id: TreeId
    manifest: Manifest
    roots: list[tuple[bytes, bytes]]  # The path and the source of each TreeRoot.
    # By the path of each part whose live directory, with those below it, shows nothing else.
    bindable_inodes: dict[bytes, int]
    stat_digests: StatDigests
    large_files: dict[bytes, tuple[int, int, int, int]]  # As from get_version, by path, the latest ctime first.
    mounted_large_files: list[bytes]  # The real paths of those that are mount points.
    possible_keys: list[bytes]  # Real paths.
    is_empty: bool
    watched_paths: list[bytes]  # The real directories of the bindable parts.
    cache_paths: list[bytes]  # Those of watched_paths that no version covers.
    skipped_directories: list[bytes]  # The paths of those that the bindable parts show and no tree has.
    # By directory of a mount: the mtime, the ignored names, and the mtime without the changes that came with those.
    directory_ages: dict[bytes, tuple[int, list[bytes], int]]
    walk_digest: bytes = b""  # Empty unless equal stat data will imply equal content.
    times_digest: bytes = b""  # From hash_change_times, before a walk that found walk_digest.
    boot_id: str = ""
    started_at: float = 0  # Monotonic. The scan reflects every earlier change.
    started_ns: int = 0  # The same, as Unix time.

    def get_source(self, path: bytes) -> bytes:
        """Return the real path of the tree's entry at path."""
        return next(source + path.removeprefix(root) for root, source in self.roots if is_below(path, root))


_SCAN_VERSION = 6  # In the file's name too, because the workers of two releases may share a host.
_SCAN_FORMAT = StoredFormat("tree-scan", _SCAN_VERSION, Scan)


class Scanner:
    """salt is random on a filesystem whose stat data does not identify content, and otherwise empty."""

    def __init__(self, cache: TreeCache, name: str, location: TreeLocation, salt: bytes) -> None:
        self._cache = cache
        self._name = name
        self._location = location
        self._salt = salt
        user = os.geteuid(), os.getegid(), os.getgroups(), Path("/proc/self/uid_map").read_text()
        clock = os.path.realpath("/proc/self/ns/time").rpartition("/")[2]
        key = ascii((_SCAN_VERSION, name, location, salt, user, clock))
        self._file_name = f"scan-{sha256(key.encode()).hexdigest()[:32]}"

    def load_scan(self) -> Scan | None:
        """Return the latest scan of any worker, however old."""
        return self._cache.load_value(self._file_name, _SCAN_FORMAT)

    def scan_tree(self, earliest_start: float, suspected_paths: Collection[bytes] = ()) -> Scan:
        """Return a scan that started after earliest_start. Raises OSError or UnreadableEntryError."""
        with self._cache.hold_lock("scan", self._file_name.encode()):
            saved = self.load_scan()
            is_usable = saved and not suspected_paths and self._cache.load_manifest(saved.id.manifest)
            if saved and is_usable and saved.boot_id == read_boot_id() and saved.started_at >= earliest_start:
                return saved
            if not (saved and is_usable and (scan := self._confirm_scan(saved))):
                scan = self._scan_until_equal(saved, suspected_paths)
                self._cache.remove_unused()
            self._cache.save_value(self._file_name, _SCAN_FORMAT, scan)
            return scan

    def _confirm_scan(self, scan: Scan) -> Scan | None:
        if not scan.walk_digest:
            return None
        confirmed = _set_start(scan, time.monotonic(), time.time_ns())
        max_ctime = scan.started_ns / 1e9 - TIMESTAMP_RESOLUTION_S  # The walk is current if no entry is newer.
        if not scan.times_digest and (times_digest := self._hash_change_times(scan, max_ctime)):
            return replace(confirmed, times_digest=times_digest)
        if (times_digest := self._hash_change_times(scan, _LAST_CTIME)) and scan.times_digest:
            return confirmed if times_digest == scan.times_digest else None
        is_unchanged = scan.walk_digest == _hash_directories(self._walk_roots())
        return replace(confirmed, times_digest=times_digest) if is_unchanged else None

    def _hash_change_times(self, scan: Scan, max_ctime: float) -> bytes:
        if self._name != SYSTEM or not self._location.is_local:
            return b""
        with suppress(OSError):
            sources = {root.source for root in self._location.roots}
            sources.update(scan.get_source(part.path) for part in scan.manifest.parts)
            return hash_change_times(sorted(sources), self._location.excluded_paths, max_ctime)
        return b""

    def _scan_until_equal(self, saved: Scan | None, suspected_paths: Collection[bytes]) -> Scan:
        """One scan of a tree that is being upgraded may mix two versions."""
        previous = None
        for _ in range(_MAX_SCAN_COUNT):
            started = time.monotonic(), time.time_ns()
            scan = _set_start(self._build_scan(list(self._walk_roots()), saved, suspected_paths), *started)
            if previous and previous.id.version == scan.id.version:
                return scan
            if confirmed := self._confirm_scan(scan):
                return confirmed
            previous, suspected_paths = scan, ()
        raise OSError(f"it changed during each of {_MAX_SCAN_COUNT} scans")

    def _walk_roots(self) -> Iterator[Directory]:
        for root in self._location.roots:
            yield from walk_tree(root, frozenset(self._location.excluded_paths), self._location.is_local)

    def _build_scan(self, directories: list[Directory], saved: Scan | None, suspected_paths: Collection[bytes]) -> Scan:
        files = {path: (source, file) for path, source, file in _list_files(directories)}
        is_recent = any(is_recently_changed(file.ctime_ns) for _, file in files.values() if not stat.S_ISDIR(file.mode))
        is_system, listed = self._name == SYSTEM, {each.path: each for each in directories}
        ages = {} if is_system else _update_ages(listed.values(), files, saved.directory_ages if saved else {})
        entries, possible_keys = self._list_entries(files, ages, suspected_paths)
        unreadable_paths = files.keys() - {entry.path for entry in entries}
        is_empty = all(stat.S_ISDIR(entry.mode) or entry.is_cache for entry in entries)
        if is_system and b"/etc" in files:
            entries += [_create_generated_entry(path, content) for path, content in GENERATED_FILES.items()]
        roots = [(root.path, root.source) for root in self._location.roots if root.path in files]
        parts = split_parts(entries, dict(roots))
        manifest = Manifest(
            tuple(describe_part(each, self._save_entries(each)) for each in parts.values()),
            self._location.links,
            os.uname().machine if is_system else "",
        )
        reuse_digest = (
            compute_system_reuse_digest(entries, manifest) if is_system else compute_mount_reuse_digest(entries)
        )
        manifest_digest = self._cache.save_object(encode_manifest(manifest))
        hidden_sources = [
            *self._location.excluded_paths,
            *(each.source for each in directories if each.has_omissions),
            *(files[path][0] for path in unreadable_paths if not files[path][1].is_cache),
        ]
        bindable_paths = {path for path in parts if not any(is_below(each, files[path][0]) for each in hidden_sources)}
        versions = [part.version for part in manifest.parts if part.path in bindable_paths]
        large_files = [(entry.path, files[entry.path][1].version) for entry in entries if entry.is_large]
        bindable = [entry for path in sorted(bindable_paths) for entry in parts[path]]
        guarded = [files[entry.path][1] for entry in bindable if _is_guarded(entry)]
        watched = [listed[path] for path in dict.fromkeys(entry.path for entry in bindable) if path in listed]
        watched_paths = {each.source for each in watched}
        skipped = [(each, file) for each in watched for file in each.skipped_files]
        skipped_directories = [each.path + b"/" + file.name for each, file in skipped if stat.S_ISDIR(file.mode)]
        possible_keys += [each.source + b"/" + file.name for each, file in skipped if stat.S_ISREG(file.mode)]
        unversioned = [*(files[entry.path][1] for entry in bindable if entry.is_cache), *(file for _, file in skipped)]
        mount_points = {each.point for each in self._location.filesystems}  # No directory gets a mounted file's events.
        return Scan(
            id=TreeId(compute_version(manifest), manifest_digest, reuse_digest, self._location.list_locations()),
            manifest=manifest,
            roots=roots,
            bindable_inodes={path: files[path][1].inode for path in bindable_paths},
            stat_digests=_compute_stat_digests(guarded, unversioned, [*versions, *skipped_directories]),
            large_files=dict(sorted(large_files, key=lambda item: -item[1][-1])),
            mounted_large_files=[files[path][0] for path, _ in large_files if files[path][0] in mount_points],
            possible_keys=possible_keys,
            is_empty=is_empty,
            watched_paths=sorted(watched_paths | {each for each in mount_points if get_parent(each) in watched_paths}),
            cache_paths=[each.source for each in watched if each.is_cache],
            skipped_directories=skipped_directories,
            directory_ages=ages,
            walk_digest=b"" if is_recent else _hash_directories(directories),
        )

    def _list_entries(
        self,
        files: dict[bytes, tuple[bytes, FileStatus]],
        ages: dict[bytes, tuple[int, list[bytes], int]],
        suspected_paths: Collection[bytes],
    ) -> tuple[list[Entry], list[bytes]]:
        """Return the entries for the readable ones of files, and Scan.possible_keys."""
        regular_files = ((path, file) for path, (_, file) in files.items() if stat.S_ISREG(file.mode))
        large_paths = set() if self._name == SYSTEM else select_large_files(regular_files)
        hashed = dict(item for path, item in files.items() if not (path in large_paths or stat.S_ISDIR(item[1].mode)))
        digests = read_digests(self._cache, self._name, hashed, self._salt, suspected_paths)
        entries = []
        for path, (source, file) in files.items():
            if stat.S_ISDIR(file.mode):
                mtime_ns = ages[path][-1] if path in ages else file.mtime_ns
                entries.append(Entry(path, file.mode, 0, mtime_ns, b"", file.is_cache))
            elif source in digests or (path in large_paths and not file.is_cache and _is_readable(source)):
                size, (digest, _) = file.size * stat.S_ISREG(file.mode), digests.get(source, (b"", False))
                entries.append(Entry(path, file.mode, size, file.mtime_ns, digest, file.is_cache))
            elif self._name != SYSTEM and not file.is_cache and os.path.lexists(source):
                raise UnreadableEntryError(source)
        return entries, [source for source, (_, has_key) in digests.items() if has_key]

    def _save_entries(self, entries: list[Entry]) -> bytes:
        report_progress()
        return self._cache.save_object(encode_entries(entries))


def _set_start(scan: Scan, started_at: float, started_ns: int) -> Scan:
    return replace(scan, boot_id=read_boot_id(), started_at=started_at, started_ns=started_ns)


def _hash_directories(directories: Iterable[Directory]) -> bytes:
    hasher = sha256()
    for directory in directories:
        hasher.update(msgpack.encode(directory))
    return hasher.digest()


def _list_files(directories: Iterable[Directory]) -> Iterator[tuple[bytes, bytes, FileStatus]]:
    """Yield the path, the source and the status of each entry."""
    for directory in directories:
        for file in directory.files:
            suffix = file.name and b"/" + file.name
            yield directory.path + suffix, directory.source + suffix, file


def _is_readable(path: bytes) -> bool:
    """It is not opened, because the other workers of the host would take that for a command's read."""
    report_progress()
    return os.access(path, os.R_OK)


def _create_generated_entry(path: bytes, content: bytes) -> Entry:
    return Entry(path, stat.S_IFREG | 0o644, len(content), 0, sha256(content).digest())


def _update_ages(
    directories: Iterable[Directory],
    files: dict[bytes, tuple[bytes, FileStatus]],
    saved_ages: dict[bytes, tuple[int, list[bytes], int]],
) -> dict[bytes, tuple[int, list[bytes], int]]:
    ages = {}
    for directory in directories:
        mtime_ns, names = files[directory.path][1].mtime_ns, directory.ignored_names
        saved_mtime_ns, saved_names, age_ns = saved_ages.get(directory.path, (None, names, 0))
        is_kept = saved_mtime_ns == mtime_ns or saved_names != names  # As after a new __pycache__.
        ages[directory.path] = mtime_ns, names, age_ns if is_kept else mtime_ns
    return ages


def _is_guarded(entry: Entry) -> bool:
    """Return whether a change of entry, or of its list of entries, can alter the version."""
    return not entry.is_cache or (stat.S_ISDIR(entry.mode) and is_git_reference(entry.path + b"/name"))


def _compute_stat_digests(files: list[FileStatus], unversioned: list[FileStatus], versions: list[bytes]) -> StatDigests:
    writes = [file.inode if stat.S_ISDIR(file.mode) else file.version for file in files]
    ctimes = [*(file.ctime_ns for file in files if stat.S_ISDIR(file.mode)), *(file.ctime_ns for file in unversioned)]
    return StatDigests(*(sha256(msgpack.encode(value)).digest() for value in ((versions, writes), ctimes)))
