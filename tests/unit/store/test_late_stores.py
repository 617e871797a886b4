"""A store that is only slow is neither an outage nor without a quorum."""

import asyncio
import time
from contextlib import closing, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.sink.pool import StorePool
from forerun.store.ordering import supervisor
from tests.harness.config import create_config
from tests.harness.coroutines import run_async


@pytest.mark.parametrize("probe_result", ["late", "unavailable"])
@run_async
async def test_caller_outlasts_its_timeout_only_while_a_store_serves(probe_result):
    config = create_config(dict.fromkeys("abc", ""))
    with closing(StorePool(config, outage_timeout_s=1)) as pool:
        for link in pool.links.values():
            link.client.call = AsyncMock(return_value=probe_result)
        with nullcontext() if probe_result == "late" else pytest.raises(ClusterUnavailableError):
            assert await pool.run_on_any(lambda link: asyncio.sleep(3, "reply")) == "reply"


@pytest.mark.parametrize(
    ("leaders", "is_applying", "is_answered", "expected"),
    [([0, 0, 1], False, True, True), ([0], False, True, False), ([1], True, False, True), ([1], False, False, False)],
    ids=["election", "no leader", "queued behind commands", "stalled"],
)
@run_async
async def test_quorum_after_a_late_probe(monkeypatch, leaders, is_applying, is_answered, expected):
    monkeypatch.setattr(supervisor, "_PROBE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(supervisor, "REQUEST_TIMEOUT_S", 60 if is_answered else 0.5)
    records, answered = SimpleNamespace(wait_for_entry=AsyncMock(), applied_at=0), asyncio.Event()
    status_count = 0

    async def get_status():
        nonlocal status_count
        status_count += 1
        records.applied_at = time.monotonic() + 1 if is_applying else 0
        if is_answered and status_count > 5:
            answered.set()
        return SimpleNamespace(leader=leaders[min(status_count, len(leaders)) - 1])

    etcd = SimpleNamespace(get_status=get_status, probe_quorum=answered.wait)
    member = supervisor.Supervisor("a", None, etcd, None, Mock(), None, None, records, None)

    assert await member._probe_quorum() == expected


@pytest.mark.parametrize("is_ordering", [False, True])
@run_async
async def test_store_is_late_only_while_etcd_orders_none_of_its_entries(monkeypatch, is_ordering):
    clock, records = SimpleNamespace(monotonic=lambda: 0), SimpleNamespace(wait_for_entry=AsyncMock(), ordered_at=-1)
    monkeypatch.setattr(supervisor, "time", clock)
    observations = []

    async def answer_after_ten_seconds():
        clock.monotonic, records.ordered_at = lambda: 10, 9.9 if is_ordering else -1
        observations.append(member.is_late)

    etcd = SimpleNamespace(get_status=AsyncMock(), probe_quorum=answer_after_ten_seconds)
    member = supervisor.Supervisor("a", None, etcd, None, Mock(), None, None, records, None)

    assert await member._probe_quorum()
    assert [*observations, member.is_late] == [not is_ordering, False]
