"""Keeps the indexes and other offsets into the changed files valid, or raises NormalizationError."""

import posixpath
import re
from collections import defaultdict
from contextlib import suppress

from forerun.normalize.compression import GZIP_MAGIC, compress_bgzf, compress_gzip, is_bgzf
from forerun.normalize.cram import CRAM_MAGICS
from forerun.normalize.edits import NormalizationError
from forerun.normalize.indexes import INDEX_FORMATS, IndexFormat
from forerun.normalize.offsets import INTEGER, OffsetFinder
from forerun.normalize.relocation import Relocation
from forerun.normalize.workspace import FORMAT_ERRORS, HEAD_BYTES, Workspace, open_content

REMEDY = "create it in a later task, or set `normalize` to [] for this one"

_INDEX_HEAD_BYTES = 128
_CRAI_LINE = re.compile(rb"(?:-?\d+\t){3}(\d{1,19})\t\d+\t\d+\n")


def update_indexes(workspace: Workspace, relocations: dict[str, Relocation]) -> dict[str, str]:
    """Return the path of the file that each relocated index belongs to."""
    moved_paths = {path for path in workspace.filter_names if path in relocations or _has_moved(workspace, path)}
    paths_by_size, data_paths = defaultdict[bytes, list[str]](list), dict[str, str]()
    for path in sorted(moved_paths):
        if (size := workspace.originals[path].size) != workspace.files[path].size:
            paths_by_size[b"%d" % size].append(path)
    for path in list(workspace.files) if moved_paths else ():
        stem, suffix = posixpath.splitext(path)
        recognized_format = _recognize_index(workspace, path, relocations)
        if not (index_format := recognized_format or INDEX_FORMATS.get(suffix)):
            if path not in moved_paths:
                _check_sizes(workspace, path, paths_by_size)
                if stem in relocations and _may_be_index(workspace, path, relocations[stem]):
                    raise build_error(workspace, path, stem, "it may be an index in a format that is not supported")
            continue
        names = (stem + each for each in ("", *index_format.data_suffixes))
        kinds = {each: _get_kind(workspace, each) for each in names if each != path and each in workspace.files}
        data_path = next((each for each in kinds if kinds[each] in index_format.kinds), None)
        rival_paths = [each for each in kinds if data_path and kinds[each] == kinds[data_path]]
        if len(rival_paths) > 1 and data_path != stem:
            for other_path in sorted(moved_paths.intersection(rival_paths)):
                raise build_error(workspace, path, other_path, f"this index may belong to any of {rival_paths}")
        if data_path in moved_paths or (not data_path and suffix and stem in moved_paths):
            _relocate_index(workspace, path, index_format, data_path or stem, relocations.get(data_path or stem))
            data_paths[path] = data_path or stem
        elif not data_path and (recognized_format or not index_format.magic):
            for other_path in (each for each in relocations if relocations[each].kind in index_format.kinds):
                raise build_error(workspace, path, other_path, "this index may belong to it, under another name")
    return data_paths


def check_block_tables(workspace: Workspace, relocations: dict[str, Relocation], offsets: OffsetFinder) -> None:
    for path, relocation in relocations.items():
        has_moved = relocation.is_recompressed or relocation.old_end != relocation.new_end
        if relocation.kind == "bgzf" and has_moved and (table_path := offsets.find_block_table(path)):
            raise build_error(workspace, table_path, path, "it holds offsets of that file's compressed blocks")


def _has_moved(workspace: Workspace, path: str) -> bool:
    """Return whether any byte may have another offset than in the original."""
    if path not in workspace.files or workspace.filter_names[path] == {"gzip"}:
        return False
    is_resized = workspace.files[path].size != workspace.originals[path].size
    return is_resized or workspace.read_head(path).startswith(GZIP_MAGIC)


def _check_sizes(workspace: Workspace, path: str, paths_by_size: dict[bytes, list[str]]) -> None:
    """A size is not replaced like a digest, because an equal number may be a coincidence."""
    text = workspace.read_text(path) if paths_by_size else b""
    for size in sorted(paths_by_size.keys() & set(INTEGER.findall(text))):
        for data_path in paths_by_size[size]:
            if (name := posixpath.basename(data_path)) in path or name.encode() in text or text.strip() == size:
                raise build_error(workspace, path, data_path, f"it holds that file's old size, {size.decode()}")


def _may_be_index(workspace: Workspace, path: str, relocation: Relocation) -> bool:
    """Return whether the file is binary, or starts with text that holds the old offset of the first record."""
    with suppress(*FORMAT_ERRORS), workspace.open_file(workspace.files[path]) as file:
        head = open_content(file).read(HEAD_BYTES)
        return b"\0" in head or b"%d" % relocation.first_record_offset in INTEGER.findall(head)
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
        raise build_error(workspace, path, data_path, "this index is not supported for a file of that format")
    head = workspace.read_head(path)
    try:
        with workspace.open_file(workspace.files[path]) as file:
            chunks = index_format.relocate(open_content(file), relocation)
            if head.startswith(GZIP_MAGIC):
                chunks = compress_bgzf(chunks) if is_bgzf(head) else compress_gzip(chunks)
            workspace.replace_content(path, chunks, workspace.filter_names[data_path])
    except FORMAT_ERRORS as error:
        raise build_error(workspace, path, data_path, f"this index is invalid: {error}") from error


def build_error(workspace: Workspace, path: str, data_path: str, reason: str) -> NormalizationError:
    return NormalizationError(
        f"normalize: the filters {sorted(workspace.filter_names[data_path])} change output {data_path!r}, and cannot "
        f"keep output {path!r} valid, because {reason}; {REMEDY}"
    )
