"""Copies results and cuts to a majority of stores before their commit. Other commits go ahead."""

from collections import deque
from dataclasses import dataclass, field
from itertools import count
from math import inf
from typing import NamedTuple

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.commit.cuts import CutTable
from forerun.partition.failures.recovery import Recovery
from forerun.partition.interfaces import BlobLocations, Instructions, Replicas
from forerun.partition.state.durability import Durability
from forerun.partition.state.outputs import BlobOutput, OutputTable
from forerun.sink.objects.names import MIN_OBJECT_BYTES

MAX_BATCHES_IN_FLIGHT = 4  # Of results, and as many of cuts. Small outputs pass while a large one is copied.
MAX_BUCKET_BATCHES_IN_FLIGHT = 32  # One connection to a bucket may carry less than 100 MB/s.
MAX_SMALL_BATCHES_IN_FLIGHT = 2  # Beside those. Every store serves each, so under load they must form batches.
MAX_COPY_BATCH_BLOBS = 2048
MAX_COPY_BATCH_BYTES = 64 << 20
MAX_DEFERRED_BYTES = 4 << 20


class _Copy(NamedTuple):
    output: BlobOutput
    blobs: BlobLocations


@dataclass
class _Lane:
    """Results wait for space on the stores, and cuts are refused, so they share no batch."""

    has_cuts: bool
    max_in_flight: int
    queue: deque[int] = field(default_factory=deque)  # Entries are validated when they are taken.
    in_flight: dict[int, dict[int, _Copy]] = field(default_factory=dict)  # By batch id and vertex.
    max_batch_bytes: int = MAX_COPY_BATCH_BYTES  # Halved by a refusal.
    min_refused_bytes: float = inf  # Since the last retry.


