"""Lets the frames of many connections accumulate in the kernel, so that they are handled together."""

import asyncio
import select
from collections.abc import Callable
from time import monotonic

LONG_ROUND_S = 0.02
ITERATIONS_AFTER_LONG_ROUND = 8  # More than lie between a timer and its request, or between a reply and its handler.
TIMER_RESOLUTION_S = 0.001


class ReaderSet:
    """Has the event loop's add_reader and remove_reader, for readers that can all be paused in constant time.

    A *round* calls every ready reader, and includes the callbacks that they schedule. Under overload, a reader is
    always ready. If every iteration of the event loop then had a round, each wake-up of a coroutine would wait for one,
    and a heartbeat for several. So iterations without a round follow a long one (journal/scheduler-liveness.md).
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], object]] = {}
        self._resume_at = 0.0  # 0 if no pause has begun since the start of the latest round.
        self._yield_count = 0  # The remaining iterations without a round.
        self._resume_timer: asyncio.TimerHandle | None = None
        self._resume_reading()

    def add_reader(self, descriptor: int, callback: Callable[[], object]) -> None:
        self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        if self._callbacks.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def pause_reading(self, duration_s: float) -> None:
        """A pause in progress is not extended."""
        if duration_s > 0 and not self._resume_at:
            self._resume_at = monotonic() + duration_s

    def close(self) -> None:
        if self._resume_timer is not None:
            self._resume_timer.cancel()
        self._loop.remove_reader(self._epoll.fileno())
        self._callbacks.clear()
        self._epoll.close()

    def _resume_reading(self) -> None:
        self._loop.add_reader(self._epoll.fileno(), self._call_readers)

    def _call_readers(self) -> None:
        if (remaining_s := self._resume_at - (now := monotonic())) >= TIMER_RESOLUTION_S:
            self._loop.remove_reader(self._epoll.fileno())
            self._resume_timer = self._loop.call_later(remaining_s, self._resume_reading)
            return
        if self._yield_count:
            self._yield_count -= 1
            return
        self._resume_at = 0.0
        for descriptor, _ in self._epoll.poll(0):
            if callback := self._callbacks.get(descriptor):
                callback()
        self._loop.call_soon(self._end_round, now)

    def _end_round(self, started_at: float) -> None:
        if monotonic() - started_at > LONG_ROUND_S:
            self._yield_count = ITERATIONS_AFTER_LONG_ROUND
