"""Turns the stat data of a tree into its entries, reading each version of a file once per host. Everything blocks."""

import os
import stat
from collections.abc import Collection
from contextlib import suppress
from hashlib import blake2b, sha256
from itertools import chain, islice

from forerun.concurrency import split_batches
from forerun.formats import StoredFormat
from forerun.worker.command.files import drop_cached_pages, is_recently_changed
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import count_progress, map_in_threads, measure_progress, report_progress
from forerun.worker.trees.content import hash_readable_file
from forerun.worker.trees.file_process import MIN_PROCESS_FILE_COUNT, run_in_process
from forerun.worker.trees.walk import FileStatus

_MAX_CONCURRENCY = 16  # Even on fewer cores, because a first hash mostly waits for the disk.
_BATCH_FILE_COUNT = 32
_MIN_SPARE_DIGEST_COUNT = 1000
# By _compute_key: a file's digest or a link's target, and whether it may hold a private key.
_DIGESTS_FORMAT = StoredFormat("tree-digests", 1, dict[bytes, tuple[bytes, bool]])


def read_digests(
    cache: TreeCache, name: str, files: dict[bytes, FileStatus], salt: bytes, suspected_paths: Collection[bytes]
) -> dict[bytes, tuple[bytes, bool]]:
    """files has regular files and links by their real paths. The result lacks the unreadable ones.

    A digest that was saved with another salt is not used, and those at suspected_paths are read from the disk.
    """
    file_name = f"digests-{sha256(os.fsencode(name)).hexdigest()[:32]}"
    keys = {path: _compute_key(path, file, salt) for path, file in files.items()}
    with cache.hold_lock("digests", file_name.encode()):
        saved = cache.load_value(file_name, _DIGESTS_FORMAT) or {}
        digests = {path: saved.pop(key) for path, key in keys.items() if key in saved}
        for path in digests.keys() & suspected_paths:
            drop_cached_pages(path)
            del digests[path]
        if missing_paths := [path for path in files if path not in digests]:
            recent_paths = {path for path in missing_paths if is_recently_changed(files[path].ctime_ns)}
            try:
                with measure_progress(name, "hashes", sum(files[path].size for path in missing_paths)):
                    _add_digests(digests, missing_paths, files)
            finally:  # The spare ones serve workers of this host that have other files under the same name.
                current = {keys[path]: digest for path, digest in digests.items() if path not in recent_paths}
                spare = islice(saved.items(), max(len(files), _MIN_SPARE_DIGEST_COUNT))
                cache.save_value(file_name, _DIGESTS_FORMAT, current | dict(spare))
    return digests


def _add_digests(digests: dict[bytes, tuple[bytes, bool]], paths: list[bytes], files: dict[bytes, FileStatus]) -> None:
    def hash_share(share: list[bytes]) -> None:
        is_long = len(share) >= MIN_PROCESS_FILE_COUNT
        results = run_in_process([(path, None) for path in share]) if is_long else map(hash_readable_file, share)
        for path, result in zip(share, results, strict=True):
            count_progress(files[path].size)
            if result:
                digests[path] = result

    for path in filter(lambda path: stat.S_ISLNK(files[path].mode), paths):
        report_progress()
        with suppress(FileNotFoundError, NotADirectoryError):
            digests[path] = os.readlink(path), False
    batches = split_batches((path for path in paths if stat.S_ISREG(files[path].mode)), _BATCH_FILE_COUNT)
    shares = (list(chain(*batches[index::_MAX_CONCURRENCY])) for index in range(min(_MAX_CONCURRENCY, len(batches))))
    map_in_threads(hash_share, shares, _MAX_CONCURRENCY)


def _compute_key(path: bytes, file: FileStatus, salt: bytes) -> bytes:
    version = b"%s\0%d %d %d %d %s" % (path, file.inode, file.size, file.mtime_ns, file.ctime_ns, salt)
    return blake2b(version, digest_size=16).digest()
