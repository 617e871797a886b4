"""Pins the external files of command tasks by digest."""

import hashlib
import os
import stat
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError, Executor
from itertools import islice
from pathlib import Path

from forerun.job import limits
from forerun.job.arrays import RaggedArray
from forerun.job.paths import find_path_violation
from forerun.job.schema import LineError, quote_value
from forerun.job.spec import CommandSpec, ExternalFile, encode_command
from forerun.job.table import TaskTable

# For each regular file of a source: the suffix of its name, and its real path. A suffix that ends in "/" comes with
# nothing for an empty directory, and with the target for a link to a directory.
Listing = list[tuple[str, str]]
FileContent = tuple[bytes, int, bool, int]  # SHA-256, size, whether the file is executable, and mtime_ns.

HASH_BLOCK_BYTES = 1 << 20
_MIN_THREADED_HASH_BYTES = 256 << 10  # With smaller files, threads lose more time to the GIL than they gain.
_REMEDY = "list a large directory in `mounts`, or pass an archive"


def pin_files(table: TaskTable, base_directory: Path, executor: Executor) -> tuple[dict[bytes, Path], RaggedArray]:
    """Write the external files into table.specs.

    Return the paths of those that the stores must hold, and the specs without mtime_ranks, which identify the job.
    """
    if not table.file_declarations:
        return {}, table.specs
    # Every source is listed before any is hashed, so that a missing file is reported at once.
    listings, first_rows = _list_sources(table, base_directory)
    contents = _hash_files(table, first_rows, executor)
    stored_paths: dict[bytes, str] = {}
    specs: dict[int, bytes] = {}
    ranked_specs: dict[int, bytes] = {}
    for declaration, rows in table.file_declarations.items():
        files = []
        mtimes: dict[str, int] = {}
        for name, source in declaration:
            for suffix, path in listings[source.path]:
                if suffix and (violation := find_path_violation(name + suffix.removesuffix("/"))):
                    raise table.create_error(rows[0], f"files: {quote_value(name + suffix)} {violation}")
                if suffix.endswith("/"):
                    files.append(ExternalFile(name + suffix, path.encode(), 0))
                    continue
                digest, size, executable, mtimes[name + suffix] = contents[path]
                files.append(ExternalFile(name + suffix, digest, size, executable, path if source.in_place else None))
                if not source.in_place:
                    stored_paths.setdefault(digest, path)
        files.sort(key=lambda file: file.name)
        ranks_by_mtime = {mtime: rank for rank, mtime in enumerate(sorted(set(mtimes.values())), 1)}
        ranks = [0 if file.is_directory else ranks_by_mtime[mtimes[file.name]] for file in files]
        for row in rows:
            spec = table.decode_spec(row)
            assert isinstance(spec, CommandSpec)
            spec.files = files
            specs[row] = encode_command(spec)
            if len(mtimes) > 1:
                spec.mtime_ranks = ranks
                ranked_specs[row] = encode_command(spec)
    unranked_specs = table.specs = table.replace_specs(specs)
    table.specs = table.replace_specs(ranked_specs)
    return {digest: Path(path) for digest, path in stored_paths.items()}, unranked_specs


def pin_file(name: str, path: Path) -> ExternalFile:
    """Describe one stored file, or raise OSError or ValueError."""
    digest, size, _, _ = _hash_file(str(path), threading.Event())
    return ExternalFile(name, digest, size)


def _list_sources(table: TaskTable, base_directory: Path) -> tuple[dict[str, Listing], dict[str, int]]:
    """Return the listing of each declared path, and the first row that uses each real path."""
    listings: dict[str, Listing] = {}
    first_rows: dict[str, int] = {}
    total_count = 0
    for declaration, rows in table.file_declarations.items():
        for _, source in declaration:
            if source.path not in listings:
                try:
                    listings[source.path] = _list_source(base_directory, source.path)
                except (OSError, ValueError) as error:
                    raise _create_file_error(table, rows[0], source.path, error) from error
                for suffix, real_path in listings[source.path]:
                    if not suffix.endswith("/"):
                        first_rows.setdefault(real_path, rows[0])
        file_count = sum(len(listings[source.path]) for _, source in declaration)
        total_count += file_count * len(rows)
        if file_count > limits.MAX_FILE_COUNT:
            raise table.create_error(rows[0], f"files: more than {limits.MAX_FILE_COUNT:,} files; {_REMEDY}")
        if total_count > limits.MAX_TOTAL_FILE_COUNT:
            reason = f"more than {limits.MAX_TOTAL_FILE_COUNT:,} files, summed over all tasks"
            raise table.create_error(rows[0], f"files: {reason}; {_REMEDY}")
    return listings, first_rows


