"""Tells workers which generations of the stores have ended although their numbers exceed the current one's."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import NoReturn

from forerun.errors import ForerunError
from forerun.messages.worker import EndedGenerations, FromWorker, GenerationConflict
from forerun.net.connection import Connection
from forerun.sink.client import SinkClient
from forerun.sink.pool import STORE_RETRY_INTERVAL_S


class GenerationConflicts:
    """A generation that a worker names has ended if the stores confirm another one afterwards."""

    def __init__(self, sink: SinkClient, workers: Mapping[str, Connection], get_generation: Callable[[], int]) -> None:
        self._sink = sink
        self._workers = workers
        self._get_generation = get_generation
        self._ended_generations: set[int] = set()
        self._conflicts: set[tuple[Connection, int]] = set()
        self._has_conflicts = asyncio.Event()

    def build_greeting(self) -> EndedGenerations | None:
        """Return the message that must precede the definitions on a worker's new connection."""
        return EndedGenerations(list(self._ended_generations)) if self._ended_generations else None

    def record_conflicts(self, worker: str, messages: Sequence[FromWorker]) -> None:
        for message in messages:
            if isinstance(message, GenerationConflict):
                self._conflicts.add((self._workers[worker], message.generation))
                self._has_conflicts.set()

    async def resolve_conflicts(self) -> NoReturn:
        while True:
            await self._has_conflicts.wait()
            conflicts = self._conflicts.copy()
            try:
                is_current = (await self._sink.watch_assignments(0)).generation == self._get_generation()
            except ForerunError:
                await asyncio.sleep(STORE_RETRY_INTERVAL_S)
                continue
            for connection, generation in conflicts if is_current else ():
                self._ended_generations.add(generation)
                connection.close(f"the worker ignored messages because of the ended generation {generation}")
            self._conflicts -= conflicts
            if not self._conflicts:
                self._has_conflicts.clear()
