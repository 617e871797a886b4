"""Starts, limits and cancels sets of asyncio tasks."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from typing import Any, TypeVar

T = TypeVar("T")


class TaskSet:
    """Keeps tasks alive until they end. asyncio logs the exception of one that nobody awaits."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def __len__(self) -> int:
        return len(self._tasks)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.add_task(asyncio.create_task(coroutine))

    def add_task(self, task: asyncio.Task[T]) -> asyncio.Task[T]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def wait_for_tasks(self) -> None:
        await asyncio.gather(*self._tasks)

    async def cancel_tasks(self) -> None:
        await cancel_tasks(self._tasks)


class BackgroundTasks(TaskSet):
    """For tasks whose callers may stop waiting for them. Their exceptions are not logged."""

    def add_task(self, task: asyncio.Task[T]) -> asyncio.Task[T]:
        task.add_done_callback(ignore_exception)
        return super().add_task(task)

    def close(self) -> None:
        discard_tasks(self._tasks)


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel tasks and wait until they have ended, ignoring their exceptions."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def discard_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel tasks, and keep asyncio from logging the exceptions of those that have failed."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(ignore_exception)


async def run_until_first(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return the outcome of the coroutine that ends first, after the others have been cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
    finally:
        discard_tasks(tasks)
        await asyncio.wait(tasks)
        tasks.clear()  # A failed task would form a reference cycle with this frame.


async def run_until_all(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Like asyncio.gather, but the first exception cancels the other coroutines."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.gather(*tasks)
    finally:
        discard_tasks(tasks)
        tasks.clear()  # As in run_until_first.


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


async def call_concurrently(function: Callable[[T], Awaitable[object]], items: Collection[T], concurrency: int) -> None:
    """Unlike run_for_each, this waits for the cancelled calls, which may use what the caller then releases."""
    remaining = iter(items)

    async def call_remaining() -> None:
        for item in remaining:
            await function(item)

    if len(items) < 2:
        return await call_remaining()
    try:
        async with asyncio.TaskGroup() as task_group:
            for _ in range(min(len(items), concurrency)):
                task_group.create_task(call_remaining())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


def split_batches(items: Iterable[T], batch_size: int) -> list[list[T]]:
    items = list(items)
    return [items[start : start + batch_size] for start in range(0, len(items), batch_size)]


def ignore_exception(task: asyncio.Task[Any]) -> None:
    """A done callback that keeps asyncio from logging the task's exception."""
    if not task.cancelled():
        task.exception()
