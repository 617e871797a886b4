"""Moves the chunks of one object through presigned requests."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from http import HTTPStatus

from forerun.concurrency import run_for_each
from forerun.s3.errors import S3Error, TransientS3Error
from forerun.s3.locations import PresignedRequest
from forerun.s3.transfer import download_range, upload_chunks
from forerun.sink.objects.names import OBJECT_CHUNK_BYTES, list_chunk_ranges

_CONCURRENT_CHUNKS = 4
_MIN_RETRY_DELAY_S = 0.1
_MAX_RETRY_DELAY_S = 5.0
_THROTTLE_TIMEOUT_S = 30.0


async def wait_before_retry(outage_started_at: float) -> None:
    """Sleep for a random share of the time since outage_started_at, which is a time.monotonic()."""
    delay_s = min(max(time.monotonic() - outage_started_at, _MIN_RETRY_DELAY_S), _MAX_RETRY_DELAY_S)
    await asyncio.sleep(delay_s * random.uniform(0.5, 1))


async def write_chunks(
    requests: Sequence[PresignedRequest], size: int, read_range: Callable[[int, int], Iterable[memoryview]]
) -> None:
    """read_range takes an offset and a size. After an error, a request may still take effect, so use another name.

    Only a throttled chunk of several is sent again. Otherwise some chunk of a huge object would fail every try.
    """

    async def write_chunk(chunk: tuple[PresignedRequest, tuple[int, int]]) -> None:
        request, (offset, chunk_size) = chunk
        throttled_at = None
        while True:
            try:
                await upload_chunks(request, chunk_size, read_range(offset, chunk_size))
                return
            except TransientS3Error as error:
                throttled_at = throttled_at or time.monotonic()
                is_throttled = error.status == HTTPStatus.TOO_MANY_REQUESTS or error.code == "SlowDown"
                if len(requests) == 1 or not is_throttled or time.monotonic() - throttled_at >= _THROTTLE_TIMEOUT_S:
                    raise
            await wait_before_retry(throttled_at)

    await run_for_each(write_chunk, zip(requests, list_chunk_ranges(size), strict=True), _CONCURRENT_CHUNKS)


async def read_chunks(
    requests: Sequence[PresignedRequest],
    size: int,
    consume: Callable[[memoryview], object],
    outage_timeout_s: float,
    sign_again: Callable[[], Awaitable[Sequence[PresignedRequest]]] | None = None,
    offset: int = 0,
    record_failure: Callable[[S3Error], bool] = lambda error: False,
) -> None:
    """Call consume, in a thread, with each byte from offset once and in order. Raises S3Error.

    record_failure returns whether sign_again can overcome an error, as in RequestSigner.
    """
    outage = None

    def consume_and_count(data: memoryview) -> None:
        nonlocal offset
        consume(data)
        offset += len(data)

    while offset < size:
        index, chunk_offset = divmod(offset, OBJECT_CHUNK_BYTES)
        byte_count = min(OBJECT_CHUNK_BYTES - chunk_offset, size - offset)
        try:
            await download_range(requests[index], chunk_offset, byte_count, consume_and_count)
        except S3Error as error:
            if not record_failure(error):
                if not isinstance(error, TransientS3Error):
                    raise
                if outage is None or outage[0] != offset:
                    outage = offset, time.monotonic()
                elif time.monotonic() - outage[1] >= outage_timeout_s:
                    raise
                await wait_before_retry(outage[1])
            requests = await sign_again() if sign_again else requests
