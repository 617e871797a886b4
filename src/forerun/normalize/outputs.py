"""Applies filters to all files of an output. These functions block."""

import posixpath
from collections.abc import Callable, Collection, Container

from msgspec.structs import replace

from forerun.normalize.companions import update_checksums, update_indexes
from forerun.normalize.formats import filter_file
from forerun.normalize.reports import MULTIQC_JSON_NAME, MULTIQC_PARQUET_NAME
from forerun.normalize.workspace import Workspace
from forerun.outputs import OutputFile


def apply_filters(
    workspace: Workspace,
    filters: Collection[str],
    input_digests: Container[bytes],
    required_paths: Container[object],
    has_mounted_file: Callable[[bytes, int], bool] = lambda digest, size: False,
) -> None:
    """Raises NormalizationError.

    A copy of an input is reproducible, and its index may be elsewhere, so no filter applies to a file with one of
    input_digests, or with the digest and the size of a mounted file. None removes one of required_paths.
    """
    relocations = {}
    for path, file in workspace.originals.items():
        directory, name = posixpath.split(path)
        if not file.size or file.digest in input_digests:
            continue
        if name == MULTIQC_PARQUET_NAME and "multiqc" in filters and path not in required_paths:
            if posixpath.join(directory, MULTIQC_JSON_NAME) in workspace.files:  # That has the same data.
                del workspace.files[path]
                workspace.filter_names[path].add("multiqc")
            continue
        relocation = filter_file(workspace, path, filters)
        if path in workspace.filter_names and has_mounted_file(file.digest, file.size):  # Few tasks get this far.
            workspace.restore_file(path)
        elif relocation:
            relocations[path] = relocation
    if workspace.filter_names:
        update_indexes(workspace, relocations)
        update_checksums(workspace, lambda digest, size: digest in input_digests or has_mounted_file(digest, size))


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
