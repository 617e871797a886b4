"""Recognizes a file by its content, and applies the filters of its format."""

from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from typing import IO

from forerun.normalize import archives
from forerun.normalize.archive_times import ArchiveTimes
from forerun.normalize.compression import GZIP_MAGIC, compress_gzip, is_bgzf, read_gzip_header
from forerun.normalize.cram import CRAM_MAGICS, find_cram_edit
from forerun.normalize.edits import Edit, apply_edits, peek_edits
from forerun.normalize.headers import find_header_edits, has_text_header
from forerun.normalize.indexes import TRIBBLE_MAGIC, relocate_tribble
from forerun.normalize.names import COMMAND_LINES
from forerun.normalize.offsets import OffsetFinder
from forerun.normalize.relocation import Relocation, rewrite_bgzf
from forerun.normalize.reports import FASTQC_MEMBER_SUFFIX, edit_fastqc_member, find_report, iterate_report_edits
from forerun.normalize.workspace import FORMAT_ERRORS, HEAD_BYTES, Workspace, open_content


def filter_file(
    workspace: Workspace, path: str, filters: Collection[str], offsets: OffsetFinder, times: ArchiveTimes
) -> Relocation | None:
    """Return where the records have moved, if an index could follow them.

    A file in which a filter meets damage stays as it is, so that its readers notice the damage too.
    """
    with suppress(*FORMAT_ERRORS), ExitStack() as files:
        return _FileEditor(workspace, path, filters, files).apply_filters(offsets, times)
    workspace.restore_file(path)
    return None


class _FileEditor:
    def __init__(self, workspace: Workspace, path: str, filters: Collection[str], files: ExitStack) -> None:
        self._workspace, self._path, self._filters, self._files = workspace, path, filters, files
        self._head = workspace.read_head(path)

    def apply_filters(self, offsets: OffsetFinder, times: ArchiveTimes) -> Relocation | None:
        head, relocation = self._head, None
        content_head = open_content(self._open_file()).read(HEAD_BYTES) if head.startswith(GZIP_MAGIC) else head
        if content_head.startswith(archives.TAR_MAGIC, archives.TAR_MAGIC_OFFSET):
            if "tar" in self._filters and not is_bgzf(head):
                mtime = times.get_time(self._path)
                self._edit_content({"tar"}, archives.iterate_tar_edits(open_content(self._open_file()), mtime))
        elif head.startswith(archives.ZIP_MAGIC):
            edit_report = partial(archives.iterate_member_edits, suffix=FASTQC_MEMBER_SUFFIX)
            self._edit_file("fastqc", partial(edit_report, edit_member=edit_fastqc_member))
            self._edit_file("zip", lambda file: archives.iterate_zip_edits(file, times.get_time(self._path)))
        elif head.startswith(CRAM_MAGICS):
            if edit := find_cram_edit(self._open_file(), self._filters):
                relocation = Relocation("cram", self._workspace.files[self._path].size, edit.size, len(edit.data))
                self._edit_content(self._select_header_filters("sam"), [edit])
        elif head.startswith(TRIBBLE_MAGIC):
            if "vcf" in self._filters:
                self._workspace.replace_content(self._path, relocate_tribble(self._open_file(), None), {"vcf"})
        elif report := find_report(self._path, head):
            self._edit_file(report.filter_name, partial(iterate_report_edits, report=report))
        else:
            relocation = self._edit_header(content_head, offsets)
        if head.startswith(GZIP_MAGIC) and not is_bgzf(head):
            self._edit_file("gzip", archives.iterate_gzip_edits)
        return relocation

    def _edit_header(self, content_head: bytes, offsets: OffsetFinder) -> Relocation | None:
        header = find_header_edits(content_head, open_content(self._open_file()), self._filters)
        is_moving = header and header.edits and not header.has_fixed_size and has_text_header(content_head)
        if header and is_moving and offsets.has_offset_column(self._path, header.edits[0].offset):
            # Executions whose values differ in length then fail their audit, and otherwise every offset is valid.
            header = find_header_edits(content_head, open_content(self._open_file()), self._filters, keeps_length=True)
        if not (header and header.edits):
            return None
        names = self._select_header_filters("vcf" if content_head.startswith((b"##", b"BCF")) else "sam")
        size = self._workspace.files[self._path].size
        if is_bgzf(self._head):
            relocation = Relocation("bgzf", size)
            self._workspace.replace_content(self._path, rewrite_bgzf(self._open_file(), header, relocation), names)
            return relocation
        self._edit_content(names, header.edits)
        if self._head.startswith(GZIP_MAGIC) or not header.size_change:
            return None
        return Relocation("plain", size, header.end, header.end + header.size_change)

    def _select_header_filters(self, name: str) -> set[str]:
        return {name, COMMAND_LINES}.intersection(self._filters)

    def _edit_content(self, filter_names: set[str], edits: Iterable[Edit]) -> None:
        """edits apply to the uncompressed content."""
        if remaining_edits := peek_edits(edits):
            chunks = apply_edits(open_content(self._open_file()), remaining_edits)
            if self._head.startswith(GZIP_MAGIC):
                chunks = compress_gzip(chunks, read_gzip_header(self._open_file()))
            self._workspace.replace_content(self._path, chunks, filter_names)

    def _edit_file(self, filter_name: str, iterate_edits: Callable[[IO[bytes]], Iterator[Edit]]) -> None:
        if filter_name in self._filters and (edits := peek_edits(iterate_edits(self._open_file()))):
            self._workspace.replace_content(self._path, apply_edits(self._open_file(), edits), {filter_name})

    def _open_file(self) -> IO[bytes]:
        return self._files.enter_context(self._workspace.open_file(self._workspace.files[self._path]))
