"""Keeps the indexes and checksums of the changed files valid, or raises NormalizationError."""

import hashlib
import posixpath
import re
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from graphlib import TopologicalSorter
from itertools import product
from pathlib import PurePosixPath

from forerun.normalize.compression import GZIP_MAGIC, compress_bgzf, compress_gzip, is_bgzf
from forerun.normalize.cram import CRAM_MAGICS
from forerun.normalize.edits import NormalizationError, iterate_chunks
from forerun.normalize.indexes import INDEX_FORMATS, IndexFormat
from forerun.normalize.relocation import Relocation
from forerun.normalize.workspace import FORMAT_ERRORS, HEAD_BYTES, Workspace, open_content
from forerun.outputs import OutputFile

MAX_CHECKSUM_FILE_BYTES = 4 << 20

_INTEGER = re.compile(rb"(?<![\w.])\d+(?!\w|\.\d)")
_INDEX_HEAD_BYTES = 128
_CRAI_LINE = re.compile(rb"(?:-?\d+\t){3}(\d{1,19})\t\d+\t\d+\n")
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
    paths_by_size = defaultdict[bytes, list[str]](list)
    for path in sorted(moved_paths & workspace.files.keys()):
        if (size := workspace.originals[path].size) != workspace.files[path].size:
            paths_by_size[b"%d" % size].append(path)
    for path in list(workspace.files) if moved_paths else ():
        stem, suffix = posixpath.splitext(path)
        recognized_format = _recognize_index(workspace, path, relocations)
        if not (index_format := recognized_format or INDEX_FORMATS.get(suffix)):
            if path not in moved_paths:
                _check_sizes(workspace, path, paths_by_size)
                if stem in relocations and _may_be_index(workspace, path, relocations[stem]):
                    raise _build_error(workspace, path, stem, "it may be an index in a format that is not supported")
            continue
        names = (stem + each for each in ("", *index_format.data_suffixes))
        kinds = {each: _get_kind(workspace, each) for each in names if each != path and each in workspace.files}
        data_path = next((each for each in kinds if kinds[each] in index_format.kinds), None)
        rival_paths = [each for each in kinds if data_path and kinds[each] == kinds[data_path]]
        if len(rival_paths) > 1 and data_path != stem:
            for other_path in sorted(moved_paths.intersection(rival_paths)):
                raise _build_error(workspace, path, other_path, f"this index may belong to any of {rival_paths}")
        if data_path in moved_paths or (not data_path and suffix and stem in moved_paths):
            _relocate_index(workspace, path, index_format, data_path or stem, relocations.get(data_path or stem))
        elif not data_path and (recognized_format or not index_format.magic):
            for other_path in (each for each in relocations if relocations[each].kind in index_format.kinds):
                raise _build_error(workspace, path, other_path, "this index may belong to it, under another name")


def _check_sizes(workspace: Workspace, path: str, paths_by_size: dict[bytes, list[str]]) -> None:
    """A size is not replaced like a digest, because an equal number may be a coincidence."""
    text = _read_text(workspace, path) if paths_by_size else b""
    for size in sorted(paths_by_size.keys() & _INTEGER.findall(text)):
        for data_path in paths_by_size[size]:
            if (name := posixpath.basename(data_path)) in path or name.encode() in text:
                raise _build_error(workspace, path, data_path, f"it holds that file's old size, {size.decode()}")


def _may_be_index(workspace: Workspace, path: str, relocation: Relocation) -> bool:
    """Return whether the file is binary, or starts with text that holds the old offset of the first record."""
    with suppress(*FORMAT_ERRORS), workspace.open_file(workspace.files[path]) as file:
        head = open_content(file).read(HEAD_BYTES)
        return b"\0" in head or b"%d" % relocation.first_record_offset in _INTEGER.findall(head)
    return True


def _recognize_index(workspace: Workspace, path: str, relocations: dict[str, Relocation]) -> IndexFormat | None:
    """A CRAI file has no magic number, but it is compressed, and starts with the offset of the first container."""
    with suppress(*FORMAT_ERRORS), workspace.open_file(workspace.files[path]) as file:
        head = (content := open_content(file)).read(_INDEX_HEAD_BYTES)
        if content is not file and (match := _CRAI_LINE.match(head)):
            has_data = any((each.kind, each.old_end) == ("cram", int(match[1])) for each in relocations.values())
            return INDEX_FORMATS[".crai"] if has_data else None
        return next((each for each in INDEX_FORMATS.values() if each.magic == head[:4]), None)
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


