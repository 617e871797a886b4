"""Log entries in the reserve of full stores."""

import os
from hashlib import sha256

import pytest

from forerun.errors import ClusterUnavailableError
from forerun.net.tls import Role
from forerun.sink.blob_protocol import BlobSet, StoreFullError
from forerun.sink.formats import PUBLISHED_LIST_FORMAT, PublishedList
from forerun.sink.protocol import AppendBatch, LogEntry
from forerun.sink.records import PartitionSummary
from tests.cluster.test_full_disks import MEGABYTE
from tests.cluster.test_store_space import RESERVE_MB, append_blobs, count_copies, run_small_stores
from tests.harness.coroutines import run_async, wait_until

pytestmark = pytest.mark.usefixtures("require_mount_namespaces")


async def append_inline_results(cluster, writer, log_index, freed_digests=()):
    """Make one attempt, where a scheduler would wait for space."""
    contents = os.urandom(MEGABYTE), PUBLISHED_LIST_FORMAT.encode(PublishedList([], [], list(freed_digests)))
    blobs = {sha256(data).digest(): data for data in contents}
    arguments = writer.job, 0, writer.ownership, log_index, LogEntry(*blobs), PartitionSummary(), BlobSet(blobs)
    await cluster.call_store(Role.SCHEDULER, AppendBatch(*arguments), None)


@pytest.mark.xfail(raises=ClusterUnavailableError, reason="the reserve goes to the first entries that ask for it")
@run_async
async def test_inline_results_of_another_job_leave_room_for_the_entry_that_frees_a_cut(tmp_path):
    async with run_small_stores(tmp_path, 40) as (cluster, disks):
        writer, other = [await cluster.claim_partition(await cluster.submit_job(each)) for each in ("job", "other")]
        digests = await append_blobs(cluster, writer, [16 * MEGABYTE], is_cut=True)
        await append_blobs(cluster, other, [8192], is_cut=True)
        await wait_until(lambda: count_copies(disks, digests[0]) == 3)
        for disk in disks:
            disk.fill_space((RESERVE_MB - 1) * MEGABYTE)
        with pytest.raises(StoreFullError):
            for log_index in range(1, 40):
                await append_inline_results(cluster, other, log_index)

        await append_inline_results(cluster, writer, 1, digests)
