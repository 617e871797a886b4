"""Lets tasks wait for a condition on state that another task changes."""

import asyncio
from collections.abc import Callable
from contextlib import suppress


class Notifier:
    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_all(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait_until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Return whether condition holds, as soon as it does or after timeout_s."""
        if condition():
            return True
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()
                return True
        return bool(condition())
