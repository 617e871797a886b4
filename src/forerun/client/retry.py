"""Lets a client that submits a job, appends to it or waits for it outlast an outage of the stores."""

import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

from forerun.client.loop_thread import LoopThread
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.sink.client import SinkClient
from forerun.sink.pool import OutageTimer, is_transient, retry_operation
from forerun.sink.protocol import HasDiskStalled
from forerun.sink.quorum import compute_majority

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

MAX_OUTAGE_S = 300.0
RETRY_INTERVAL_S = 0.5


async def retry_during_outage(function: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments) -> T:
    """Call function until it stops raising ClusterUnavailableError, or an outage has lasted MAX_OUTAGE_S."""

    def is_retryable(error: ClusterUnavailableError) -> bool:
        return not (isinstance(error, BlobUnavailableError) and error.is_confirmed)

    return await retry_operation(lambda: function(*arguments), MAX_OUTAGE_S, RETRY_INTERVAL_S, is_retryable)


async def retry_while_stores_reply(
    sink: SinkClient, function: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments
) -> T:
    """Like retry_during_outage, but a call during which no store has replied at all is the last one.

    A store whose disk stalls, or that has lost its majority, still answers probes. A stopped cluster does not.
    """
    reply_counts = sink.count_replies()

    def is_retryable(error: ClusterUnavailableError) -> bool:
        nonlocal reply_counts
        previous_counts, reply_counts = reply_counts, sink.count_replies()
        return is_transient(error) and reply_counts != previous_counts

    return await retry_operation(lambda: function(*arguments), MAX_OUTAGE_S, RETRY_INTERVAL_S, is_retryable)


def repeat_while_stores_reply(
    loop: LoopThread, sink: SinkClient, function: Callable[[*Arguments], T], *arguments: *Arguments
) -> T:
    """Like retry_while_stores_reply, for a blocking function, which may have its own connections to the stores."""

    def has_reachable_store() -> bool:
        return any(each.state != "unreachable" for each in loop.run(sink.get_store_statuses()))

    return _repeat_during_outage(has_reachable_store, lambda: function(*arguments))


def repeat_while_disks_stall(loop: LoopThread, sink: SinkClient, function: Callable[[], T]) -> T:
    """Like repeat_while_stores_reply, but only while a majority replies, and stalled disks keep it from serving.

    Another program's writeback ends by itself. Any other outage is reported after its first timeout.
    """

    def is_majority_stalled() -> bool:
        replies = loop.run(sink.call_stores(HasDiskStalled(), bool))
        return len(replies) >= compute_majority(len(sink.config.stores)) > replies.count(False)

    return _repeat_during_outage(is_majority_stalled, function)


def _repeat_during_outage(may_end: Callable[[], bool], function: Callable[[], T]) -> T:
    timer = OutageTimer()
    while True:
        try:
            return function()
        except ClusterUnavailableError as error:
            is_loss = isinstance(error, BlobUnavailableError) and error.is_confirmed
            if is_loss or timer.record_failure(error) >= MAX_OUTAGE_S or not may_end():
                raise
        time.sleep(RETRY_INTERVAL_S)


def add_outage_retries(
    function: Callable[[*Arguments], Coroutine[Any, Any, T]], enabled: bool
) -> Callable[[*Arguments], Coroutine[Any, Any, T]]:
    async def call_with_retries(*arguments: *Arguments) -> T:
        return await retry_during_outage(function, *arguments)

    return call_with_retries if enabled else function
