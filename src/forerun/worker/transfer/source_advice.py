"""Asks a scheduler whether this worker should read a shared source, or copy it from other workers."""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress
from hashlib import sha256

from forerun.messages.sources import FindSource, SourceAdvice, SourceReport

REQUEST_INTERVAL_S = 1.0
MAX_UNANSWERED_COUNT = 3  # Then the next scheduler is asked.

SendMessage = Callable[[str, FindSource | SourceReport], None]


class SourceAdvisor:
    """One request for a source may be pending at a time."""

    def __init__(self) -> None:
        self._schedulers: Collection[str] = ()
        self._send_message: SendMessage = lambda scheduler, message: None
        self._replies: dict[tuple[int, bytes], asyncio.Queue[SourceAdvice]] = {}

    def set_schedulers(self, schedulers: Collection[str], send_message: SendMessage) -> None:
        """schedulers is a live view of the connected ones."""
        self._schedulers, self._send_message = schedulers, send_message

    def receive_advice(self, advice: SourceAdvice) -> None:
        if replies := self._replies.get((advice.job_key, advice.key)):
            replies.put_nowait(advice)

    async def get_advice(self, request: FindSource, has_copy: Callable[[bytes], bool]) -> tuple[str, SourceAdvice]:
        """Return the first advice that ends the wait, and the scheduler that must get a report."""
        replies = self._replies[request.job_key, request.key] = asyncio.Queue[SourceAdvice]()
        scheduler = ""
        try:
            for scheduler in sorted(self._schedulers, key=lambda name: sha256(name.encode() + request.key).digest()):
                unanswered_count = 0
                while scheduler in self._schedulers and unanswered_count < MAX_UNANSWERED_COUNT:
                    self._send_message(scheduler, request)
                    unanswered_count += 1
                    with suppress(TimeoutError):
                        async with asyncio.timeout(REQUEST_INTERVAL_S):
                            while not ((advice := await replies.get()).is_final or has_copy(advice.digest)):
                                unanswered_count = 0
                            return scheduler, advice
        except asyncio.CancelledError:
            self.send_report(scheduler, SourceReport(request.job_key, request.key, b"", False))
            raise
        finally:
            del self._replies[request.job_key, request.key]
        return scheduler, SourceAdvice(request.job_key, request.key, may_read=True)

    def send_report(self, scheduler: str, report: SourceReport) -> None:
        self._send_message(scheduler, report)
