"""Copies published and retained blobs to the stores before their attempts join the log. Other commits go ahead."""

from collections import deque
from itertools import count

from forerun.partition.failures.recovery import Recovery
from forerun.partition.interfaces import Instructions, PublishedBlobs, Replicas
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.partition.state.outputs import OutputTable

MAX_PUBLICATIONS_IN_FLIGHT = 2  # Small outputs pass while a large one is copied.
MAX_PUBLICATION_BLOBS = 2048
MAX_PUBLICATION_BYTES = 64 << 20


class Publisher:
    """An attempt is queued, in flight, stalled because no holder is reachable, or stored."""

    def __init__(
        self, outputs: OutputTable, recovery: Recovery, replicas: Replicas, instructions: Instructions
    ) -> None:
        self._outputs = outputs
        self._recovery = recovery
        self._replicas = replicas
        self._instructions = instructions
        self._queue: deque[Attempt] = deque()
        self._in_flight: dict[int, dict[Attempt, PublishedBlobs]] = {}  # By batch id.
        self._stalled: list[Attempt] = []
        self._withheld: list[Attempt] = []  # Unpublished ones whose output left with a drained worker.
        self._stored: set[Attempt] = set()
        self._batch_ids = count()

    @property
    def is_copying(self) -> bool:
        return bool(self._queue or self._in_flight)

    def list_attempts(self) -> list[Attempt]:
        return [*self._queue, *self._stalled, *(attempt for batch in self._in_flight.values() for attempt in batch)]

    def ensure_stored(self, attempt: Attempt) -> bool:
        """Return whether the stores have the blobs of an attempt whose tag is empty, and otherwise queue it."""
        if attempt in self._stored:
            self._stored.remove(attempt)
            return True
        self._queue.append(attempt)
        return False

    def has_stored(self, attempt: Attempt) -> bool:
        return attempt in self._stored

    def ensure_held(self, attempt: Attempt) -> bool:
        """Return False, and await the output, if it was unverified in a drain and so could not be copied.

        If it does not return, its attempt is superseded. A commit would rely on a recomputation giving the same bytes.
        """
        blob = self._outputs.find_blob(attempt.vertex) if self._replicas.has_seen_drain else None
        if not (blob and self._replicas.has_left_in_drain(blob.task, blob.digest)):
            return True
        self._recovery.request_output(attempt.vertex)
        self._withheld.append(attempt)
        return False

    def store_reused(self, attempt: Attempt, is_urgent: bool) -> None:
        """Copy the blobs of a reused result. The stores may have them even if no worker does."""
        self._queue.insert(0 if is_urgent else len(self._queue), attempt)

    def retry_stalled(self) -> list[int]:
        """Returns the vertices for which ensure_held returned False, and whose output is back."""
        stalled, self._stalled = self._stalled, []
        for attempt in stalled:
            (self._stalled if attempt.vertex in self._recovery.missing else self._queue).append(attempt)
        withheld = [attempt for attempt in self._withheld if attempt.phase != CLOSED]
        self._withheld = [attempt for attempt in withheld if attempt.vertex in self._recovery.missing]
        return [attempt.vertex for attempt in withheld if attempt.vertex not in self._recovery.missing]

    def start_batches(self, max_batch_bytes: int) -> None:
        while self._queue and len(self._in_flight) < MAX_PUBLICATIONS_IN_FLIGHT:
            if batch := self._take_batch(max_batch_bytes):
                self._in_flight[batch_id := next(self._batch_ids)] = batch
                blobs = {digest: location for each in batch.values() for digest, location in each.items()}
                retained = self._outputs.select_retained_digests({each.vertex: batch[each] for each in batch})
                self._instructions.publish_blobs(batch_id, blobs, retained)

    def _take_batch(self, max_bytes: int) -> dict[Attempt, PublishedBlobs]:
        batch = {}
        blob_count = byte_count = 0
        while self._queue and blob_count < MAX_PUBLICATION_BLOBS and byte_count < max_bytes:
            attempt = self._queue.popleft()
            if attempt.phase == CLOSED:
                continue
            if attempt.reused_from or self._outputs.is_available(attempt.vertex):
                batch[attempt] = self._outputs.locate_blobs(attempt.vertex)
                blob_count += len(batch[attempt])
                byte_count += sum(size for size, _ in batch[attempt].values())
            else:
                self._recovery.request_output(attempt.vertex)
                self._stalled.append(attempt)
        return batch

    def take_refused(self, batch_id: int, refused_digests: frozenset[bytes]) -> list[Attempt]:
        batch = self._in_flight[batch_id]
        refused = [attempt for attempt, blobs in batch.items() if not refused_digests.isdisjoint(blobs)]
        for attempt in refused:
            del batch[attempt]
        return refused

    def end_batch(self, batch_id: int, unavailable_digests: list[bytes]) -> list[Attempt]:
        """Returns the attempts whose blobs are stored. The others are queued again, or wait for a holder."""
        batch, unavailable = self._in_flight.pop(batch_id), set(unavailable_digests)
        # A blob that several outputs have was requested from the holders of the last one.
        requesters = {digest: attempt for attempt, blobs in batch.items() for digest in blobs if digest in unavailable}
        failed_sources = {attempt: batch[attempt][digest][1] for digest, attempt in requesters.items()}
        stored = []
        for attempt, blobs in batch.items():
            if attempt.phase == CLOSED:
                continue
            if unavailable.isdisjoint(blobs):
                stored.append(attempt)
                continue
            blob = self._outputs.find_blob(attempt.vertex)
            assert blob is not None
            if attempt.reused_from and attempt in failed_sources:
                for address in self._replicas.list_sources(blob.task, blob.digest):
                    if address in failed_sources[attempt]:  # It is still there, so it has evicted the blob.
                        self._replicas.record_failed_fetch(blob.task, blob.digest, address, reader=None)
                self._recovery.request_reused_output(attempt)
                self._stalled.append(attempt)
                continue
            self._queue.append(attempt)
            for address in failed_sources.get(attempt, ()):
                self._replicas.record_failed_fetch(blob.task, blob.digest, address, reader=f"publication {batch_id}")
        self._stored.update(attempt for attempt in stored if not attempt.reused_from)
        return stored
