"""Asks workers to hold reused intermediates for this job. A held one is then like an output that the job produced."""

from collections import defaultdict, deque
from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.messages.worker import PartitionKey, Replicate
from forerun.partition.components import Components
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt, Requirements
from forerun.partition.state.outputs import BlobOutput

MAX_REQUEST_FILES = 256  # A request ends with the output that reaches this count.


class _Request(NamedTuple):
    responsive_since: float  # Of its worker. Another value means that the reply may be lost.
    deadline: float
    blobs: dict[Attempt, BlobOutput]


class HoldRequests:
    """An attempt is awaited from some workers, or stalled while Recovery waits for its absent holders."""

    def __init__(self, key: PartitionKey, parts: Components, instructions: Instructions) -> None:
        self._key = key
        self._parts = parts
        self._instructions = instructions
        self._awaited: dict[Attempt, set[str]] = {}
        self._stalled: list[Attempt] = []
        self._interrupted: dict[Attempt, set[str]] = {}  # The workers that became absent before they answered.
        self._queues = defaultdict[str, deque[Attempt]](deque)  # By worker.
        self._requests: dict[str, _Request] = {}  # In flight, by worker.
        self._other_workers: list[str] | None = None  # Listed on demand, once in a tick.
        self._rotation = count()

    @property
    def is_pending(self) -> bool:
        return bool(self._awaited or self._stalled)

    def request_hold(self, attempt: Attempt) -> None:
        """Ask the known holders. If none responds, any worker looks for the bytes in the stores."""
        blob = self._parts.outputs.find_blob(attempt.vertex)
        assert blob
        workers = self._parts.replicas.list_holders(blob.task, blob.digest) or self._select_other_worker()
        self._awaited[attempt] = set(workers)
        for worker in workers:
            self._queues[worker].append(attempt)
        self._stall_if_unanswered(attempt)

    def _select_other_worker(self) -> list[str]:
        if self._other_workers is None:
            capable = self._instructions.list_capable_workers(Requirements())
            self._other_workers = [each.site.worker for each in capable if each.is_usable]
        workers = self._other_workers
        return [workers[next(self._rotation) % len(workers)]] if workers else []

    def send_requests(self) -> None:
        missing, get_responsive_since = self._parts.recovery.missing, self._parts.replicas.get_responsive_since
        for worker, request in list(self._requests.items()):
            if get_responsive_since(worker) != request.responsive_since:
                self._interrupt_request(worker, list(self._requests.pop(worker).blobs))
            elif self._instructions.get_time() > request.deadline:
                self._remove_holder(worker, [*self._requests.pop(worker).blobs, *self._queues.pop(worker, ())])
        stalled, self._stalled = self._stalled, []
        for attempt in stalled:
            if attempt.phase != CLOSED:
                (self._stalled.append if attempt.vertex in missing else self.request_hold)(attempt)
        for worker in [worker for worker in self._queues if worker not in self._requests]:
            if (responsive_since := get_responsive_since(worker)) is None:
                self._interrupt_request(worker, list(self._queues.pop(worker)))
            elif self._parts.checkpoints.table.query_available_bytes() is not None:  # The reply needs an admission.
                self._send_request(worker, responsive_since)
        self._other_workers = None
        self._interrupted = {attempt: each for attempt, each in self._interrupted.items() if attempt.phase != CLOSED}

    def restore_holders(self, attempt: Attempt) -> bool:
        """Return whether an interrupted worker is back. Its inventory omits a cached output that it does not hold."""
        replicas = self._parts.replicas
        names = sorted(self._interrupted.pop(attempt, ()))
        returned = [name for name in names if replicas.get_responsive_since(name) is not None]
        replicas.add_holders(self._parts.tasks.get_task(attempt.vertex), attempt.digest, returned)
        return bool(returned)

    def _interrupt_request(self, worker: str, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            self._interrupted.setdefault(attempt, set()).add(worker)
        self._remove_worker(worker, attempts)

    def _send_request(self, worker: str, responsive_since: float) -> None:
        parts, queue = self._parts, self._queues[worker]
        blobs, outputs, file_count = {}, [], 0
        while queue and file_count < MAX_REQUEST_FILES:
            if (attempt := queue.popleft()).phase == CLOSED:
                self._awaited.pop(attempt, None)
            # One that has been verified meanwhile still gets its second holder.
            if (blob := parts.outputs.find_blob(attempt.vertex)) and blob.digest == attempt.digest:
                blobs[attempt] = blob
                sources = parts.replicas.list_sources(blob.task, blob.digest)
                outputs.append(replace(blob.decode_files(), sources=sources))
                file_count += len(outputs[-1].files)
        if not queue:
            del self._queues[worker]
        if blobs:
            timeout_s = compute_copy_timeout_s(sum(blob.size for blob in blobs.values()))
            self._requests[worker] = _Request(responsive_since, self._instructions.get_time() + timeout_s, blobs)
            request = Replicate(self._key, [blob.task for blob in blobs.values()], outputs)
            self._instructions.replicate_outputs(worker, parts.builder.get_definition(), request)

    def end_request(self, worker: str, replicas: list[tuple[int, bytes, bool]]) -> list[Attempt]:
        """Apply Replicated.replicas. Returns the live attempts that have got their first holder."""
        blobs = self._requests[worker].blobs if worker in self._requests else {}
        if not blobs or [each[:2] for each in replicas] != [(blob.task, blob.digest) for blob in blobs.values()]:
            return []  # The reply is late, or answers the Replicator.
        held = []
        for attempt, (*_, is_complete) in zip(self._requests.pop(worker).blobs, replicas, strict=True):
            if not is_complete:
                self._remove_holder(worker, [attempt])
            elif self._awaited.pop(attempt, None) is not None and attempt.phase != CLOSED:
                held.append(attempt)
        return held

    def _remove_holder(self, worker: str, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            self._parts.replicas.remove_holders(self._parts.tasks.get_task(attempt.vertex), attempt.digest, [worker])
        self._remove_worker(worker, attempts)

    def _remove_worker(self, worker: str, attempts: list[Attempt]) -> None:
        for attempt in filter(self._awaited.__contains__, attempts):
            self._awaited[attempt].discard(worker)
            self._stall_if_unanswered(attempt)

    def _stall_if_unanswered(self, attempt: Attempt) -> None:
        if not self._awaited[attempt]:
            del self._awaited[attempt]
            if attempt.phase != CLOSED:
                self._parts.recovery.request_reused_output(attempt)
                self._stalled.append(attempt)
