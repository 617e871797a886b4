"""Keeps the indexes and checksums of the changed files valid, or raises NormalizationError."""

import hashlib
import posixpath
import re
from collections import defaultdict
from contextlib import suppress
from functools import cache
from graphlib import TopologicalSorter

from forerun.normalize.compression import GZIP_MAGIC, compress_bgzf, compress_gzip, is_bgzf
from forerun.normalize.cram import CRAM_MAGICS
from forerun.normalize.edits import NormalizationError, iterate_chunks
from forerun.normalize.indexes import INDEX_FORMATS, IndexFormat
from forerun.normalize.relocation import Relocation
from forerun.normalize.workspace import FORMAT_ERRORS, Workspace, open_content
from forerun.outputs import OutputFile

MAX_CHECKSUM_FILE_BYTES = 4 << 20

_OTHER_INDEX_SUFFIXES = (".fai", ".gbi", ".pbi", ".sbi", ".splitting-bai", ".ssi", ".bni")
_SIGNATURE_SUFFIXES = (".asc", ".sig", ".sign", ".minisig", ".p7s")
_CHECKSUM_NAME = re.compile(
    r"(?i)(?:^|[._-])(?:md5|sha\d*|b[23]|blake\w*|xxh\d*|crc\w*|sfv|(?:md5|sha\d*|b[23]|ck|check)?sums?)(?:\.txt)?$"
)
_DIGEST = re.compile(rb"(?<![0-9A-Za-z])[0-9A-Fa-f]{32,128}(?![0-9A-Za-z])")
_ALGORITHMS = {
    32: ["md5"],
    40: ["sha1"],
    56: ["sha224"],
    64: ["sha256"],
    96: ["sha384"],
    128: ["sha512", "blake2b"],
}  # By the number of hexadecimal digits.
_REMEDY = "create it in a later task, or set `normalize` to [] for this one"


def update_indexes(workspace: Workspace, relocations: dict[str, Relocation]) -> None:
    # The filter `gzip` moves nothing.
    moved_paths = {path for path, names in workspace.filter_names.items() if names != {"gzip"}}
    for path in list(workspace.files) if moved_paths else ():
        stem, suffix = posixpath.splitext(path)
        if suffix in _OTHER_INDEX_SUFFIXES and stem in moved_paths:
            raise _build_error(workspace, path, stem, "the format of this index is not supported")
        recognized_format = _recognize_index(workspace, path)
        if not (index_format := INDEX_FORMATS.get(suffix, recognized_format)):
            continue
        names = (stem + each for each in ("", *index_format.data_suffixes))
        candidates = [each for each in names if each != path and each in workspace.files]
        data_path = next((each for each in candidates if _get_kind(workspace, each) in index_format.kinds), None)
        if data_path in moved_paths or (not data_path and suffix and stem in moved_paths):
            _relocate_index(workspace, path, index_format, data_path or stem, relocations.get(data_path or stem))
        elif not data_path and (recognized_format or not index_format.magic):
            for other_path in (each for each in relocations if relocations[each].kind in index_format.kinds):
                raise _build_error(workspace, path, other_path, "this index may belong to it, under another name")


def _recognize_index(workspace: Workspace, path: str) -> IndexFormat | None:
    with suppress(*FORMAT_ERRORS), workspace.open_file(workspace.files[path]) as file:
        magic = open_content(file).read(4)
        return next((each for each in INDEX_FORMATS.values() if each.magic == magic), None)
    return None


def _get_kind(workspace: Workspace, path: str) -> str:
    """Return what Relocation.kind would be."""
    return "bgzf" if is_bgzf(head := workspace.read_head(path)) else "cram" if head.startswith(CRAM_MAGICS) else "plain"


def _relocate_index(
    workspace: Workspace, path: str, index_format: IndexFormat, data_path: str, relocation: Relocation | None
) -> None:
    if not relocation or relocation.kind not in index_format.kinds:
        raise _build_error(workspace, path, data_path, "this index is not supported for a file of that format")
    head = workspace.read_head(path)
    try:
        with workspace.open_file(workspace.files[path]) as file:
            chunks = index_format.relocate(open_content(file), relocation)
            if head.startswith(GZIP_MAGIC):
                chunks = compress_bgzf(chunks) if is_bgzf(head) else compress_gzip(chunks)
            workspace.replace_content(path, chunks, workspace.filter_names[data_path])
    except FORMAT_ERRORS as error:
        raise _build_error(workspace, path, data_path, f"this index is invalid: {error}") from error