def update_checksums(workspace: Workspace, is_input: Callable[[bytes, int], bool]) -> None:
    """Replace each digest of a changed file, or of its uncompressed content, in the small text files.

    Those may be listed in others in turn. is_input takes a SHA-256 and a size.
    """

    @cache
    def hash_file(file: OutputFile, algorithm: str, is_inflated: bool) -> tuple[bytes, int]:
        """Return the digest and the size."""
        if algorithm == "sha256" and not is_inflated:
            return file.digest, file.size
        hasher, size = hashlib.new(algorithm, usedforsecurity=False), 0
        with workspace.open_file(file) as reader:
            for chunk in iterate_chunks(open_content(reader) if is_inflated else reader):
                hasher.update(chunk)
                size += len(chunk)
        return hasher.digest(), size

    def compute_digest(file: OutputFile, algorithm: str, is_inflated: bool) -> bytes:
        return hash_file(file, algorithm, is_inflated)[0].hex().encode()

    def add_sources(paths: set[str], is_inflated: bool) -> None:
        lengths = {len(digest) for each in listings.values() for digest in each if digest not in sources}
        for path, algorithm in product(paths, (name for length in lengths for name in _ALGORITHMS[length])):
            with suppress(*FORMAT_ERRORS):
                digest = compute_digest(workspace.originals[path], algorithm, is_inflated)
                sources.setdefault(digest, []).append((path, algorithm, is_inflated))

    listings = {path: digests for path in workspace.files if (digests := _list_digests(workspace, path))}
    sources: dict[bytes, list[tuple[str, str, bool]]] = {}  # By a digest of the original, the arguments that gave it.
    add_sources(workspace.files.keys() & {*workspace.filter_names, *listings}, False)
    edited_paths = workspace.files.keys() & {path for path, each in workspace.filter_names.items() if each != {"gzip"}}
    add_sources({path for path in edited_paths if workspace.read_head(path).startswith(GZIP_MAGIC)}, True)
    listed_paths = {
        path: {source for each in digests for source, _, _ in sources.get(each, ())}
        for path, digests in listings.items()
    }

    def replace_digest(match: re.Match[bytes]) -> bytes:
        files = sources.get(old_digest := match[0].lower(), [])
        digests = {compute_digest(workspace.files[path], algorithm, each) for path, algorithm, each in files}
        if any(each and is_input(*hash_file(workspace.originals[path], "sha256", True)) for path, _, each in files):
            digests.add(old_digest)  # It may describe the input that the task has compressed.
        if len(digests) > 1:
            paths = sorted({path for path, _, _ in files})
            raise NormalizationError(f"normalize: the outputs {paths} had one checksum, or an input's; {_REMEDY}")
        digest = next(iter(digests), old_digest)
        return match[0] if digest == old_digest else digest.upper() if match[0].isupper() else digest

    for path in TopologicalSorter(listed_paths).static_order():
        if names := {name for each in listed_paths.get(path, ()) for name in workspace.filter_names.get(each, ())}:
            workspace.replace_content(path, [_DIGEST.sub(replace_digest, _read_text(workspace, path))], names)
    for path in workspace.files:
        for data_path in sorted(_list_described_paths(workspace, path) - listed_paths.get(path, set())):
            if data_path in workspace.filter_names and data_path != path:
                raise _build_error(workspace, path, data_path, "it has no MD5, SHA-1, SHA-2 or BLAKE2b digest of that")


def _list_digests(workspace: Workspace, path: str) -> set[bytes]:
    return {each.lower() for each in _DIGEST.findall(_read_text(workspace, path)) if len(each) in _ALGORITHMS}


def _list_described_paths(workspace: Workspace, path: str) -> set[str]:
    """Return the paths that the file may describe, if its name is that of a signature or a list of checksums.

    A name that is no output in the file's own directory is relative to a directory above or below that.
    """
    (stem, suffix), (directory, name) = posixpath.splitext(path), posixpath.split(path)
    if suffix not in _SIGNATURE_SUFFIXES and not _CHECKSUM_NAME.search(name):
        return set()
    words = re.findall(r"[^\s*()]+", _read_text(workspace, path).decode(errors="replace"))
    words.append(posixpath.basename(stem).removeprefix("."))  # As in Hadoop's `.x.bam.crc`.
    paths = {posixpath.normpath(word): posixpath.normpath(posixpath.join(directory, word)) for word in words}
    other_names = {word for word, each in paths.items() if each not in workspace.originals}
    other_paths = (
        str(each)
        for each in map(PurePosixPath, workspace.filter_names)
        for parent in each.parents
        if str(each.relative_to(parent)) in other_names
        and (parent.is_relative_to(directory) or PurePosixPath(directory).is_relative_to(parent))
    )
    return {stem, *paths.values(), *other_paths}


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
