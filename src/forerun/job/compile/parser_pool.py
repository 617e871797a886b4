"""Parses chunks in parallel processes."""

from collections.abc import Generator, Iterator
from itertools import chain, islice

from forerun.job.compile.parser import Chunk, ParsedChunk, parse_chunk
from forerun.machine import get_core_count
from forerun.process_pool import map_in_processes

MAX_PROCESS_COUNT = 24
MIN_PARALLEL_CHUNK_COUNT = 8  # Starting a process takes about as long as parsing half this many chunks.


def parse_chunks(chunks: Iterator[Chunk]) -> Generator[ParsedChunk, None, None]:
    """Yield the result of each chunk in order, reading a bounded number of chunks ahead."""
    yield from map(parse_chunk, islice(chunks, 1))  # Its tasks can start early, so it does not wait for a process.
    first_chunks = list(islice(chunks, MIN_PARALLEL_CHUNK_COUNT))
    process_count = min(get_core_count(), MAX_PROCESS_COUNT) if len(first_chunks) == MIN_PARALLEL_CHUNK_COUNT else 1
    yield from map_in_processes(parse_chunk, chain(first_chunks, chunks), process_count)
