"""Frees the retained outputs that no task, recomputation or `retry` can need."""

from collections import Counter
from collections.abc import Container

import numpy as np

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.partition.edges.exports import Exports
from forerun.partition.edges.imports import Imports
from forerun.partition.failures.logged_outputs import LoggedOutputs
from forerun.partition.state.needs import LISTED_PER_VISIT, MIN_INTERVAL_PER_VISIT_S, find_unneeded
from forerun.partition.state.outputs import BlobOutput, OutputTable
from forerun.partition.state.steps import StepTable
from forerun.sink.records import CommitBatch

REVIEW_INTERVAL_S = 0.25


class RetainedOutputs:
    """An output is *obsolete* once every path from it to a referenced task passes an output that the sink holds.

    A checkpoint does not count, because it can be lost. Other partitions are asked about the paths that enter them.
    The stores may evict an output that is not *pinned*, so that does not make a pinned or remote one obsolete.
    """

    def __init__(
        self,
        stored_vertices: list[int],
        tasks: TaskTable,
        steps: StepTable,
        outputs: OutputTable,
        exports: Exports,
        imports: Imports,
        logged: LoggedOutputs,
    ) -> None:
        self.blobs: dict[int, BlobOutput] = {}  # By vertex: what the log retains, including the entry in flight.
        self.size_bytes = 0  # Of blobs.
        self._tasks = tasks
        self._steps = steps
        self._outputs = outputs
        self._exports = exports
        self._imports = imports
        self._logged = logged
        self._digest_counts = Counter[bytes]()  # Several outputs can have an equal file.
        self._unconfirmed: set[int] = set()  # Those of blobs that the entry in flight retains.
        self._obsolete: set[int] = set()  # Those of blobs that the next entry frees.
        self._pinned: set[int] = set()  # They cannot be recomputed. Some may not be in blobs yet.
        self._unlogged_pins: set[int] = set()  # Those of blobs that the next entry pins.
        self._unconfirmed_pins: set[int] = set()  # Those that the entry in flight pins.
        self._next_search_at = self._next_review_at = 0.0
        self._add_outputs(stored_vertices)

    @property
    def has_obsolete_outputs(self) -> bool:
        return bool(self._obsolete)

    @property
    def has_unlogged_pins(self) -> bool:
        return bool(self._unlogged_pins)

    def pin_output(self, vertex: int) -> None:
        if vertex in self.blobs and vertex not in self._pinned:
            self._unlogged_pins.add(vertex)
        self._pinned.add(vertex)

    def needs_pin(self, vertex: int) -> bool:
        return vertex in self._pinned

    def is_pinned(self, vertex: int) -> bool:
        """Return whether the log pins the output, if it retains it."""
        return vertex in self._pinned and vertex not in self._unlogged_pins and vertex not in self._unconfirmed_pins

    def take_pinned_digests(self) -> list[bytes]:
        """Return the blob digests that the prepared entry pins."""
        self._unconfirmed_pins, self._unlogged_pins = self._unlogged_pins, set()
        blobs = (self.blobs[vertex] for vertex in self._unconfirmed_pins if vertex in self.blobs)
        return sorted({digest for blob in blobs for digest in blob.decode_files().list_blob_digests()})

    def request_freeing(self, vertex: int) -> None:
        self._obsolete.add(vertex)

    def review_outputs(self, now: float) -> None:
        """No entry may be in flight, because the reference counts already reflect its commits."""
        if now >= self._next_review_at and ((queried := self._imports.list_queried()) or self.blobs):
            self._imports.report_obsolete(self._search_obsolete([*self.blobs, *queried], (), now))
            self._next_review_at = max(now + REVIEW_INTERVAL_S, self._next_search_at)

    def prepare_entry(self, batch: CommitBatch, is_last: bool, now: float) -> tuple[list[int], list[bytes]]:
        """Return the task indices and the blob digests that the entry of batch frees."""
        self._unconfirmed = set(map(self._tasks.get_vertex, batch.stored))
        for group in batch.reused_from.values() if batch.stored else ():
            self._pinned.update(map(self._tasks.get_vertex, set(batch.stored).intersection(group)))
        self._add_outputs(sorted(self._unconfirmed))
        if self.blobs and (is_last or now >= self._next_search_at):
            flags, is_readable = self._tasks.flags, self._logged.is_readable
            values = zip(map(self._tasks.get_vertex, batch.tasks), batch.outputs, strict=True)
            durable = {key for key, value in values if flags[key] & PUBLISH_FLAG or is_readable(key, value)}
            self._search_obsolete(list(self.blobs), durable, now)
        vertices, self._obsolete = sorted(self._obsolete), set()
        digests = set()
        for blob in map(self.blobs.pop, vertices):
            self.size_bytes -= blob.size
            for digest in blob.decode_files().list_blob_digests():
                self._digest_counts[digest] -= 1
                if not self._digest_counts[digest]:
                    del self._digest_counts[digest]
                    digests.add(digest)
        self._outputs.remove_from_sink(vertices)
        if digests:
            digests -= self._outputs.collect_unlogged_digests()
        return list(map(self._tasks.get_task, vertices)), sorted(digests)

    def confirm_entry(self, now: float) -> None:
        self._unconfirmed.clear()
        self._unconfirmed_pins.clear()
        self.review_outputs(now)

    def is_durable(self, vertex: int) -> bool:
        """Return whether the log publishes or retains the output of an own task."""
        is_logged = self._tasks.states[vertex] == COMMITTED and vertex not in self._unconfirmed
        is_listed = vertex in self.blobs or bool(self._tasks.flags[vertex] & PUBLISH_FLAG)
        return is_logged and is_listed and self._outputs.is_published(vertex)

    def _add_outputs(self, vertices: list[int]) -> None:
        for vertex in vertices:
            if vertex not in self.blobs and (blob := self._outputs.find_blob(vertex)):
                self.blobs[vertex] = blob
                self.size_bytes += blob.size
                self._digest_counts.update(blob.decode_files().list_blob_digests())
                if vertex in self._pinned or not self._steps.get_step(vertex).is_reproducible:
                    self._pinned.add(vertex)
                    self._unlogged_pins.add(vertex)

    def _search_obsolete(self, vertices: list[int], newly_durable: Container[int], now: float) -> set[int]:
        tasks, reference_counts = self._tasks, self._outputs.reference_counts

        def is_in_sink(vertex: int) -> bool:
            return (vertex in self.blobs and self._outputs.is_published(vertex)) or is_unevictable(vertex)

        def is_unevictable(vertex: int) -> bool:
            if (
                (vertex in self.blobs and vertex in self._pinned)
                or vertex in newly_durable
                or self._logged.has_output(vertex)
            ):
                return True
            return tasks.states[vertex] == COMMITTED and bool(tasks.flags[vertex] & PUBLISH_FLAG)

        def is_needed(vertex: int) -> bool:
            is_own = vertex < tasks.task_count
            return bool(reference_counts[vertex]) or (is_own and not self._exports.query_obsolete(vertex))

        listed = np.array(vertices, np.int32)
        candidates = {vertex for vertex in listed[reference_counts[listed] == 0].tolist() if not is_needed(vertex)}
        obsolete, visit_count = find_unneeded(tasks, candidates, is_in_sink, is_needed)
        if self.blobs and (pinned := {each for each in obsolete if each in self._pinned or each >= tasks.task_count}):
            unneeded, pinned_visit_count = find_unneeded(tasks, pinned, is_unevictable, is_needed)
            obsolete -= pinned - unneeded
            visit_count += pinned_visit_count
        self._exports.send_queries()
        self._obsolete |= obsolete & self.blobs.keys()
        self._next_search_at = now + (visit_count + len(vertices) // LISTED_PER_VISIT) * MIN_INTERVAL_PER_VISIT_S
        return obsolete
