"""A partition's own samples, and its view of the job's CostTable by vertex (journal/step-costs.md)."""

from math import isnan
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forerun.costs import samples
from forerun.costs.samples import BUCKET_EDGES_S, DURATIONS, OUTPUT_BYTES, VERDICT_LATENCIES
from forerun.costs.table import CostTable
from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import narrow_integers

MAX_STEP_COUNT = 512  # Per partition. The steps with the fewest tasks stay unknown.


class CostEstimates:
    """An unknown value is None, or NaN in an array. No result depends on an estimate.

    Recording only appends to lists. Those are added to the histograms by refresh_estimates.
    """

    def __init__(self, graph: PartitionGraph, step_names: list[str], logged_samples: bytes, seed: bytes) -> None:
        counts = np.bincount(graph.step_indices)
        steps = np.argsort(-counts, kind="stable")[: min(np.count_nonzero(counts), MAX_STEP_COUNT)]
        row_indices = np.full(len(counts), len(steps), np.min_scalar_type(len(steps)))
        row_indices[steps] = np.arange(len(steps))
        self.row_indices = row_indices[graph.step_indices]  # By own task. The last row never has a sample.
        self.task_counts = np.bincount(self.row_indices, minlength=len(steps) + 1)  # By row.
        self.cpus = narrow_integers(graph.cpus)
        self.produced_slot_s = 0.0  # By the primary executions of this epoch.
        self.version = 0  # Changes with the estimates.
        self.encoded_samples = logged_samples  # Of this partition. Replaced whenever those of a step have doubled.
        self._logged_samples = logged_samples
        self._partition = graph.index
        self._seed = seed
        self._job_step_names = step_names
        self._step_names = [step_names[step] for step in steps.tolist()]
        self._rows = samples.select_rows(
            samples.decode_samples(logged_samples), self._step_names, samples.create_rows(len(steps) + 1)
        )
        self._encoded_rows = self._rows.copy()
        self._durations_s = np.full(graph.task_count, np.nan, np.float32)  # Of each task's latest primary execution.
        has_groups = len(graph.group_numbers) > 0
        self.groups = narrow_integers(graph.group_numbers) if has_groups else np.zeros(graph.task_count, np.int8)
        # By group: the number of its samples, their sum, and the sum of their steps' means.
        self._group_sums = np.zeros((3, int(self.groups.max(initial=0)) + 1), np.float32)
        self.group_scales = np.ones(self._group_sums.shape[1], np.float32)
        self._produced_vertices: list[int] = []
        self._produced_durations_s: list[float | None] = []
        self._produced_bytes: list[int] = []
        self._compared_vertices: list[int] = []
        self._compared_latencies_s: list[float] = []
        self.attach_table(CostTable())

    def attach_table(self, table: CostTable) -> None:
        """Share table with the job's other partitions."""
        self._table = table
        table.set_seed(self._seed)
        table.set_samples(self._partition, samples.decode_samples(self.encoded_samples))
        self._read_table()
        self._compute_estimates()

    # Recording

    def record_outputs(self, vertices: list[int], durations_s: list[float | None], outputs: list[Any]) -> None:
        self._produced_vertices += vertices
        self._produced_durations_s += durations_s
        self._produced_bytes += [
            len(output) if type(output) is bytes else sum([file.size for file in output.files]) for output in outputs
        ]

    def record_verdicts(self, vertices: list[int], latencies_s: list[float]) -> None:
        self._compared_vertices += vertices
        self._compared_latencies_s += latencies_s

    def refresh_estimates(self) -> None:
        has_samples = bool(self._produced_vertices or self._compared_vertices)
        if has_samples:
            self._add_recorded()
        if is_outdated := self._table_version != self._table.version:
            self._read_table()
        if has_samples or is_outdated:
            self._compute_estimates()

    def take_unlogged_samples(self) -> bytes:
        self.refresh_estimates()
        previous, self._logged_samples = self._logged_samples, self.encoded_samples
        return b"" if previous is self.encoded_samples else self.encoded_samples

    def encode_job_samples(self) -> bytes:
        """Return the table of all the job's steps, as the seed of the next job."""
        self._add_recorded()
        self._encode_rows()
        totals = self._table.totals
        return samples.encode_samples({name: totals[name] for name in self._job_step_names if name in totals})

    def _add_recorded(self) -> None:
        rows = self._rows
        vertices = np.array(self._produced_vertices, np.intp)
        durations_s = np.array(self._produced_durations_s, np.float64)
        steps = self.row_indices[vertices].astype(np.intp)
        samples.add_values(rows, OUTPUT_BYTES, steps, np.array(self._produced_bytes, np.float64).clip(0))
        is_valid = (durations_s >= 0) & (durations_s <= BUCKET_EDGES_S[-1])  # A report may be damaged.
        vertices, durations_s, steps = vertices[is_valid], durations_s[is_valid], steps[is_valid]
        self._durations_s[vertices] = durations_s
        self.produced_slot_s += float((durations_s * self.cpus[vertices]).sum())
        samples.add_values(rows, DURATIONS, steps, durations_s)
        latencies_s = np.array(self._compared_latencies_s)
        is_observed = latencies_s > 0  # Both results of an adopted attempt may arrive together.
        compared_steps = self.row_indices[self._compared_vertices].astype(np.intp)
        samples.add_values(rows, VERDICT_LATENCIES, compared_steps[is_observed], latencies_s[is_observed])
        rows[-1] = 0
        self._scale_groups(vertices, durations_s, samples.compute_means(rows + self._other_rows, DURATIONS)[steps])
        self._produced_vertices, self._produced_durations_s, self._produced_bytes = [], [], []
        self._compared_vertices, self._compared_latencies_s = [], []
        counts = np.s_[:, [DURATIONS, VERDICT_LATENCIES]]
        if (rows[counts] > 2 * self._encoded_rows[counts]).any():
            self._encode_rows()

    def _scale_groups(self, vertices: NDArray[Any], durations_s: NDArray[Any], means_s: NDArray[Any]) -> None:
        is_grouped = (self.groups[vertices] > 0) & (means_s > 0)
        groups = self.groups[vertices[is_grouped]].astype(np.intp)
        for sums, values in zip(self._group_sums, (1, durations_s[is_grouped], means_s[is_grouped]), strict=True):
            np.add.at(sums, groups, np.asarray(values, np.float32))
        counts, observed_s, expected_s = self._group_sums[:, groups]
        # The prior is one sample of average size.
        self.group_scales[groups] = (counts * observed_s / expected_s.clip(BUCKET_EDGES_S[0]) + 1) / (counts + 1)

    def _encode_rows(self) -> None:
        self._encoded_rows = self._rows.copy()
        own = {name: row for name, row in zip(self._step_names, self._encoded_rows, strict=False) if row[OUTPUT_BYTES]}
        self.encoded_samples = samples.encode_samples(own)
        self._table.set_samples(self._partition, own)

    def _read_table(self) -> None:
        self._table_version = self._table.version
        totals = samples.select_rows(self._table.totals, self._step_names, np.zeros_like(self._rows))
        self._other_rows = (totals - self._encoded_rows).clip(0)

    def _compute_estimates(self) -> None:
        self.version += 1
        self._total_rows = rows = self._rows + self._other_rows
        self.mean_durations_s = samples.compute_means(rows, DURATIONS)  # This and the next are by row.
        self.mean_verdict_latencies_s = samples.compute_means(rows, VERDICT_LATENCIES)
        self._mean_output_bytes = samples.compute_means(rows, OUTPUT_BYTES)
        self._quantiles_s: dict[float, NDArray[np.float64]] = {}

    # Estimates

    def presume_step_durations_s(self) -> NDArray[np.float64] | None:
        """Return mean_durations_s, in which an unknown step is as long as the task that a busy slot runs on average."""
        known_s = np.nan_to_num(self.mean_durations_s)
        if not (work_s := self.task_counts * known_s).any():
            return None
        return np.nan_to_num(self.mean_durations_s, nan=np.average(known_s, weights=work_s))

    def estimate_mean_verdict_latency_s(self) -> float | None:
        """This and the next method cover all steps."""
        total = self._total_rows.sum(axis=0, keepdims=True)
        return _convert_unknown(samples.compute_means(total, VERDICT_LATENCIES).item())

    def estimate_verdict_latency_quantile_s(self, quantile: float) -> float | None:
        total = self._total_rows.sum(axis=0, keepdims=True)
        return _convert_unknown(samples.compute_quantiles(total, VERDICT_LATENCIES, quantile).item())

    def estimate_durations_s(self, vertices: NDArray[Any] | slice) -> NDArray[np.float64]:
        """Like estimate_duration_s, for own tasks."""
        observed_s = self._durations_s[vertices]
        expected_s = self.mean_durations_s[self.row_indices[vertices]] * self.group_scales[self.groups[vertices]]
        return np.where(np.isnan(observed_s), expected_s, observed_s)

    def estimate_duration_s(self, vertex: int) -> float | None:
        """Return the time of one execution in its slots: the task's own, or its step's mean scaled by its group."""
        if (row := self._find_row(vertex)) is None:
            return None
        if not isnan(observed_s := self._durations_s.item(vertex)):
            return observed_s
        return _convert_unknown(self.mean_durations_s.item(row) * self.group_scales.item(self.groups.item(vertex)))

    def estimate_duration_quantile_s(self, vertex: int, quantile: float) -> float | None:
        """Return an upper bound of that quantile of the task's step, scaled up if its group is large."""
        if (row := self._find_row(vertex)) is None:
            return None
        if quantile not in self._quantiles_s:
            self._quantiles_s[quantile] = samples.compute_quantiles(self._total_rows, DURATIONS, quantile)
        scale = max(self.group_scales.item(self.groups.item(vertex)), 1)
        return _convert_unknown(self._quantiles_s[quantile].item(row) * scale)

    def estimate_verdict_latency_s(self, vertex: int) -> float | None:
        """Return the mean time from the first result of an attempt of the task's step to the second."""
        row = self._find_row(vertex)
        return None if row is None else _convert_unknown(self.mean_verdict_latencies_s.item(row))

    def estimate_output_bytes(self, vertex: int) -> float | None:
        row = self._find_row(vertex)
        return None if row is None else _convert_unknown(self._mean_output_bytes.item(row))

    def has_output_above(self, size: int) -> bool:
        """Return whether the mean output of some step has more than size bytes."""
        return bool((self._mean_output_bytes > size).any())

    def _find_row(self, vertex: int) -> int | None:
        """Return None for a remote input. A step does not stay unknown while its first sample is recorded."""
        if vertex >= len(self.row_indices):
            return None
        row: int = self.row_indices.item(vertex)
        if self._produced_vertices and row < len(self._step_names) and isnan(self.mean_durations_s.item(row)):
            self.refresh_estimates()
        return row


def _convert_unknown(value: float) -> float | None:
    return None if isnan(value) else value
