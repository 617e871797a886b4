"""The manifest of an external directory: one blob that every task which names the directory shares."""

from bisect import bisect_right
from collections.abc import Sequence
from operator import attrgetter

from msgspec import Struct, structs

from forerun.formats import StoredFormat
from forerun.job.format.spec import CommandSpec, ExternalDirectory, ExternalFile


class DirectoryManifest(Struct):
    files: list[ExternalFile]  # Sorted by name, which is relative to the directory.
    mtime_ranks: list[int]  # For each of files, from 1; 0 for a directory.


DIRECTORY_FORMAT = StoredFormat("directory-manifest", 1, DirectoryManifest)


def prefix_names(directory_name: str, files: Sequence[ExternalFile]) -> list[ExternalFile]:
    return [structs.replace(file, name=f"{directory_name}/{file.name}") for file in files]


def resolve_directory(directory: ExternalDirectory, blob: bytes) -> DirectoryManifest:
    """Decode the manifest of directory, with names in the working directory and ranks among the task's directories."""
    manifest = DIRECTORY_FORMAT.decode(blob)
    first_ranks, offsets = zip((0, 0), *directory.rank_offsets, strict=True)
    ranks = [rank + offsets[bisect_right(first_ranks, rank) - 1] for rank in manifest.mtime_ranks]
    return DirectoryManifest(prefix_names(directory.name, manifest.files), ranks)


def expand_directories(spec: CommandSpec, manifests: Sequence[DirectoryManifest]) -> CommandSpec:
    """Return spec with the entries of its directories in files, and with consecutive mtime_ranks.

    manifests has the result of resolve_directory for each of spec.directories.
    """
    files, ranks = list(spec.files), list(spec.mtime_ranks)
    stride = len(spec.files) + 1
    for manifest in manifests:
        files += manifest.files
        ranks += [rank * stride for rank in manifest.mtime_ranks]
    dense_ranks = {rank: index for index, rank in enumerate(sorted({0, *ranks}))}
    order = sorted(range(len(files)), key=list(map(attrgetter("name"), files)).__getitem__)
    return structs.replace(
        spec, files=[files[index] for index in order], mtime_ranks=[dense_ranks[ranks[index]] for index in order]
    )
