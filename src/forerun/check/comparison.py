"""Compares two outputs of a task, and tries the filters on those that differ. Everything here blocks."""

import re
from collections.abc import Callable, Collection, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO

from forerun.check.report import FileDifference
from forerun.job.format.spec import OutputRule
from forerun.normalize.edits import NormalizationError
from forerun.normalize.names import AUTO_FILTERS, COMMAND_LINES
from forerun.normalize.outputs import apply_filters
from forerun.normalize.reports import find_report, iterate_report_edits
from forerun.normalize.workspace import FORMAT_ERRORS, HEAD_BYTES, OpenFile, Workspace, open_content
from forerun.outputs import OutputFile
from forerun.worker.command.filters import list_selectors
from forerun.worker.difference import EXCERPT_HEADING, describe_file_difference, list_differing_files

SCANNED_BYTES = 1 << 16  # At the start of each file, for the date.
MAX_DESCRIBED_FILE_COUNT = 20


def read_start(file: IO[bytes]) -> bytes:
    """Return the part of the uncompressed content that is scanned for the date, and close file."""
    with file, suppress(*FORMAT_ERRORS):
        return open_content(file).read(SCANNED_BYTES)
    return b""


@dataclass(frozen=True)
class Comparison:
    open_file: OpenFile
    directory: Path  # For temporary files.
    filters: Collection[str]  # Those that the task has.
    input_digests: Container[bytes]
    outputs: Collection[str | OutputRule]
    date_pattern: re.Pattern[bytes]
    is_given: Callable[[bytes], bool]  # Whether a date occurs in the task's definition or inputs.

    def list_differences(self, outputs: list[list[OutputFile]]) -> list[FileDifference]:
        """One that no filter removes is described as the filters of `auto` leave it."""
        descriptions = self._describe_files([Workspace(each, self.open_file, self.directory) for each in outputs])
        fixes: dict[str, list[str]] = {}
        remainders: dict[str, str] = {}
        for names in AUTO_FILTERS, AUTO_FILTERS | {COMMAND_LINES}:
            if descriptions.keys() <= fixes.keys():
                break
            with TemporaryDirectory(dir=self.directory) as directory, suppress(NormalizationError):
                workspaces = [Workspace(each, self.open_file, Path(directory)) for each in outputs]
                for workspace in workspaces:
                    apply_filters(workspace, {*names, *self.filters}, self.input_digests, list_selectors(self.outputs))
                remaining = self._describe_files(workspaces)
                remainders = remainders or remaining
                for path in descriptions.keys() - remaining.keys() - fixes.keys():
                    fixes[path] = sorted({name for each in workspaces for name in each.filter_names.get(path, ())})
        return [
            FileDifference(path, text if path in fixes else remainders.get(path, text), fixes.get(path, []))
            for path, text in descriptions.items()
        ]

    def _describe_files(self, workspaces: list[Workspace]) -> dict[str, str]:
        """Return a description of each file that differs or may differ, by path."""
        first, second = (list(each.files.values()) for each in workspaces)
        owners = {file.digest: each for each in workspaces for file in each.files.values()}
        descriptions: dict[str, str] = {}
        for pair in list_differing_files(first, second):
            is_shown = len(descriptions) < MAX_DESCRIBED_FILE_COUNT
            text = describe_file_difference(
                pair, (lambda file: owners[file.digest].open_file(file)) if is_shown else None
            )
            sentence, _, excerpt = text.partition(f"\n{EXCERPT_HEADING}")
            is_binary = "\N{REPLACEMENT CHARACTER}" in excerpt
            descriptions[next(filter(None, pair)).path] = sentence if is_binary else sentence + excerpt
        for file in (each for each in first if each.path not in descriptions):
            if text := self._describe_equal_file(workspaces[0], file):
                descriptions[file.path] = f"output {file.path!r} {text}"
        return descriptions

    def _describe_equal_file(self, workspace: Workspace, file: OutputFile) -> str:
        """Return why file is equal only by chance, if it is."""
        texts = [file.path.encode()]
        if file.digest not in self.input_digests:
            texts.append(read_start(workspace.open_file(file)))
            with workspace.open_file(file) as reader:
                report = find_report(file.path, reader.read(HEAD_BYTES))
                if report and (edit := next(iterate_report_edits(reader, report), None)):
                    reader.seek(edit.offset)
                    return (
                        f"holds a value of this execution, such as its duration\n{_format_line(reader.read(edit.size))}"
                    )
        line = self._find_dated_line(texts)
        return line and f"holds the date in UTC, and so changes at midnight\n{line}"

    def _find_dated_line(self, texts: Iterable[bytes]) -> str:
        for match in (each for text in texts for each in self.date_pattern.finditer(text)):
            if not self.is_given(match[0]):
                before, after = match.string[: match.start()][-100:], match.string[match.start() :][:100]
                return _format_line(before.rpartition(b"\n")[2] + after.partition(b"\n")[0])
        return ""


def _format_line(line: bytes) -> str:
    return "< " + re.sub(rb"[^\t -~]", b".", line.strip()).decode()
