import asyncio
from hashlib import sha256
from itertools import count, repeat

import pytest

from forerun.blobs.client import BlobClient
from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.concurrency import cancel_tasks
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.sink.blob_protocol import (
    BlobSet,
    StoreFullError,
    get_result_bucket,
    get_staging_bucket,
    get_submission_bucket,
)
from forerun.sink.blobs import SinkBlobs
from forerun.sink.pool import MAX_LAGGING_OPERATIONS, StoreLink, StorePool
from forerun.sink.records import JobRecord
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.collection import Collector
from forerun.store.maintenance.fence import Fence
from forerun.store.replica import Replica
from tests.harness.config import create_config
from tests.harness.coroutines import run_async, wait_until

SUBMISSION_BUCKET = get_submission_bucket("job", bytes(32))
OUTAGE = ClusterUnavailableError("outage")
MISSING = BlobUnavailableError("missing")


def create_pool():
    return StorePool(create_config(dict.fromkeys("abc", "")))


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
async def test_store_that_never_answers_holds_a_bounded_number_of_operations():
    pool = create_pool()
    lagging = []

    async def answer_unless_lagging(link):
        if link.name == "c":
            lagging.append(asyncio.current_task())
            await asyncio.Event().wait()

    for _ in range(2 * MAX_LAGGING_OPERATIONS):
        await pool.run_on_all(answer_unless_lagging)
    await asyncio.sleep(0)
    assert sum(not task.done() for task in lagging) == MAX_LAGGING_OPERATIONS
    pool.close()


@run_async
async def test_store_with_space_finishes_its_transfer_although_a_majority_is_full():
    pool, release, finished = create_pool(), asyncio.Event(), asyncio.Event()

    async def store_unless_full(link):
        if link.name != "c":
            raise StoreFullError("disk full")
        await release.wait()
        finished.set()

    with pytest.raises(StoreFullError):
        await pool.run_on_all(store_unless_full)
    release.set()
    await asyncio.wait_for(finished.wait(), 10)


@run_async
async def test_publication_sends_each_store_bounded_batches_and_reports_only_what_a_majority_lacks(monkeypatch):
    *supplied, late, lost = digests = [index.to_bytes(32) for index in range(2 * MAX_BATCH_BLOBS)]
    requests = []

    async def call_store(link, request, reply_type):
        requests.append((link.name, list(request.sources)))
        is_first_attempt = lost in request.sources
        return [lost, *([late] if link.name == "a" else [])] if is_first_attempt else []

    monkeypatch.setattr(StoreLink, "call", call_store)
    blobs = SinkBlobs(None, create_pool(), 0)
    assert await blobs.copy_to_sink(create_job(1), dict.fromkeys(digests, (1, ["worker"]))) == [lost]
    first, second, repeated = (batch for name, batch in requests if name == "a")
    assert (len(first), first + second) == (MAX_BATCH_BLOBS, [*supplied, late, lost])
    assert set(repeated) == set(second) - {lost}


@pytest.mark.parametrize(("reply_counts", "expected_count"), [(count(), 1), (repeat(0), 2)], ids=["busy", "silent"])
@run_async
async def test_late_probe_duplicates_a_request_only_if_the_store_is_silent(reply_counts, expected_count):
    class ClientWithoutProbeReplies:
        reply_count = property(lambda self: next(reply_counts))

        async def call(self, *arguments):
            await asyncio.Event().wait()

    pool = create_pool()
    for link in pool.links.values():
        link.client = ClientWithoutProbeReplies()
    used_links = []

    async def run_slowly_at_first(link):
        used_links.append(link)
        await asyncio.sleep(0 if len(used_links) > 1 else 2 if expected_count == 1 else 60)

    await pool.run_on_any(run_slowly_at_first)
    assert len(used_links) == expected_count


def create_job(key):
    return JobRecord("job", key, "", bytes(32), bytes(32), 1, 1, True, "cancelled", 1, 0, 0)


def create_blob_set(data):
    return BlobSet({sha256(data).digest(): data})


class Store:
    """A replica and its collector. It is also their catalog."""

    def __init__(self, data_dir):
        self.jobs, self.tombstones, self.buckets_at_fence = [], [], None
        self.after_fence = lambda: asyncio.sleep(0)
        self.storage = BlobStorage(data_dir / "blobs")
        self.replica = Replica("a", self.storage, None, create_pool())
        self.replica.incarnation = 1
        self.collector = Collector(self.replica, self.storage, self, Fence(self.replica, self.storage, self))

    async def list_jobs(self):
        return self.jobs

    async def list_tombstones(self):
        return self.tombstones

    async def revoke_acknowledgements(self, store_name, scope, last):
        self.buckets_at_fence = set(await self.storage.list_buckets())
        await self.after_fence()

    async def write_job(self, key):
        """Return the job's two buckets."""
        await self.storage.check_disk()
        buckets = {SUBMISSION_BUCKET, get_result_bucket(create_job(key))}
        for bucket in buckets:
            await self.replica.store_blobs(bucket, create_blob_set(bucket.encode()))
        return buckets

    async def collect_buckets(self):
        """Return the buckets that remain."""
        await self.collector.collect_buckets()
        return set(await self.storage.list_buckets())


