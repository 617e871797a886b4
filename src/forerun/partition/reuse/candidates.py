"""The candidates of a partition's ReusePlan, as columns by row."""

from hashlib import sha256
from itertools import pairwise

import numpy as np

from forerun.job.arrays import Array, RaggedArray, compute_offsets
from forerun.job.format.codec import unpack_column
from forerun.job.format.reuse import DIGEST_TYPE, SHORT_OUTPUT_TYPE, ReusePlan
from forerun.lineage.tasks import copy_to_array
from forerun.outputs import DIGEST_BYTES, Output
from forerun.partition.failures.retries import Site

Match = tuple[int, int, bytes]  # A vertex, its candidate's row, and the digest of the inputs that it does not omit.


class CandidateTable:
    """Immutable."""

    def __init__(self, plan: ReusePlan) -> None:
        self.row_counts = unpack_column(plan.row_counts)  # By vertex.
        self._first_rows = compute_offsets(self.row_counts)
        self._row_offsets = copy_to_array(self._first_rows)
        self._digests, self._input_digests = bytes(plan.digests), bytes(plan.input_digests)

        has_bytes = np.frombuffer(plan.has_short_output, np.bool_).copy()
        outputs = np.full(len(has_bytes), None, object)
        outputs[has_bytes] = np.frombuffer(plan.short_outputs, SHORT_OUTPUT_TYPE)
        self.outputs: list[Output | None] = outputs.tolist()
        for row, output in plan.other_outputs.items():
            self.outputs[row], has_bytes[row] = output, type(output) is bytes
        # By vertex: whether the first candidate's output is a value without files.
        self.has_bytes = np.append(has_bytes, False)[self._first_rows[:-1]] & (self.row_counts > 0)

        sites = [Site(*each) for each in plan.sites]
        self.workers = list(map(sites.__getitem__, unpack_column(plan.workers).tolist()))
        self.auditors = list(map(sites.__getitem__, unpack_column(plan.auditors).tolist()))
        self.attempt_numbers = copy_to_array(unpack_column(plan.attempts, np.int64))
        self.origins = list(map(plan.job_ids.__getitem__, unpack_column(plan.origins).tolist()))

    def get_digest(self, row: int) -> bytes:
        return self._digests[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES]

    def find_row(self, vertex: int, input_digest: bytes) -> int | None:
        """Return the vertex's first candidate that has input_digest."""
        for row in range(self._row_offsets[vertex], self._row_offsets[vertex + 1]):
            if self._input_digests.startswith(input_digest, row * DIGEST_BYTES):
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
        is_equal: Array = actual == np.frombuffer(self._input_digests, DIGEST_TYPE).take(self._first_rows[vertices])
        return is_equal

    def gather_results(self, vertices: Array) -> tuple[Array, list[Output | None]]:
        """Return the digests and the outputs."""
        rows = self._first_rows[vertices]
        return np.frombuffer(self._digests, DIGEST_TYPE).take(rows), list(map(self.outputs.__getitem__, rows.tolist()))

    def list_first_matches(self, vertices: list[int]) -> list[Match]:
        rows = self._first_rows[vertices]
        input_digests = np.frombuffer(self._input_digests, DIGEST_TYPE).take(rows)
        return list(zip(vertices, rows.tolist(), input_digests.tolist(), strict=True))
