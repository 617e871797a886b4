"""Sends presigned requests with small bodies, in one try, over connections that all clients of an event loop share."""

import asyncio
from collections.abc import Mapping

import aiohttp
from yarl import URL

from forerun.concurrency import cancel_tasks
from forerun.s3.errors import (
    PermanentS3Error,
    PreconditionFailedError,
    TransientS3Error,
    describe_request,
    parse_response_error,
)
from forerun.s3.locations import PresignedRequest
from forerun.s3.transfer import CONNECT_TIMEOUT_S, IDLE_TIMEOUT_S, create_tls_context

_sessions: dict[asyncio.AbstractEventLoop, tuple[aiohttp.ClientSession, asyncio.Task[None]]] = {}


async def send_request(
    action: str, method: str, request: PresignedRequest, body: bytes | None = None, max_bytes: int | None = None
) -> tuple[Mapping[str, str], bytes]:
    """Return the headers and the body of a response with status 200. action is for error messages."""
    url = URL(request.url, encoded=True)
    tls_context = create_tls_context() if url.scheme == "https" else True
    try:
        async with _get_session().request(
            method, url, headers=request.headers, data=body, allow_redirects=False, ssl=tls_context
        ) as response:
            if response.status == 200 and max_bytes is not None and (response.content_length or 0) > max_bytes:
                description = describe_request(action, request.name, request.url)
                raise PreconditionFailedError(f"{description}: it has more than {max_bytes:,} bytes")
            content = await response.read()
    except (aiohttp.ClientError, TimeoutError) as error:  # Its text can contain the URL.
        is_permanent = isinstance(error, aiohttp.ClientConnectorCertificateError)
        message = f"{describe_request(action, request.name, request.url)}: {type(error).__name__}"
        raise (PermanentS3Error if is_permanent else TransientS3Error)(message) from None
    if response.status != 200:
        raise parse_response_error(describe_request(action, request.name, request.url), response.status, content)
    return response.headers, content


async def close_session() -> None:
    """Close the connections of this event loop. asyncio.run does that by itself."""
    if entry := _sessions.get(asyncio.get_running_loop()):
        await cancel_tasks([entry[1]])


def _get_session() -> aiohttp.ClientSession:
    if (loop := asyncio.get_running_loop()) not in _sessions:
        session = aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=IDLE_TIMEOUT_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=["Accept-Encoding", "Content-Type"],  # A HEAD could report a compressed size.
            auto_decompress=False,
        )
        _sessions[loop] = session, loop.create_task(_close_with_loop(session))
    return _sessions[loop][0]


async def _close_with_loop(session: aiohttp.ClientSession) -> None:
    try:
        await asyncio.Event().wait()
    finally:
        del _sessions[asyncio.get_running_loop()]
        await session.close()
