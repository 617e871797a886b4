"""Parses chunks in parallel processes.

multiprocessing does not fit a library call: fork is unsafe while the caller has threads, and the other start methods
import the caller's __main__ again. These processes run a module of their own instead.
"""

import fcntl
import os
import pickle
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import chain, islice

from forerun.errors import ForerunError
from forerun.job.compile.parser import Chunk, ParsedChunk, parse_chunk
from forerun.job.format.schema import LineError
from forerun.machine import get_core_count

MAX_PROCESS_COUNT = 24
PIPE_BYTES = 1 << 20
MIN_PARALLEL_CHUNK_COUNT = 8  # Starting a process takes about as long as parsing half this many chunks.
PENDING_CHUNKS_PER_PROCESS = 2


def parse_chunks(chunks: Iterator[Chunk]) -> Generator[ParsedChunk, None, None]:
    """Yield the result of each chunk in order, reading a bounded number of chunks ahead."""
    yield from map(parse_chunk, islice(chunks, 1))  # Its tasks can start early, so it does not wait for a process.
    first_chunks = list(islice(chunks, MIN_PARALLEL_CHUNK_COUNT))
    process_count = min(get_core_count(), MAX_PROCESS_COUNT) if len(first_chunks) == MIN_PARALLEL_CHUNK_COUNT else 1
    chunks = chain(first_chunks, chunks)
    if process_count < 2:
        yield from map(parse_chunk, chunks)
        return
    pool = _ParserPool(process_count)
    try:
        pending: deque[Future[ParsedChunk]] = deque()
        for chunk in chunks:
            pending.append(pool.submit_chunk(chunk))
            if len(pending) > process_count * PENDING_CHUNKS_PER_PROCESS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.close()


class _ParserPool:
    """A thread pool in which each thread drives one parser process."""

    def __init__(self, process_count: int) -> None:
        self._executor = ThreadPoolExecutor(process_count, "forerun-parser")
        self._processes: dict[int, subprocess.Popen[bytes]] = {}  # By thread id.

    def submit_chunk(self, chunk: Chunk) -> Future[ParsedChunk]:
        return self._executor.submit(self._parse_chunk, chunk)

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            with suppress(BrokenPipeError), process:  # Closes the pipes and waits.
                pass

    def _parse_chunk(self, chunk: Chunk) -> ParsedChunk:
        thread_id = threading.get_ident()
        if thread_id not in self._processes:
            self._processes[thread_id] = _start_process()
        process = self._processes[thread_id]
        assert process.stdin and process.stdout
        try:
            pickle.dump(chunk, process.stdin)
            process.stdin.flush()
            result: ParsedChunk | LineError = pickle.load(process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError) as error:
            process.kill()
            raise ForerunError(f"parser process {process.pid} ended with status {process.wait()}") from error
        if isinstance(result, LineError):
            raise result
        return result


def _start_process() -> subprocess.Popen[bytes]:
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", "forerun.job.compile.parser_process"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path)), "PYTHONUNBUFFERED": ""},
        process_group=0,  # Ctrl-C reaches only the parent, which then closes the pool.
    )
    assert process.stdout
    if sys.platform == "linux":
        # A pipe that holds a whole message saves a wait for the GIL per 64 KiB. The user's quota may refuse it.
        with suppress(PermissionError):
            fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    return process
