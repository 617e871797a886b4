"""The verified results of an earlier job, as columns by row."""

from array import array
from collections.abc import Iterable
from typing import TypeVar

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import IN_SINK, ON_WORKERS, LogColumns
from forerun.job.arrays import Array, RaggedArray, compute_offsets
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.job.format.result_details import decode_details
from forerun.job.format.reuse import DIGEST_TYPE, SHORT_OUTPUT_TYPE
from forerun.outputs import Output

T = TypeVar("T")


class SourceJob:
    """Only the log is read, so a superseded or unverified result is never seen. A *row* is committed or revocable."""

    def __init__(self, graph: JobGraph, parts: list[LogColumns]) -> None:
        """Takes the large columns out of parts."""
        tasks = _move_column(parts, "tasks")
        self.graph = graph
        self.rows = np.full(len(graph), -1, np.int32)  # By task index.
        self.rows[tasks] = np.arange(len(tasks))
        self.attempts = _move_column(parts, "attempts")
        self.digests = _move_column(parts, "digests").view(DIGEST_TYPE)
        self.input_digests = _move_column(parts, "input_digests").view(DIGEST_TYPE)
        self.locations = _move_column(parts, "locations")
        is_in_sink = (graph.flags[tasks] & PUBLISH_FLAG > 0) & _move_column(parts, "is_committed").view(np.bool_)
        self.locations[is_in_sink & (self.locations == ON_WORKERS)] = IN_SINK
        self.has_domains = _move_column(parts, "has_domains").view(np.bool_)
        self.has_sources = _move_column(parts, "has_sources").view(np.bool_)

        self.short_outputs = _move_column(parts, "short_outputs").view(SHORT_OUTPUT_TYPE)
        self.has_short_output = _move_column(parts, "has_short_output").view(np.bool_)
        self.short_output_indices = compute_offsets(self.has_short_output, np.int32)
        self.details = RaggedArray(_move_column(parts, "detail_sizes"), _move_column(parts, "details"))
        self.templates, self.template_indices = _merge_tables((each.templates, each.template_indices) for each in parts)
        self.logs_digests, self.logs_digest_indices = _merge_tables(
            (each.logs_digests, each.logs_digest_indices) for each in parts
        )
        self.sites, self.workers = _merge_tables((each.site_indices, each.workers) for each in parts)
        _, self.auditors = _merge_tables((each.site_indices, each.auditors) for each in parts)

        self.job_ids: list[str] = []
        self.origins = np.zeros(len(tasks), np.int32)  # Indices into job_ids.
        for job_id, reused_tasks in (item for part in parts for item in part.reused_from.items()):
            self.origins[self.rows[np.asarray(reused_tasks)]] = len(self.job_ids)
            self.job_ids.append(job_id)

    def decode_source_digests(self, row: int) -> tuple[bytes, ...]:
        return decode_details(self.details.get_row(row).data).source_digests

    def decode_output(self, row: int) -> Output | None:
        if self.has_short_output[row]:
            short_output: bytes = self.short_outputs[self.short_output_indices[row]].tobytes()
            return short_output
        return decode_details(self.details.get_row(row).data).output if self.details.lengths[row] else None


def _move_column(parts: list[LogColumns], name: str) -> Array:
    """Concatenate a column of parts, and free each part's as soon as it is copied."""
    first = np.asarray(getattr(parts[0], name))
    bounds = compute_offsets(np.array([len(getattr(part, name)) for part in parts])).tolist()
    column = np.empty(bounds[-1], first.dtype)
    for part, start, end in zip(parts, bounds, bounds[1:], strict=False):
        column[start:end] = np.asarray(vars(part).pop(name))
    return column


def _merge_tables(parts: Iterable[tuple[Iterable[T], "array[int]"]]) -> tuple[list[T], Array]:
    """Each part is a table and a column of indices into it. Return the distinct values, and one column into those."""
    merged: dict[T, int] = {}
    columns = [
        np.array([merged.setdefault(value, len(merged)) for value in table], np.int32).take(indices)
        for table, indices in parts
    ]
    return list(merged), np.concatenate(columns)
