"""Gives up the read of a source that sends no byte. A thread that is blocked in a filesystem cannot be interrupted."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError
from typing import Any

from forerun.blocking import wait_for_completion
from forerun.concurrency import BackgroundTasks
from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError

OUTAGE_TIMEOUT_S = 20.0  # Without a byte for this long, the execution moves to another worker, and uses no retry.
_MAX_ABANDONED_READS = 64  # For each job. Further reads wait for one of them, so that their threads are bounded.


class SourceRead:
    """The progress of one read. Its thread may still run when the caller has deleted the files that it writes."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.problem = ""  # The last error since progressed_at.
        self.is_file_unreadable = False  # Every error since then came from a filesystem that answers.
        self.progressed_at = time.monotonic()
        self.is_stopped = False
        self.late_response_s = 0.0  # How long the source took, if it sent a byte after the read was stopped.

    def start_file(self, path: str) -> None:
        self.path = path

    def record_problem(self, error: Exception, is_file_unreadable: bool = False) -> None:
        self.is_file_unreadable = is_file_unreadable and (self.is_file_unreadable or not self.problem)
        self.problem = str(error)

    def record_progress(self) -> None:
        """Call this before each write. It ends a stopped read."""
        if self.is_stopped:
            self.late_response_s = 0.0 if self.problem else time.monotonic() - self.progressed_at
            raise CancelledError
        self.problem, self.progressed_at = "", time.monotonic()


class StallMonitor:
    """Runs the reads of one job."""

    def __init__(self) -> None:
        self._late_responses_s: dict[str, float] = {}  # By the first path of a read, until it succeeds.
        self._abandoned = BackgroundTasks()

    def close(self) -> None:
        self._abandoned.close()

    async def run_read(self, path: str, read_files: Callable[[SourceRead], Coroutine[Any, Any, None]]) -> None:
        """path is that of the first file. A cancellation waits until the read has ended or stalled."""
        read = SourceRead(path)

        async def read_when_admitted() -> None:
            while len(self._abandoned) >= _MAX_ABANDONED_READS and not read.is_stopped:
                await asyncio.sleep(1)
            if not read.is_stopped:
                await read_files(read)

        def stop_read() -> None:
            read.is_stopped = True
            task.cancel()

        task = asyncio.create_task(read_when_admitted())
        await wait_for_completion(asyncio.create_task(self._watch_read(path, read, task)), stop_read)
        self._late_responses_s.pop(path, None)

    async def _watch_read(self, path: str, read: SourceRead, task: asyncio.Task[None]) -> None:
        timeout_s = max(OUTAGE_TIMEOUT_S, 2 * self._late_responses_s.get(path, 0))

        def adapt_timeout(_: object) -> None:
            """A source that is merely slow, such as a file on tape, must get through the next time."""
            if read.late_response_s:
                self._late_responses_s[path] = read.late_response_s

        while (remaining_s := read.progressed_at + timeout_s - time.monotonic()) > 0:
            if (await asyncio.wait([task], timeout=remaining_s))[0]:
                return None if task.cancelled() and read.is_stopped else task.result()
        read.is_stopped = True
        self._abandoned.add_task(task).add_done_callback(adapt_timeout)
        if read.problem and read.is_file_unreadable:
            raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, read.problem)
        problem = read.problem or f"no response for {timeout_s:.0f} s"
        raise ExecutionError(ErrorKind.SOURCE_UNAVAILABLE, f"{read.path!r} is unavailable: {problem}")
