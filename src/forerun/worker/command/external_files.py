"""Divides a task's external files into large directories, each of which is one mount, and single files."""

from bisect import bisect_left
from dataclasses import dataclass, field
from typing import NamedTuple

from forerun.job.spec import CommandSpec, ExternalFile, list_output_rules
from forerun.worker.command.in_place import InPlaceFile, InPlaceVerifier
from forerun.worker.command.in_place_directories import InPlaceDirectory, InPlaceDirectoryVerifier

# A directory with up to this many files is staged file by file, so adding an index to it needs no restart.
MAX_SEPARATE_FILE_COUNT = 256
# A stored directory is copied once per worker. One with larger files takes less time and space as a mount per file.
_MAX_MEAN_STORED_BYTES = 256 << 10


class FileList(NamedTuple):
    files: tuple[ExternalFile, ...] = ()
    mtime_ranks: tuple[int, ...] = ()  # Of each of files, or 0.


@dataclass
class ExternalLayout:
    """Each key is a name in the working directory."""

    single_files: FileList = field(default_factory=FileList)
    in_place_files: dict[str, InPlaceFile] = field(default_factory=dict)  # Among single_files.
    in_place_directories: dict[str, InPlaceDirectory] = field(default_factory=dict)
    stored_directories: dict[str, FileList] = field(default_factory=dict)


class ExternalFileResolver:
    """Lays out the external files of one worker's executions, and checks those that are in place."""

    def __init__(self) -> None:
        self._file_verifier = InPlaceVerifier()
        self._directory_verifier = InPlaceDirectoryVerifier(self._file_verifier)

    async def resolve_files(self, spec: CommandSpec, mounts_directories: bool) -> ExternalLayout:
        """Raise ExecutionError if an in-place file differs from its pin."""
        layout = ExternalLayout(FileList(tuple(spec.files), tuple(spec.mtime_ranks) or (0,) * len(spec.files)))
        if mounts_directories and len(spec.files) > MAX_SEPARATE_FILE_COUNT:
            await self._extract_directories(layout, [rule.path for rule in list_output_rules(spec.outputs)])
        layout.in_place_files = await self._file_verifier.verify_files(layout.single_files.files)
        return layout

    async def verify_unchanged(self, layout: ExternalLayout) -> None:
        """Raise ExecutionError if the command may have seen other in-place files than the pinned ones."""
        await self._file_verifier.verify_unchanged(layout.single_files.files, layout.in_place_files)
        for directory in layout.in_place_directories.values():
            await self._directory_verifier.verify_unchanged(directory)

    async def _extract_directories(self, layout: ExternalLayout, output_paths: list[str]) -> None:
        """Move the outermost directories that can be mounted whole out of single_files, which are sorted by name."""
        files, ranks = layout.single_files
        single_indices = []
        inspected_prefixes = set()
        start = 0
        while start < len(files):
            name = files[start].name
            prefixes = (name[: index + 1] for index, character in enumerate(name) if character == "/")
            if (prefix := next((each for each in prefixes if each not in inspected_prefixes), None)) is None:
                single_indices.append(start)
                start += 1
                continue
            inspected_prefixes.add(prefix)
            end = bisect_left(files, f"{prefix[:-1]}0", start, key=lambda file: file.name)  # "0" follows "/".
            if end - start <= MAX_SEPARATE_FILE_COUNT or any(path.startswith(prefix) for path in output_paths):
                continue
            if await self._add_directory(layout, prefix[:-1], FileList(files[start:end], ranks[start:end])):
                start = end
        layout.single_files = FileList(
            tuple(files[index] for index in single_indices), tuple(ranks[index] for index in single_indices)
        )

    async def _add_directory(self, layout: ExternalLayout, name: str, entries: FileList) -> bool:
        if any(file.shared_path for file in entries.files):
            if directory := await self._directory_verifier.verify_directory(name, entries.files):
                layout.in_place_directories[name] = directory
            return directory is not None
        if sum(file.size for file in entries.files) > len(entries.files) * _MAX_MEAN_STORED_BYTES:
            return False
        if has_files := any(file.is_stored for file in entries.files):
            layout.stored_directories[name] = entries
        return has_files
