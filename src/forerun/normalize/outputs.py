"""Applies filters to all files of an output. These functions block."""

import posixpath
from collections.abc import Callable, Collection, Container

from msgspec.structs import replace

from forerun.normalize.archive_times import ArchiveTimes
from forerun.normalize.checksums import ChecksumUpdater
from forerun.normalize.companions import check_block_tables, update_indexes
from forerun.normalize.formats import filter_file
from forerun.normalize.offsets import OffsetFinder
from forerun.normalize.reports import MULTIQC_JSON_NAME, MULTIQC_PARQUET_NAME
from forerun.normalize.workspace import Workspace
from forerun.outputs import OutputFile


def apply_filters(
    workspace: Workspace,
    filters: Collection[str],
    input_digests: Container[bytes],
    selectors: Collection[Callable[[str], bool]],
    has_mounted_file: Callable[[bytes, int], bool] = lambda digest, size: False,
    level: int = 0,
) -> None:
    """Raises NormalizationError. Each of selectors tests whether one entry of the task's `outputs` matches a path.

    A copy of an input is reproducible, and its index may be elsewhere, so no filter applies to a file with one of
    input_digests, or with the digest and the size of a mounted file. A file whose digest is in such a copy is
    reproducible too. An index proves nothing, because many files have the same. level is the task's depth in its job.
    """

    def is_input(digest: bytes, size: int) -> bool:
        return digest in input_digests or has_mounted_file(digest, size)

    limits: dict[str, set[str]] = {}  # By path, the only filters that may apply.
    offsets, times = OffsetFinder(workspace), ArchiveTimes(workspace, level)
    while True:
        relocations = {}
        for path, file in workspace.originals.items():
            if not file.size or file.digest in input_digests:
                continue
            names = limits[path].intersection(filters) if path in limits else filters
            if "multiqc" in names and _is_redundant(workspace, path, selectors):
                del workspace.files[path]
                workspace.filter_names[path].add("multiqc")
                continue
            relocation = filter_file(workspace, path, names, offsets, times)
            if path in workspace.filter_names and has_mounted_file(file.digest, file.size):  # Few tasks get this far.
                workspace.restore_file(path)
            elif relocation:
                relocations[path] = relocation
        if not workspace.filter_names:
            return
        data_paths = update_indexes(workspace, relocations)
        checksums = ChecksumUpdater(workspace, is_input)
        new_limits = {path: {"gzip"} if each else set() for path, each in checksums.find_fixed_files().items()}
        for path, data_path in data_paths.items():
            if path in new_limits:
                new_limits[data_path] = set()
        if not any(workspace.filter_names.get(path, set()) - names for path, names in new_limits.items()):
            check_block_tables(workspace, relocations, offsets)
            checksums.update_listings()
            return checksums.check_other_checksums()
        limits |= new_limits
        workspace.restore_files()


def _is_redundant(workspace: Workspace, path: str, selectors: Collection[Callable[[str], bool]]) -> bool:
    """Return whether path is MultiQC's Parquet file, and was only collected along with its equal JSON data."""
    directory, name = posixpath.split(path)
    json_path = posixpath.join(directory, MULTIQC_JSON_NAME)
    if name != MULTIQC_PARQUET_NAME or json_path not in workspace.files:
        return False
    return all(matches(json_path) for matches in selectors if matches(path))


def list_output_files(workspace: Workspace, inline_bytes: int) -> list[OutputFile]:
    """Return the files. Which of them are inline depends only on their present sizes, so it is equal in the audit."""
    files = []
    for file in workspace.files.values():
        if file.size <= inline_bytes:
            inline_bytes -= file.size
            with workspace.open_file(file) as reader:
                file = replace(file, data=reader.read())
        elif file.data is not None:
            workspace.write_blob([file.data])
            file = replace(file, data=None)
        files.append(file)
    return files