def update_checksums(workspace: Workspace) -> None:
    """Replace each digest of a changed file in the small text files, which may be listed in others in turn."""

    @cache
    def compute_digest(file: OutputFile, algorithm: str) -> bytes:
        if algorithm == "sha256":
            return file.digest.hex().encode()
        hasher = hashlib.new(algorithm, usedforsecurity=False)
        with workspace.open_file(file) as reader:
            for chunk in iterate_chunks(reader):
                hasher.update(chunk)
        return hasher.hexdigest().encode()

    lengths = {path: set(map(len, _DIGEST.findall(_read_text(workspace, path)))) for path in workspace.files}
    listing_paths = [path for path, each in lengths.items() if each & _ALGORITHMS.keys()]
    algorithms = [name for length in set().union(*lengths.values()) for name in _ALGORITHMS.get(length, ())]
    sources = defaultdict[bytes, list[tuple[str, str]]](list)  # By a digest of the original: its path and algorithm.
    for path in workspace.files.keys() & {*workspace.filter_names, *listing_paths}:
        for algorithm in algorithms:
            sources[compute_digest(workspace.originals[path], algorithm)].append((path, algorithm))
    listed_paths = {
        path: {source for each in _DIGEST.findall(_read_text(workspace, path)) for source, _ in sources[each.lower()]}
        for path in listing_paths
    }

    def replace_digest(match: re.Match[bytes]) -> bytes:
        files = sources[old_digest := match[0].lower()]
        digests = {compute_digest(workspace.files[path], algorithm) for path, algorithm in files}
        if len(digests) > 1:
            raise NormalizationError(f"normalize: the outputs {sorted(dict(files))} had one checksum; {_REMEDY}")
        digest = next(iter(digests), old_digest)
        return match[0] if digest == old_digest else digest.upper() if match[0].isupper() else digest

    for path in TopologicalSorter(listed_paths).static_order():
        if names := {name for each in listed_paths.get(path, ()) for name in workspace.filter_names.get(each, ())}:
            workspace.replace_content(path, [_DIGEST.sub(replace_digest, _read_text(workspace, path))], names)
    for path in workspace.files:
        for data_path in sorted(_list_described_paths(workspace, path) - listed_paths.get(path, set())):
            if data_path in workspace.filter_names and data_path != path:
                raise _build_error(workspace, path, data_path, "it has no MD5, SHA-1, SHA-2 or BLAKE2b digest of that")


def _list_described_paths(workspace: Workspace, path: str) -> set[str]:
    """Return the paths that the file may describe, if its name is that of a signature or a list of checksums."""
    (stem, suffix), (directory, name) = posixpath.splitext(path), posixpath.split(path)
    if suffix not in _SIGNATURE_SUFFIXES and not _CHECKSUM_NAME.search(name):
        return set()
    words = re.findall(r"[^\s*()]+", _read_text(workspace, path).decode(errors="replace"))
    words.append(posixpath.basename(stem).removeprefix("."))  # As in Hadoop's `.x.bam.crc`.
    return {stem, *(posixpath.normpath(posixpath.join(directory, word)) for word in words)}


def _read_text(workspace: Workspace, path: str) -> bytes:
    """Return no bytes for a large or binary file."""
    if workspace.files[path].size > MAX_CHECKSUM_FILE_BYTES or b"\0" in workspace.read_head(path):
        return b""
    with workspace.open_file(workspace.files[path]) as file:
        return b"" if b"\0" in (text := file.read()) else text


def _build_error(workspace: Workspace, path: str, data_path: str, reason: str) -> NormalizationError:
    return NormalizationError(
        f"normalize: the filters {sorted(workspace.filter_names[data_path])} change output {data_path!r}, and cannot "
        f"keep output {path!r} valid, because {reason}; {_REMEDY}"
    )
