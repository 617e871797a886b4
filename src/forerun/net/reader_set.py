"""Lets the frames of many connections accumulate in the kernel, so that they are handled together."""

import asyncio
import select
from collections.abc import Callable


class ReaderSet:
    """Has the event loop's add_reader and remove_reader, for readers that can all be paused in constant time."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._callbacks: dict[int, Callable[[], object]] = {}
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
        if duration_s > 0 and self._resume_timer is None and not self._epoll.closed:
            self._loop.remove_reader(self._epoll.fileno())
            self._resume_timer = self._loop.call_later(duration_s, self._resume_reading)

    def close(self) -> None:
        if self._resume_timer is not None:
            self._resume_timer.cancel()
        self._loop.remove_reader(self._epoll.fileno())
        self._callbacks.clear()
        self._epoll.close()

    def _resume_reading(self) -> None:
        self._resume_timer = None
        self._loop.add_reader(self._epoll.fileno(), self._call_readers)
        self._call_readers()  # Otherwise the next pause could begin before the event loop polls.

    def _call_readers(self) -> None:
        for descriptor, _ in self._epoll.poll(0):
            if callback := self._callbacks.get(descriptor):
                callback()