class OutputCopier:
    """A requested output is deferred, queued, in flight, stalled without a reachable copy, or refused for space.

    Outputs for the stores are deferred until queue_deferred, or until their bytes cost more than a request does.
    """

    def __init__(
        self,
        tasks: TaskTable,
        outputs: OutputTable,
        cuts: CutTable,
        checkpoints: CheckpointTable,
        recovery: Recovery,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        self.requested: set[int] = set()
        self.deferred: list[int] = []
        self.stalled: set[int] = set()
        self.refused: set[int] = set()
        self.errors: dict[int, str] = {}  # For those of refused that exceed the stores' disks.
        self.has_bucket = instructions.has_bucket()
        self.get_bucket_error = instructions.get_bucket_error
        self._tasks = tasks
        self._outputs = outputs
        self._cut_table = cuts
        self._checkpoints = checkpoints
        self._recovery = recovery
        self._replicas = replicas
        self._instructions = instructions
        limits = {False: MAX_BATCHES_IN_FLIGHT}
        if self.has_bucket:
            limits = {False: MAX_SMALL_BATCHES_IN_FLIGHT, True: MAX_BUCKET_BATCHES_IN_FLIGHT}
        self._lanes = {
            (has_cuts, has_objects): _Lane(has_cuts, limit)
            for has_cuts in (False, True)
            for has_objects, limit in limits.items()
        }
        self._retried: set[int] = set()  # Refused before the last retry.
        self._reviewed_ids: set[int] = set()  # The batches of results that were in flight at the last retry.
        self._are_cuts_required = False
        self._deferred_bytes = 0
        self._departure_count = 0  # At the last retry.
        self._copied: list[int] = []
        self._batch_ids = count()

    @property
    def is_copying(self) -> bool:
        return len(self.requested) > len(self.stalled) + len(self.refused) + len(self._retried)

    def is_short_of_space(self) -> bool:
        batches = [batch for lane in self._lanes.values() if not lane.has_cuts for batch in lane.in_flight.values()]
        sizes = [size for batch in batches for copy in batch.values() for size, _ in copy.blobs.values()]
        sizes = [size for size in sizes if size < MIN_OBJECT_BYTES] if self.has_bucket else sizes
        available_bytes = self._checkpoints.query_available_bytes() if sizes else None
        return bool(self.refused or self._retried or (available_bytes is not None and sum(sizes) > available_bytes))

    def request_copies(self, vertices: list[int]) -> None:
        for vertex in vertices:
            if vertex not in self.requested:
                self.requested.add(vertex)
                blob = self._outputs.find_blob(vertex)
                if blob and not (self.has_bucket and blob.size >= MIN_OBJECT_BYTES):
                    self.deferred.append(vertex)
                    self._deferred_bytes += blob.size
                else:
                    self._get_lane(vertex).queue.append(vertex)
        if self._deferred_bytes >= MAX_DEFERRED_BYTES:
            self.queue_deferred()

    def queue_deferred(self) -> None:
        for vertex in filter(self.requested.__contains__, self.deferred):
            self._get_lane(vertex).queue.append(vertex)
        self.deferred, self._deferred_bytes = [], 0

    def cancel_copies(self, vertices: list[int]) -> None:
        """The stores delete what no log lists."""
        for vertices_in_state in self.requested, self.stalled, self.refused, self._retried:
            vertices_in_state.difference_update(vertices)
        for vertex in vertices if self.errors else ():
            self.errors.pop(vertex, None)

    def take_copied(self) -> list[int]:
        vertices, self._copied = self._copied, []
        return vertices

    def retry_copies(self, are_cuts_required: bool) -> None:
        """Queue the refused outputs, and the stalled ones that are back. A required cut may use more of the stores."""
        self._are_cuts_required, self.errors = are_cuts_required, {}
        self.cancel_copies([each for each in self.stalled | self.refused if not self._outputs.reference_counts[each]])
        returned = set(filter(self._outputs.is_available, self.stalled))
        for vertex in sorted(returned | self.refused):
            self._get_lane(vertex).queue.append(vertex)
        self.stalled -= returned
        self._retried |= self.refused
        self.refused = set()
        for lane in self._lanes.values():
            lane.min_refused_bytes = inf
            lane.max_batch_bytes = min(2 * lane.max_batch_bytes + 1, MAX_COPY_BATCH_BYTES)
        self._bypass_waiting_results()
        previous_count, self._departure_count = self._departure_count, self._replicas.measure_fleet().departure_count
        if self._departure_count != previous_count:
            self._stall_lost_results()

    def _stall_lost_results(self) -> None:
        """Their recomputation then overlaps the copies that precede them, which can take minutes."""
        for lane in [each for each in self._lanes.values() if not each.has_cuts]:
            queued, lane.queue = lane.queue, deque()
            for vertex in filter(self._is_active, queued):
                if self._can_copy(vertex):
                    lane.queue.append(vertex)
                else:
                    self._suspend_copy(vertex, self.stalled)

    def _can_copy(self, vertex: int) -> bool:
        return self._outputs.is_available(vertex) or self._recovery.offer_reused_output(vertex)

    def start_batches(self, may_defer: bool = False) -> None:
        if not may_defer:
            self.queue_deferred()
        for lane in self._lanes.values():
            while lane.queue and len(lane.in_flight) < lane.max_in_flight:
                self._start_batch(lane, self._get_batch_limit_bytes(lane))

    def _start_batch(self, lane: _Lane, max_bytes: int) -> None:
        if batch := self._take_batch(lane, max_bytes):
            lane.in_flight[batch_id := next(self._batch_ids)] = batch
            blobs = {digest: location for each in batch.values() for digest, location in each.blobs.items()}
            retained = frozenset(blobs if lane.has_cuts else ())
            self._instructions.copy_to_sink(batch_id, blobs, retained, self._are_cuts_required)

    def _bypass_waiting_results(self) -> None:
        """While results wait for space, copy the smallest queued one if it is smaller. Its commit may free space."""
        lane = self._lanes[False, False]
        previous_ids, self._reviewed_ids = self._reviewed_ids, set(lane.in_flight)
        is_stuck = lane.queue and len(previous_ids) >= lane.max_in_flight and previous_ids == self._reviewed_ids
        if is_stuck and self.is_short_of_space():
            waiting_bytes = min(sum(each.output.size for each in batch.values()) for batch in lane.in_flight.values())
            blobs = {vertex: self._outputs.find_blob(vertex) for vertex in lane.queue if self._is_active(vertex)}
            sizes = {vertex: blob.size if blob else 0 for vertex, blob in blobs.items()}
            if min(sizes.values(), default=inf) < waiting_bytes:
                lane.queue = deque(sorted(sizes, key=sizes.__getitem__))
                self._start_batch(lane, max_bytes=0)

    def _get_lane(self, vertex: int) -> _Lane:
        has_objects = self.has_bucket and not (
            (blob := self._outputs.find_blob(vertex)) and blob.size < MIN_OBJECT_BYTES
        )
        return self._lanes[not self._tasks.flags[vertex] & PUBLISH_FLAG, has_objects]

    def _get_batch_limit_bytes(self, lane: _Lane) -> int:
        """A batch of results commits, and so frees the cuts that it read, only if all of it fits the stores."""
        may_free_space = not lane.has_cuts and self._cut_table.blobs
        if may_free_space and (available_bytes := self._checkpoints.query_available_bytes()) is not None:
            return min(available_bytes // (2 * MAX_BATCHES_IN_FLIGHT), lane.max_batch_bytes)
        return lane.max_batch_bytes

    def _take_batch(self, lane: _Lane, max_bytes: int) -> dict[int, _Copy]:
        outputs, batch = self._outputs, dict[int, _Copy]()
        blob_count = byte_count = 0
        while lane.queue and blob_count < MAX_COPY_BATCH_BLOBS:
            if not self._is_active(vertex := lane.queue.popleft()):
                continue
            if not self._can_copy(vertex):
                self._suspend_copy(vertex, self.stalled)
            elif (blob := outputs.find_blob(vertex)) is None:  # A reused result without a value has become inline.
                self._end_copy(vertex)
            elif blob.size >= lane.min_refused_bytes:
                self._suspend_copy(vertex, self.refused)
            elif batch and byte_count + blob.size > max_bytes:
                lane.queue.appendleft(vertex)
                break
            else:
                batch[vertex] = _Copy(blob, outputs.locate_blobs(vertex))
                blob_count += len(batch[vertex].blobs)
                byte_count += blob.size
        return batch

    def _is_active(self, vertex: int) -> bool:
        return vertex in self.requested and vertex not in self.stalled and vertex not in self.refused

    def _suspend_copy(self, vertex: int, suspended: set[int]) -> None:
        self._retried.discard(vertex)
        suspended.add(vertex)

    def _end_copy(self, vertex: int) -> None:
        self.cancel_copies([vertex])
        self._copied.append(vertex)

    def end_batch(
        self, batch_id: int, unavailable_digests: list[bytes], is_refused: bool, errors: dict[bytes, str]
    ) -> None:
        """Nothing was copied if is_refused. errors has the message for each blob that exceeds the stores' disks."""
        lane = next(each for each in self._lanes.values() if batch_id in each.in_flight)
        sent, values = lane.in_flight.pop(batch_id), self._outputs.values
        batch = {key: each for key, each in sent.items() if values[key] is each.output and self._is_active(key)}
        if errors:
            return self._record_errors(lane, batch, errors)
        if is_refused:
            byte_count = sum(each.output.size for each in sent.values())
            if len(sent) == 1:
                lane.min_refused_bytes = min(lane.min_refused_bytes, byte_count)
            lane.max_batch_bytes = min(lane.max_batch_bytes, byte_count // 2)
            return lane.queue.extendleft(reversed(batch))
        unavailable = set(unavailable_digests)
        # A blob that several outputs have was requested from the holders of the last one.
        requesters = {digest: vertex for vertex, each in sent.items() for digest in each.blobs if digest in unavailable}
        failed_sources = {vertex: sent[vertex].blobs[digest][1] for digest, vertex in requesters.items()}
        for vertex, (output, blobs) in batch.items():
            if unavailable.isdisjoint(blobs):
                self._outputs.mark_presumed(vertex)
                self._end_copy(vertex)
                continue
            lane.queue.append(vertex)
            if vertex in failed_sources:
                # A worker that only caches a reused output has probably evicted it.
                is_cached = self._outputs.get_durability(vertex) is Durability.PRESUMED
                for address in failed_sources[vertex]:
                    reader = None if is_cached else f"copy batch {batch_id}"
                    self._replicas.record_failed_fetch(output.task, output.digest, address, reader)
                self._recovery.record_failed_store_read(vertex)

    def _record_errors(self, lane: _Lane, batch: dict[int, _Copy], errors: dict[bytes, str]) -> None:
        for vertex, copy in batch.items():
            if message := next(filter(None, map(errors.get, copy.blobs)), None):
                self._suspend_copy(vertex, self.refused)
                self.errors[vertex] = message
            else:
                lane.queue.append(vertex)
