"""Asks every worker for fingerprints on behalf of a client."""

import asyncio
from collections.abc import Callable, Sequence
from itertools import count

from forerun.messages.fingerprints import GetFingerprints, WorkerFingerprints
from forerun.messages.worker import FromWorker, GetToolVersions, Hello, ToolVersions, ToWorker
from forerun.placement.registry import WorkerRegistry

POLL_INTERVAL_S = 0.02


class FingerprintQueries:
    """A query has a negative job key, so the state machine ignores its answers."""

    def __init__(self, registry: WorkerRegistry, send_to_worker: Callable[[str, Sequence[ToWorker]], object]) -> None:
        self._registry = registry
        self._send_to_worker = send_to_worker
        self._answers: dict[int, dict[str, WorkerFingerprints]] = {}  # By query key and worker name.
        self._keys = count(-1, -1)

    async def query_workers(self, request: GetFingerprints) -> list[WorkerFingerprints]:
        answers = self._answers[key := next(self._keys)] = {}
        asked: dict[str, Hello] = {}  # A worker that reconnects has a new Hello, and is asked again.
        try:
            while awaited := [
                worker
                for name, worker in self._registry.workers.items()
                if worker.is_responsive and name not in answers
            ]:
                for worker in awaited:
                    if asked.get(worker.name) is not worker.hello:
                        asked[worker.name] = worker.hello
                        self._send_to_worker(worker.name, [GetToolVersions(key, request.tools)])
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            del self._answers[key]
        return list(answers.values())

    def record_answers(self, worker: str, messages: Sequence[FromWorker]) -> None:
        for message in messages if self._answers else ():
            if isinstance(message, ToolVersions) and message.job_key in self._answers:
                domain = self._registry.workers[worker].site.domain
                self._answers[message.job_key][worker] = WorkerFingerprints(worker, domain, message.versions)
