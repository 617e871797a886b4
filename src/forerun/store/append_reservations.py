"""Lets the appends to one job take turns. Only their progress depends on this: the compare-and-swap keeps them safe."""

import asyncio
import time
from collections import Counter

from forerun.sink.protocol import APPEND_RESERVATION_S, PrepareAppend, ReserveAppend
from forerun.store.ordering.notifier import Notifier


class AppendReservations:
    def __init__(self) -> None:
        self._request_counts: Counter[tuple[int, float]] = Counter()  # By job key and ticket.
        self._notifier = Notifier()

    async def hold_reservation(self, request: ReserveAppend) -> None:
        self._request_counts[key := (request.job.key, request.ticket)] += 1
        try:
            await asyncio.sleep(APPEND_RESERVATION_S)
        finally:
            self._request_counts -= Counter([key])
            self._notifier.notify_all()

    async def wait_for_turn(self, request: PrepareAppend) -> float:
        """Reservations that arrive meanwhile do not count, so that the wait ends."""
        earlier = {
            (key, ticket) for key, ticket in self._request_counts if key == request.job_key and ticket < request.ticket
        }
        await self._notifier.wait_until(lambda: earlier.isdisjoint(self._request_counts))
        return time.time()