def _hash_files(table: TaskTable, first_rows: dict[str, int], executor: Executor) -> dict[str, FileContent]:
    cancelled = threading.Event()
    contents = {}
    try:
        futures = {}
        for path in first_rows:
            if os.path.getsize(path) < _MIN_THREADED_HASH_BYTES:
                contents[path] = _hash_file(path, cancelled)
            else:
                futures[path] = executor.submit(_hash_file, path, cancelled)
        for path, future in futures.items():
            contents[path] = future.result()
    except (OSError, ValueError) as error:
        raise _create_file_error(table, first_rows[path], path, error) from error
    finally:
        cancelled.set()  # After an error or Ctrl-C, no thread reads a large file to its end.
    return contents


def _list_source(base_directory: Path, path: str) -> Listing:
    if not path:
        raise ValueError("the path is empty")
    real_path = _resolve_path(os.path.join(base_directory, path))
    listing = list(islice(_walk_files("", real_path, ()), limits.MAX_FILE_COUNT + 1))
    if all(suffix.endswith("/") for suffix, _ in listing):
        raise ValueError("the directory contains no files")
    for entry in listing:
        "".join(entry).encode()  # Raises for a file name that is not UTF-8.
    return listing


def _walk_files(suffix: str, real_path: str, ancestors: tuple[str, ...]) -> Iterator[tuple[str, str]]:
    """Yield the entries of the Listing of real_path, following symbolic links."""
    mode = os.stat(real_path).st_mode
    if stat.S_ISREG(mode):
        yield suffix, real_path
    elif not stat.S_ISDIR(mode):
        raise ValueError(f"{real_path!r} is neither a regular file nor a directory")
    elif names := sorted(os.listdir(real_path)):
        root = ancestors[0] if ancestors else real_path
        for name in names:
            path = os.path.join(real_path, name)
            child = _resolve_path(path) if os.path.islink(path) else path
            if child in (*ancestors, real_path):
                raise ValueError(f"{path!r} leads back to {child!r} and forms a loop")
            if child != path and real_path == root + suffix and child.startswith(f"{root}/") and os.path.isdir(child):
                # If this link were expanded, `find` would list every file of its target twice.
                yield f"{suffix}/{name}/", os.path.relpath(child, real_path)
            else:
                yield from _walk_files(f"{suffix}/{name}", child, (*ancestors, real_path))
    else:
        yield f"{suffix}/", ""


def _resolve_path(path: str) -> str:
    try:
        return os.path.realpath(path, strict=True)
    except OSError as error:
        if not os.path.islink(path):
            raise
        raise ValueError(
            f"cannot follow the symbolic link {path!r} to {os.readlink(path)!r}: {error.strerror}"
        ) from error


def _hash_file(path: str, cancelled: threading.Event) -> FileContent:
    digest = hashlib.sha256()
    with open(path, "rb", buffering=0) as file:
        before = os.fstat(file.fileno())
        while block := file.read(HASH_BLOCK_BYTES):
            if cancelled.is_set():
                raise CancelledError
            digest.update(block)
        if (file.tell(), os.fstat(file.fileno()).st_mtime_ns) != (before.st_size, before.st_mtime_ns):
            raise ValueError("the file changed while it was read")
    return digest.digest(), before.st_size, bool(before.st_mode & stat.S_IXUSR), before.st_mtime_ns


def _create_file_error(table: TaskTable, row: int, path: str, error: Exception) -> LineError:
    return table.create_error(row, f"files: cannot read {quote_value(path)}: {error}")
