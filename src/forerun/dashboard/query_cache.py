"""Lets any number of open pages share one query of the cluster."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, TypeVar

from forerun.concurrency import BackgroundTasks

T = TypeVar("T")

MAX_AGE_S = 0.8  # Somewhat below the page's poll interval.


class QueryCache:
    """Keeps a query's result or error until MAX_AGE_S after its start."""

    def __init__(self) -> None:
        self._queries: dict[Hashable, asyncio.Task[Any]] = {}
        self._tasks = BackgroundTasks()

    def close(self) -> None:
        self._tasks.close()

    async def run_query(self, key: Hashable, query: Callable[[], Coroutine[Any, Any, T]]) -> T:
        if key not in self._queries:
            self._queries[key] = self._tasks.start_task(query())
            self._tasks.start_task(self._expire_query(key))
        result: T = await asyncio.shield(self._queries[key])
        return result

    async def _expire_query(self, key: Hashable) -> None:
        await asyncio.sleep(MAX_AGE_S)
        await asyncio.wait([self._queries[key]])
        del self._queries[key]
