"""An event loop in a background thread, so that a synchronous API also works inside another loop, as in a notebook."""

import asyncio
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import uvloop

T = TypeVar("T")


class LoopThread:
    def __init__(self) -> None:
        self._loop = uvloop.new_event_loop()
        self._stop_requested = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="forerun-client", daemon=True)
        self._thread.start()

    @property
    def is_stopped(self) -> bool:
        return self._loop.is_closed()

    def start(self, awaitable: Awaitable[T]) -> Future[T]:
        async def wait_for_result() -> T:
            return await awaitable

        return asyncio.run_coroutine_threadsafe(wait_for_result(), self._loop)

    def run(self, awaitable: Awaitable[T]) -> T:
        """Wait for awaitable on the loop. An exception in the calling thread, such as KeyboardInterrupt, cancels it."""
        future = self.start(awaitable)
        try:
            return future.result()
        finally:
            future.cancel()

    def iterate(self, iterator: AsyncIterator[T]) -> Iterator[T]:
        while (item := self.run(anext(iterator, None))) is not None:
            yield item

    def stop(self) -> None:
        """Cancel the loop's tasks and wait until they have cleaned up."""
        self._loop.call_soon_threadsafe(self._stop_requested.set)
        self._thread.join()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop_requested.wait())


def call_outside_loop(function: Callable[[], T]) -> T:
    """Call function, which uses asyncio.run, in another thread if this one already runs an event loop."""
    if not _has_running_loop():
        return function()
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function).result()


def _has_running_loop() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True
