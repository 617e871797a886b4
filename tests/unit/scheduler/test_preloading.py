import asyncio
from types import SimpleNamespace

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.partition.interfaces import Claim
from forerun.scheduler.preloading import Preloader
from forerun.sink.records import Ownership


def create_claim(epoch=2, run=1):
    return Claim(SimpleNamespace(key=1, run=run), 0, Ownership("a", 1, epoch))


@pytest.mark.parametrize("event", ["none", "append", "append during the load", "other epoch", "owner returns", "error"])
def test_preloaded_partition_is_used_only_if_it_is_current(event):
    log, loads = [b"first"], []

    async def read_logs(job, start_indices):
        return {0: log[start_indices[0] :]}

    async def load_partition(claim):
        loads.append(partition := (claim, list(log)))
        if len(loads) == 1 and event == "append during the load":
            log.append(b"second")
        if len(loads) == 1 and event == "error":
            raise ClusterUnavailableError("no majority")
        return partition

    async def run_takeover():
        preloader = Preloader(SimpleNamespace(read_logs=read_logs), load_partition)
        for _ in range(2):
            preloader.set_expected_claims([create_claim()])
            await asyncio.sleep(0)
        assert len(loads) == 1
        if event == "append":
            log.append(b"second")
        elif event == "owner returns":
            preloader.set_expected_claims([])
        claim = create_claim(epoch=3 if event == "other epoch" else 2)
        assert await preloader.load_partition(claim) == (claim, log)

    asyncio.run(run_takeover())
    assert len(loads) == (1 if event == "none" else 2)
