"""Dates the staged files of an execution, equally on every worker. See journal/command-timestamps.md."""

from dataclasses import dataclass
from itertools import groupby

from forerun.worker.cache.blob_files import STAGED_MTIME_S
from forerun.worker.command.files import FileContent

MAX_SMALL_FILE_BYTES = 64 << 10  # Copying a small file costs less than mounting it.
NS_PER_S = 10**9
STAGED_MTIME_NS = STAGED_MTIME_S * NS_PER_S

_RANKED_MTIME_NS = STAGED_MTIME_NS - 14 * 86_400 * NS_PER_S  # Leaves room for a million files before the inputs.
_INDEX_SUFFIXES = ("bai", "crai", "csi", "tbi", "fai", "gzi", "idx", "dict")


@dataclass(slots=True)
class StagedFile:
    name: str  # In the working directory.
    content: FileContent
    digest: bytes
    size: int
    is_executable: bool
    mtime_rank: int = 0  # Among the task's external files at submission, or 0 if it has none.
    mtime_ns: int = STAGED_MTIME_NS
    is_in_place: bool = False
    has_unique_mtime: bool = False  # If set, no other task could share a copy.

    @property
    def is_small(self) -> bool:
        return self.size <= MAX_SMALL_FILE_BYTES

    @property
    def mode(self) -> int:
        return 0o755 if self.is_executable else 0o644  # Writable, so that a copy made with cp is too.


def assign_modification_times(files: list[StagedFile], anchor_rank: int, real_times: dict[int, int]) -> None:
    """Set the mtime_ns of each of files that is not in place.

    anchor_rank, if not 0, is that of a shared directory. real_times, by rank, are the times that the command must see.
    """
    _separate_equal_sizes([file for file in files if not (file.mtime_rank or file.is_in_place)])
    if ranked_files := [file for file in files if file.mtime_rank and not file.is_in_place]:
        # Executions share a mounted file only if they date it alike, so the times start from the largest one.
        anchor_rank = anchor_rank or max(ranked_files, key=lambda file: file.size).mtime_rank
        for file in ranked_files:
            file.mtime_ns = _RANKED_MTIME_NS + (file.mtime_rank - anchor_rank) * NS_PER_S
        if real_times:
            _interleave_with_real_times(ranked_files, real_times)


def _separate_equal_sizes(files: list[StagedFile]) -> None:
    """Date different files of one size apart, or rsync and Python's filecmp would take them for equal.

    A companion, such as x.bai or x.bam.md5, is never older than x.bam.
    """
    if len({file.size for file in files}) == len(files):
        return
    latest_by_size: dict[int, StagedFile] = {}
    latest_times_by_stem: dict[str, int] = {}
    for (root, _), group in groupby(sorted(files, key=_get_companion_order), _get_companion_order):
        stem = root.partition(".")[0]
        earliest_ns = latest_times_by_stem.setdefault(stem, STAGED_MTIME_NS)
        for file in group:
            other = latest_by_size.get(file.size, file)
            file.mtime_ns = max(earliest_ns, other.mtime_ns + NS_PER_S * (other.digest != file.digest))
            latest_by_size[file.size] = file
            latest_times_by_stem[stem] = max(latest_times_by_stem[stem], file.mtime_ns)


def _get_companion_order(file: StagedFile) -> tuple[str, bool]:
    root, _, suffix = file.name.rpartition("/")[2].rpartition(".")
    return root or suffix, suffix in _INDEX_SUFFIXES


def _interleave_with_real_times(files: list[StagedFile], real_times: dict[int, int]) -> None:
    """Date the stored files that were newer than an in-place file after it. real_times are by rank."""
    first_rank = min(real_times)
    newer_files = [file for file in files if file.mtime_rank >= first_rank]
    if not newer_files:
        return
    times: dict[int, int] = {}
    end_rank, end_ns = max(file.mtime_rank for file in newer_files) + 1, None
    for start_rank, start_ns in sorted(real_times.items(), reverse=True):
        step_ns = NS_PER_S if end_ns is None else min(NS_PER_S, max(1, (end_ns - start_ns) // (end_rank - start_rank)))
        times |= {rank: start_ns + (rank - start_rank) * step_ns for rank in range(start_rank, end_rank)}
        end_rank, end_ns = start_rank, start_ns
    for file in newer_files:
        file.mtime_ns, file.has_unique_mtime = times[file.mtime_rank], file.mtime_rank not in real_times
