"""Lets two failure domains read a shared source, and then sends the other workers to their copies.

Any scheduler does this for any job, and keeps nothing durable: without its advice, a worker reads the source itself.
A copy is offered only once two domains have read the same digest, so no misread can feed both executions of an attempt.
"""

from collections.abc import Callable
from itertools import islice

from forerun.lru import LruCache
from forerun.messages.sources import FindSource, SourceAdvice, SourceReport
from forerun.partition.failures.retries import Site
from forerun.placement.registry import Worker

MAX_SOURCE_COUNT = 10_000
MAX_HOLDER_COUNT = 16
NAMED_HOLDER_COUNT = 3  # Each holder introduces its downloaders to each other, so few and constant ones are best.


class _TrackedSource:
    __slots__ = ("deadlines", "digest", "holders", "readings", "waiting")

    def __init__(self) -> None:
        self.digest = b""  # As in SourceAdvice.
        self.readings: dict[Site, bytes] = {}
        self.deadlines: dict[Worker, float] = {}  # Of the workers that are reading it.
        self.holders: dict[Worker, bytes] = {}  # With the digest of each copy.
        self.waiting: dict[Worker, FindSource] = {}

    def record_report(self, worker: Worker, report: SourceReport) -> None:
        self.deadlines.pop(worker, None)
        self.waiting.pop(worker, None)
        if report.digest and report.has_read:
            site, readings = worker.site, self.readings.items()
            if any(
                digest == report.digest and site.is_independent(other) and site.has_overlapped(other)
                for other, digest in readings
            ):
                self.digest = report.digest
            self.readings[site] = report.digest
            # A worker reads a confirmed source only if the first holders have failed it.
            self.holders = dict(islice({worker: b"", **self.holders}.items(), MAX_HOLDER_COUNT))
        if report.digest and (worker in self.holders or len(self.holders) < MAX_HOLDER_COUNT):
            self.holders[worker] = report.digest

    def advise_worker(self, worker: Worker, request: FindSource, now: float) -> SourceAdvice:
        self.holders.pop(worker, None)
        self.deadlines = {
            each: deadline
            for each, deadline in self.deadlines.items()
            if each is not worker and each.is_responsive and now < deadline
        }
        holders = [each for each, digest in self.holders.items() if digest == self.digest and each.is_responsive]
        if holders:
            addresses = [each.hello.blob_address for each in holders[:NAMED_HOLDER_COUNT]]
            return SourceAdvice(request.job_key, request.key, False, self.digest, addresses)
        if may_read := len(self.deadlines) < (1 if self.readings else 2):
            self.deadlines[worker] = now + request.timeout_s
        return SourceAdvice(request.job_key, request.key, may_read, self.digest)


class SourceTracker:
    def __init__(self, send_message: Callable[[str, SourceAdvice], None]) -> None:
        self._send_message = send_message
        self._sources = LruCache[tuple[int, bytes], _TrackedSource](MAX_SOURCE_COUNT)

    def receive_message(self, worker: Worker, message: FindSource | SourceReport, now: float) -> None:
        if (source := self._sources.get(key := (message.job_key, message.key))) is None:
            source = self._sources[key] = _TrackedSource()
        if isinstance(message, FindSource):
            requests = {worker: message}
        else:
            source.record_report(worker, message)
            requests = {each: request for each, request in source.waiting.items() if each.is_responsive}
        for each, request in requests.items():
            advice = source.advise_worker(each, request, now)
            source.waiting[each] = request
            if advice.is_final:
                del source.waiting[each]
            if request is message or each not in source.waiting:
                self._send_message(each.name, advice)
