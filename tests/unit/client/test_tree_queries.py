"""A submission with reuse asks the workers for their trees through any scheduler."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock

from forerun.client.reuse import tree_queries
from forerun.client.status.monitor import ClusterMonitor
from forerun.messages.trees import Donors, GetDonors
from forerun.net.rpc import PeerUnreachableError


def test_query_is_repeated_if_its_scheduler_dies(monkeypatch):
    monkeypatch.setattr(tree_queries, "REQUERY_DELAY_S", 0)
    expected, dying, surviving, monitor = Donors({}, {"worker": {}}), *(AsyncMock() for _ in range(3))
    dying.call.side_effect, surviving.call.return_value = PeerUnreachableError("closed by the peer"), expected
    monitor.select_scheduler.side_effect = [dying, surviving]
    monitor.call_while_responsive = partial(ClusterMonitor.call_while_responsive, monitor)

    assert asyncio.run(tree_queries._call_scheduler(monitor, GetDonors([]), Donors)) == expected
