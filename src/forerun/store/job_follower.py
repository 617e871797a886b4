"""Follows the jobs in the records, and decodes only those that have changed."""

from forerun.store import tables
from forerun.store.catalog import StoredJob
from forerun.store.ordering.table import RecordReader


class JobFollower:
    def __init__(self) -> None:
        self._job_values: dict[str, bytes] = {}
        self._segment_values: dict[str, bytes] = {}

    def read_changes(self, records: RecordReader) -> dict[int, StoredJob | None]:
        """Return, by key, the jobs that have changed since the previous call, with None for a deleted one."""
        job_values, segment_values = records.copy_values(tables.JOBS), records.copy_values(tables.SEGMENTS)
        keys = set(map(int, _find_changed_keys(self._job_values, job_values)))
        keys.update(tables.parse_log_key(key)[0] for key in _find_changed_keys(self._segment_values, segment_values))
        changes = {key: _read_job(records, key) for key in sorted(keys)}
        self._job_values, self._segment_values = job_values, segment_values
        return changes


def _find_changed_keys(previous: dict[str, bytes], current: dict[str, bytes]) -> set[str]:
    return set() if previous == current else {key for key, _ in previous.items() ^ current.items()}


def _read_job(records: RecordReader, key: int) -> StoredJob | None:
    if (assignment := tables.get_assignment(records, key)) is None:
        return None
    log_keys = (tables.format_log_key(key, partition) for partition in range(assignment.job.partition_count))
    segments = (segment for log_key in log_keys for segment in records.get_record(tables.SEGMENTS, log_key) or ())
    return StoredJob(assignment.job, [segment.digest for segment in segments])
