"""Chooses the time of the members of a task's tar and zip archives."""

from contextlib import suppress
from functools import cached_property

from forerun.normalize import archives
from forerun.normalize.edits import MalformedFileError, compute_crc
from forerun.normalize.reports import FASTQC_MEMBER_SUFFIX
from forerun.normalize.workspace import FORMAT_ERRORS, HEAD_BYTES, Workspace, open_content

_FIRST_TIME = 946_684_800  # 2000-01-01. gzip refuses the time 0, and zip any before 1980.
_LEVEL_COUNT, _TIMES_PER_LEVEL = 64, 1 << 22  # Until 2017, in zip's steps of 2 s.


class ArchiveTimes:
    """A task's archives get one time, which rises with the task's level, so that no index is older than its file.

    It depends on their content, because rsync takes two files of one name, size and time for equal. So an archive
    that repeats the name of another's file gets a time of its own.
    """

    def __init__(self, workspace: Workspace, level: int) -> None:
        self._workspace, self._level = workspace, min(level, _LEVEL_COUNT - 1)

    def get_time(self, path: str) -> int:
        """Raises one of FORMAT_ERRORS for a damaged archive."""
        crc = self._crcs[path] if path in self._crcs else self._summarize_archive(path).crc
        return _FIRST_TIME + 2 * (self._level * _TIMES_PER_LEVEL + crc % _TIMES_PER_LEVEL)

    @cached_property
    def _crcs(self) -> dict[str, int]:
        shared_crcs, own_crcs, seen_names = dict[str, int](), dict[str, int](), set[bytes]()
        for path in self._workspace.originals:
            with suppress(*FORMAT_ERRORS):
                crc, names = self._summarize_archive(path)
                (shared_crcs if seen_names.isdisjoint(names) else own_crcs)[path] = crc
                seen_names |= names
        shared_crc = compute_crc(each.to_bytes(4) for each in shared_crcs.values())
        return dict.fromkeys(shared_crcs, shared_crc) | own_crcs

    def _summarize_archive(self, path: str) -> archives.Summary:
        with self._workspace.open_file(self._workspace.originals[path]) as file:
            head = open_content(file).read(HEAD_BYTES)
            file.seek(0)
            if head.startswith(archives.TAR_MAGIC, archives.TAR_MAGIC_OFFSET):
                return archives.summarize_tar(open_content(file))
            if head.startswith(archives.ZIP_MAGIC):
                return archives.summarize_zip(file, FASTQC_MEMBER_SUFFIX)
        raise MalformedFileError("it is no archive")
