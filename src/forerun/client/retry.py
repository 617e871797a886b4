"""Lets a client that waits for hours outlast a restart of the stores."""

from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

from forerun.sink.pool import retry_operation

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

MAX_OUTAGE_S = 300.0
RETRY_INTERVAL_S = 0.5


async def retry_during_outage(function: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments) -> T:
    """Call function until it stops raising ClusterUnavailableError, or an outage has lasted MAX_OUTAGE_S."""
    return await retry_operation(lambda: function(*arguments), MAX_OUTAGE_S, RETRY_INTERVAL_S)


def add_outage_retries(
    function: Callable[[*Arguments], Coroutine[Any, Any, T]], enabled: bool
) -> Callable[[*Arguments], Coroutine[Any, Any, T]]:
    async def call_with_retries(*arguments: *Arguments) -> T:
        return await retry_during_outage(function, *arguments)

    return call_with_retries if enabled else function