@run_async
async def test_only_a_tombstone_deletes_a_job_and_only_behind_the_fence(tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.store.maintenance.collection.ABANDONED_UPLOAD_TIMEOUT_S", 0)
    store = Store(tmp_path)
    buckets = await store.write_job(1)
    await store.replica.store_blobs("0" * 32, create_blob_set(b"abandoned upload"))
    assert await store.collect_buckets() == buckets  # Although the catalog does not list the job.
    store.tombstones.append(create_job(1))
    assert await store.collect_buckets() == set()
    assert store.buckets_at_fence == buckets
    store.tombstones.clear()  # The store has joined a history in which the job was never deleted.
    assert await store.write_job(1) == await store.collect_buckets()


@run_async
async def test_submission_bucket_outlives_every_job_that_shares_it(tmp_path):
    store = Store(tmp_path)
    await store.write_job(1)
    buckets = await store.write_job(2)
    store.tombstones.append(create_job(1))
    assert await store.collect_buckets() == buckets
    store.tombstones.append(create_job(2))
    store.jobs.append(create_job(3))
    assert await store.collect_buckets() == {SUBMISSION_BUCKET}


@run_async
async def test_collection_spares_a_submission_that_is_acknowledged_after_the_fence(tmp_path):
    store = Store(tmp_path)
    await store.write_job(1)
    store.tombstones.append(create_job(1))
    store.after_fence = lambda: store.replica.store_blobs(SUBMISSION_BUCKET, create_blob_set(b"again"))
    assert await store.collect_buckets() == {SUBMISSION_BUCKET}


@pytest.mark.parametrize("cause", ["tombstone", "shortage", "timeout"])
@run_async
async def test_upload_is_collected_only_once_its_client_stops_holding_it(tmp_path, monkeypatch, cause):
    store = Store(tmp_path)
    hold = asyncio.create_task(store.collector.hold_bucket(SUBMISSION_BUCKET))
    await store.storage.check_disk()
    await store.replica.store_blobs(SUBMISSION_BUCKET, create_blob_set(b"upload"))
    if cause == "tombstone":
        store.tombstones.append(create_job(1))
    elif cause == "shortage":
        with pytest.raises(StoreFullError):
            await store.storage.space.check_submission(1 << 60)
    else:
        monkeypatch.setattr("forerun.store.maintenance.collection.ABANDONED_UPLOAD_TIMEOUT_S", 0)
    assert await store.collect_buckets() == {SUBMISSION_BUCKET}
    assert not store.collector.is_collection_due()
    await cancel_tasks([hold])
    assert store.collector.is_collection_due()
    assert await store.collect_buckets() == set()


@run_async
async def test_hold_that_begins_during_a_collection_keeps_the_staging_bucket(tmp_path):
    store, bucket, holds = Store(tmp_path), get_staging_bucket(SUBMISSION_BUCKET), []
    await store.storage.check_disk()
    await store.replica.store_blobs(bucket, create_blob_set(b"retained"))
    store.tombstones.append(create_job(1))
    find_garbage = store.collector._find_garbage

    async def find_garbage_and_hold():
        garbage = await find_garbage()
        if store.buckets_at_fence:
            holds.append(asyncio.create_task(store.collector.hold_bucket(SUBMISSION_BUCKET)))
        return await asyncio.sleep(0, garbage)

    store.collector._find_garbage = find_garbage_and_hold
    assert await store.collect_buckets() == {bucket}
    await cancel_tasks(holds)


@run_async
async def test_interrupted_restore_of_a_deleted_job_keeps_its_uploads(tmp_path):
    store = Store(tmp_path)
    await store.write_job(1)
    store.tombstones.append(create_job(1))
    assert await store.collect_buckets() == set()
    hold = asyncio.create_task(store.collector.hold_bucket(SUBMISSION_BUCKET))
    await store.replica.store_blobs(SUBMISSION_BUCKET, create_blob_set(b"upload"))
    await cancel_tasks([hold])
    assert await store.collect_buckets() == {SUBMISSION_BUCKET}


@run_async
async def test_concurrent_requests_transfer_a_blob_once_and_take_over_from_a_cancelled_one(tmp_path, monkeypatch):
    store = Store(tmp_path)
    await store.storage.check_disk()
    blobs = create_blob_set(b"result").inline
    transfers = []

    async def copy_blobs(client, digests, sources, target, *options):
        if digests:
            transfers.append(sources)
            await (asyncio.Event().wait() if len(transfers) == 1 else target.write_blobs(blobs))

    monkeypatch.setattr(BlobClient, "copy_blobs", copy_blobs)
    sources = {digest: ["worker"] for digest in blobs}
    first, *others = (asyncio.create_task(store.replica.pull_blobs(SUBMISSION_BUCKET, sources)) for _ in range(10))
    await wait_until(lambda: transfers)
    first.cancel()
    assert await asyncio.gather(*others) == [[]] * 9
    assert len(transfers) == 2
