import asyncio
from hashlib import sha256
from types import SimpleNamespace

import pytest

from forerun.config import Member
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.sink.blob_protocol import BlobSet
from forerun.sink.pool import StorePool
from forerun.store.maintenance import Maintenance
from forerun.store.replica import Replica
from tests.cluster.store_harness import run_async, wait_until

OUTAGE = ClusterUnavailableError("outage")
MISSING = BlobUnavailableError("missing")


def create_pool():
    return StorePool(SimpleNamespace(stores=[Member(name, "") for name in "abc"], credentials=None))


@pytest.mark.parametrize(
    ("outcomes", "expected"),
    [
        ((1, None, 3), {"a": 1, "c": 3}),
        ((OSError(), 2, 3), {"b": 2, "c": 3}),
        ((1, OUTAGE, OUTAGE), ClusterUnavailableError),
        ((None, OUTAGE, OUTAGE), ClusterUnavailableError),
        ((MISSING, OUTAGE, MISSING), BlobUnavailableError),
        ((1, MISSING, MISSING), ClusterUnavailableError),  # The next attempt can copy the blob from store a.
    ],
)
@run_async
async def test_majority_outcome(outcomes, expected):
    async def get_outcome(link):
        index = "abc".index(link.name)
        await asyncio.sleep(3600 if outcomes[index] is None else index / 100)
        if isinstance(outcomes[index], Exception):
            raise outcomes[index]
        return outcomes[index]

    (result,) = await asyncio.gather(create_pool().run_on_majority(get_outcome), return_exceptions=True)
    assert (type(result) if isinstance(result, Exception) else result) == expected


@run_async
async def test_collection_spares_a_blob_that_is_acknowledged_while_it_reads_references(tmp_path):
    replica = Replica("a", tmp_path, None, create_pool())
    garbage, reused = [await replica.directory.write_blob(data) for data in (b"garbage", b"reused")]
    acknowledgements = []

    class EmptyMetadata:
        incarnation = 0

        async def register_incarnation(self, name):
            self.incarnation += 1
            return self.incarnation

        async def list_jobs(self):
            if self.incarnation == 2 and not acknowledgements:
                blobs = BlobSet({sha256(b"reused").digest(): b"reused"})
                acknowledgements.append(await replica.store_blobs("job", blobs))
            return []

    maintenance = Maintenance(replica, EmptyMetadata(), create_pool(), set())
    maintenance.request_collection()
    task = asyncio.create_task(maintenance.run_maintenance())
    await wait_until(lambda: not replica.directory.contains(garbage))
    await asyncio.sleep(0.05)
    task.cancel()
    assert acknowledgements == [2]
    assert replica.directory.list_digests() == [reused]
