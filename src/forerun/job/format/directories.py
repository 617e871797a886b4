"""The manifest of an external directory: one blob that every task which names the directory shares."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence

from msgspec import Struct, structs

from forerun.formats import StoredFormat
from forerun.job.format.spec import CommandSpec, ExternalDirectory, ExternalFile

# A job of partition-graph 3 or earlier has only the order of its files' times. They are dated from 1990 in that order.
_FIRST_RANK_MTIME_NS = 631_152_000 * 10**9
_RANK_INTERVAL_NS = 1024 * 10**9


class DirectoryManifest(Struct):
    files: list[ExternalFile]  # Sorted by name, which is relative to the directory.
    # Of each file, link and directory, by what its name adds to the directory's: "" for that itself, or else "/a/b".
    mtimes_ns: dict[str, int] = {}
    mtime_ranks: list[int] = []  # Only in version 1: for each of files, from 1; 0 for a directory.
    versions: list[str] = []  # Of a Source's regular files. Since version 3.


DIRECTORY_FORMAT = StoredFormat("directory-manifest", 3, DirectoryManifest, oldest_version=1)


def format_listing(files: Iterable[ExternalFile]) -> bytes:
    """docs/job-file.md defines this form, so that a reader of the ledger can recompute a directory's digest."""
    return "".join(map(_format_listing_entry, files)).encode()


def parse_listing(listing: bytes) -> list[bytes]:
    """Return the digests of the regular files."""
    fields = listing.decode().split("\0")
    pairs = zip(fields[:-1:2], fields[1::2], strict=True)
    return [bytes.fromhex(value.removesuffix("*")) for name, value in pairs if not name.endswith("/")]


def _format_listing_entry(file: ExternalFile) -> str:
    if file.is_directory:
        return f"{file.name}\0{file.link_target or ''}\0"
    return f"{file.name}\0{file.digest.hex()}{'*' * file.executable}\0"


def prefix_names(directory_name: str, files: Sequence[ExternalFile]) -> list[ExternalFile]:
    return [structs.replace(file, name=f"{directory_name}/{file.name}") for file in files]


def resolve_directory(directory: ExternalDirectory, blob: bytes) -> DirectoryManifest:
    """Decode the manifest of directory. Both files and mtimes_ns get names in the working directory."""
    manifest = DIRECTORY_FORMAT.decode(blob)
    files = prefix_names(directory.name, manifest.files)
    mtimes_ns = {directory.name + suffix: mtime_ns for suffix, mtime_ns in manifest.mtimes_ns.items()}
    first_ranks, offsets = zip((0, 0), *directory.rank_offsets, strict=True)
    ranks = [rank + offsets[bisect_right(first_ranks, rank) - 1] for rank in manifest.mtime_ranks]
    return DirectoryManifest(files, mtimes_ns or _convert_ranks(files, ranks, 1))


def resolve_mtimes(spec: CommandSpec) -> dict[str, int]:
    """Return spec.mtimes_ns, for a spec of any stored version."""
    ranks = spec.mtime_ranks or [0] * len(spec.files)
    return spec.mtimes_ns or _convert_ranks(spec.files, ranks, len(spec.files) + 1)


def _convert_ranks(files: Sequence[ExternalFile], ranks: Sequence[int], stride: int) -> dict[str, int]:
    return {
        file.name.removesuffix("/"): _FIRST_RANK_MTIME_NS + rank * _RANK_INTERVAL_NS // stride
        for file, rank in zip(files, ranks, strict=True)
    }
