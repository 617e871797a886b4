"""The candidates of a partition's ReusePlan, as columns by row."""

from hashlib import sha256
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from forerun.job.arrays import Array, RaggedArray, compute_offsets
from forerun.job.format.codec import Column, unpack_column
from forerun.job.format.result_details import decode_details
from forerun.job.format.reuse import DIGEST_TYPE, SHORT_OUTPUT_TYPE, ReusePlan
from forerun.lineage.tasks import copy_to_array, narrow_integers
from forerun.outputs import DIGEST_BYTES, Output
from forerun.partition.failures.retries import Site
from forerun.sink.records import CommandRecord

Match = tuple[int, int, bytes]  # A vertex, its candidate's row, and the digest of the inputs that it does not omit.


class Result(NamedTuple):
    output: Output | None  # None if only the digest is known.
    command: CommandRecord | None


class CandidateTable:
    """Immutable. It keeps no object for a row, and decodes one on demand."""

    def __init__(self, plan: ReusePlan) -> None:
        self._plan = plan
        row_counts = unpack_column(plan.row_counts)
        self.row_counts = narrow_integers(row_counts)  # By vertex.
        self._first_rows = compute_offsets(row_counts, np.int32)
        self._row_offsets = self._first_rows.data
        self._digests = np.frombuffer(plan.digests, DIGEST_TYPE)
        self._input_digests = np.frombuffer(plan.input_digests, DIGEST_TYPE)

        def read_column(column: Column | None) -> memoryview:
            return narrow_integers(unpack_column(column) if column else np.zeros(len(self._digests), np.int32)).data

        self._is_short = np.frombuffer(plan.has_short_output, np.bool_).copy()
        self._short_indices = compute_offsets(self._is_short, np.int32)
        self._is_short[list(plan.other_outputs)] = False
        # By vertex: whether the first candidate has a short output.
        self.has_short_output = np.append(self._is_short, False)[self._first_rows[:-1]] & (row_counts > 0)
        self._detail_offsets = compute_offsets(np.asarray(read_column(plan.detail_sizes))).data
        self._template_indices = read_column(plan.template_indices)
        self._logs_digest_indices = read_column(plan.logs_digest_indices)

        self.sites = [Site(*each) for each in plan.sites]
        self.workers, self.auditors = read_column(plan.workers), read_column(plan.auditors)  # Indices into sites.
        self.attempt_numbers = copy_to_array(unpack_column(plan.attempts, np.int64))
        self._origins = read_column(plan.origins)

    def get_digest(self, row: int) -> bytes:
        return self._plan.digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES].tobytes()

    def get_origin(self, row: int) -> str:
        return self._plan.job_ids[self._origins[row]]

    def decode_result(self, row: int) -> Result:
        plan, start, end = self._plan, self._detail_offsets[row], self._detail_offsets[row + 1]
        if start == end:
            output = plan.other_outputs.get(row)
            if output is None and plan.has_short_output[row]:
                offset = self._short_indices.item(row) * SHORT_OUTPUT_TYPE.itemsize
                output = plan.short_outputs[offset : offset + SHORT_OUTPUT_TYPE.itemsize].tobytes()
            return Result(output, plan.commands.get(row))
        details = decode_details(plan.details[start:end])
        if command := plan.templates[self._template_indices[row]]:
            command = replace(
                command,
                duration_s=details.duration_s,
                cpu_s=details.cpu_s,
                peak_memory_mb=details.peak_memory_mb,
                logs_digest=plan.logs_digests[self._logs_digest_indices[row]],
                logs_index=details.logs_index,
                source_digests=details.source_digests,
            )
        return Result(plan.other_outputs.get(row, details.output), command)

    def find_row(self, vertex: int, input_digest: bytes) -> int | None:
        """Return the vertex's first candidate that has input_digest."""
        for row in range(self._row_offsets[vertex], self._row_offsets[vertex + 1]):
            if self._plan.input_digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES] == input_digest:
                return row
        return None

    def list_rows_with_digest(self, vertex: int, digest: bytes) -> list[int]:
        rows = range(self._row_offsets[vertex], self._row_offsets[vertex + 1])
        return [row for row in rows if self.get_digest(row) == digest]

    # The remaining methods use the first candidate of each of vertices.

    def compare_inputs(self, vertices: Array, inputs: RaggedArray, digests: Array) -> Array:
        """Return whether each candidate read its row of inputs with digests, which is indexed by vertex."""
        data, bounds = digests.take(inputs.values).tobytes(), pairwise((inputs.offsets * DIGEST_BYTES).tolist())
        actual = np.frombuffer(b"".join([sha256(data[start:end]).digest() for start, end in bounds]), DIGEST_TYPE)
        is_equal: Array = actual == self._input_digests.take(self._first_rows[vertices])
        return is_equal

    def gather_digests(self, vertices: Array) -> Array:
        return self._digests.take(self._first_rows[vertices])

    def list_first_matches(self, vertices: list[int]) -> list[Match]:
        rows = self._first_rows[vertices]
        return list(zip(vertices, rows.tolist(), self._input_digests.take(rows).tolist(), strict=True))
