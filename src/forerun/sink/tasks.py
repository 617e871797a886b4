"""Helpers for asyncio tasks whose results may go unused."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

T = TypeVar("T")


class BackgroundTasks:
    """Keeps tasks alive after their callers have stopped waiting for them."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def __len__(self) -> int:
        return len(self._tasks)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.add_task(asyncio.create_task(coroutine))

    def add_task(self, task: asyncio.Task[T]) -> asyncio.Task[T]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(_ignore_result)
        return task

    def close(self) -> None:
        discard_tasks(self._tasks)


def discard_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel tasks, and keep asyncio from logging the exceptions of those that have failed."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(_ignore_result)


async def run_until_first(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return the outcome of the coroutine that ends first, after the others have been cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        discard_tasks(tasks)
        await asyncio.wait(tasks)


async def run_until_all(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Like asyncio.gather, but the first exception cancels the other coroutines."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.gather(*tasks)
    finally:
        discard_tasks(tasks)


async def run_for_each(function: Callable[[T], Awaitable[object]], items: Iterable[T], concurrency: int) -> None:
    items = list(items)
    if len(items) == 1:
        await function(items[0])
        return
    iterator = iter(items)

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    await run_until_all(*(consume_items() for _ in range(min(concurrency, len(items)))))


def split_batches(items: Iterable[T], batch_size: int) -> list[list[T]]:
    items = list(items)
    return [items[start : start + batch_size] for start in range(0, len(items), batch_size)]


def _ignore_result(task: asyncio.Task[Any]) -> None:
    if not task.cancelled():
        task.exception()
