"""Outgoing connections."""

import asyncio
import logging
import os
import random
import re
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from forerun.concurrency import cancel_tasks
from forerun.net.address import parse_address
from forerun.net.connection import Connection
from forerun.net.expiry import RENEWAL_ADVICE
from forerun.net.handshake import perform_handshake
from forerun.net.membership import Member
from forerun.net.tls import RENEWAL_POLL_INTERVAL_S, Credentials, Role, get_current_credentials

logger = logging.getLogger(__name__)

# A new attempt replaces the kernel's exponential SYN backoff, so a healed link is used promptly.
_TCP_CONNECT_TIMEOUT_S = 2.5
_MIN_REDIAL_DELAY_S = 0.05
_MAX_REDIAL_DELAY_S = 1.0


async def connect(address: str, credentials: Credentials, role: Role) -> Connection:
    """Connect to the node at address, which must have the given role. Raises OSError."""
    sock = await _open_socket(address)
    connection = await perform_handshake(sock, address, credentials, False, asyncio.Semaphore())
    if connection.peer_role != role:
        connection.close()
        raise ConnectionError(f"expected role {role} at {address}, found role {connection.peer_role}")
    return connection


async def maintain_connection(
    address: str, credentials: Credentials, role: Role, on_connect: Callable[[Connection], object]
) -> NoReturn:
    """Keep one connection to address until cancelled. on_connect must call start() on each new connection."""
    loop = asyncio.get_running_loop()
    backoff_s = _MIN_REDIAL_DELAY_S
    logged_reason = None
    while True:
        presented = get_current_credentials(credentials)
        try:
            connection = await connect(address, credentials, role)
        except OSError as error:
            reason = describe_error(error)
        else:
            connected_at = loop.time()
            try:
                on_connect(connection)
                while not connection.is_closed and get_current_credentials(credentials) is presented:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(RENEWAL_POLL_INTERVAL_S):
                            await connection.wait_closed()
                connection.close("the certificate was renewed")  # The peer reports the one that it was shown.
                await connection.wait_closed()
            finally:
                connection.close()
            reason = connection.close_reason
            if loop.time() - connected_at > _MAX_REDIAL_DELAY_S:
                backoff_s, logged_reason = _MIN_REDIAL_DELAY_S, None
        if reason != logged_reason:
            logger.info("no connection to %s %s: %s", role, address, reason)
            logged_reason = reason
        await asyncio.sleep(backoff_s * random.uniform(0.5, 1.0))
        backoff_s = min(backoff_s * 1.5, _MAX_REDIAL_DELAY_S)


async def maintain_scheduler_connections(
    list_schedulers: Callable[[], list[Member]],
    credentials: Credentials,
    on_connect: Callable[[str, Connection], object],
) -> NoReturn:
    """Like maintain_connection, for each scheduler that is listed after the latest change of the membership."""
    tasks: dict[Member, asyncio.Task[NoReturn]] = {}
    async with asyncio.TaskGroup() as group:
        while True:
            schedulers = list_schedulers()
            if removed := [tasks.pop(each) for each in tasks.keys() - set(schedulers)]:
                await cancel_tasks(removed)
                continue
            for each in schedulers:
                if each not in tasks:
                    tasks[each] = group.create_task(
                        maintain_connection(each.address, credentials, Role.SCHEDULER, partial(on_connect, each.name))
                    )
            await credentials.tracker.wait_for_change()


def describe_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.errno and str(error.strerror).startswith("Connect call failed"):
        return os.strerror(error.errno)  # asyncio's message omits the reason.
    if re.search("certificate (has )?expired", str(error)):
        return f"a certificate has expired; {RENEWAL_ADVICE}"
    return str(error) or "timed out"  # The TimeoutError of asyncio has no message.


async def _open_socket(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    host, port = parse_address(address)
    candidates = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    while True:
        family, _, _, _, socket_address = candidates.pop(0)
        sock = socket.socket(family)
        try:
            sock.setblocking(False)
            async with asyncio.timeout(_TCP_CONNECT_TIMEOUT_S):
                await loop.sock_connect(sock, socket_address)
            return sock
        except BaseException as error:
            sock.close()
            if not candidates or not isinstance(error, OSError):
                raise
