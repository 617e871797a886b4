"""Group commit: the commands that arrive while etcd orders one entry share the next."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable

from forerun.concurrency import BackgroundTasks
from forerun.store.etcd.client import MAX_VALUE_BYTES

# Takes the commands of one entry, and an event to set once etcd has ordered it. Returns their durable results.
EntryRunner = Callable[[list[bytes], asyncio.Event], Awaitable[list[object]]]


class CommandGrouper:
    """A command waits for no timer, so an idle store adds no latency."""

    def __init__(self, run_entry: EntryRunner) -> None:
        self._run_entry = run_entry
        self._queue: deque[tuple[bytes, asyncio.Future[object]]] = deque()
        self._tasks = BackgroundTasks()
        self._orderer: asyncio.Task[None] | None = None

    async def run_command(self, command: bytes) -> object:
        """Return the command's result, or the exception that its entry has raised."""
        self._queue.append((command, result := asyncio.get_running_loop().create_future()))
        if self._orderer is None or self._orderer.done():
            self._orderer = self._tasks.start_task(self._order_groups())
        return await result

    async def _order_groups(self) -> None:
        while group := self._take_group():
            self._tasks.start_task(self._run_group(group, ordered := asyncio.Event()))
            await ordered.wait()

    def _take_group(self) -> dict[asyncio.Future[object], bytes]:
        group: dict[asyncio.Future[object], bytes] = {}
        byte_count = 0
        while self._queue and not (group and byte_count + len(self._queue[0][0]) > MAX_VALUE_BYTES):
            command, result = self._queue.popleft()
            if not result.cancelled():
                group[result] = command
                byte_count += len(command)
        return group

    async def _run_group(self, group: dict[asyncio.Future[object], bytes], ordered: asyncio.Event) -> None:
        try:
            values = await self._run_entry(list(group.values()), ordered)
        except Exception as error:
            values = [error] * len(group)
        finally:
            ordered.set()
        for result, value in zip(group, values, strict=True):
            if not result.cancelled():
                result.set_result(value)
