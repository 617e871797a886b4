"""With a bucket, the requests in progress on the stores do not grow with the backlog of results."""

import asyncio
from collections import defaultdict
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.partition.commit import copier
from forerun.sink.objects import uploader
from forerun.sink.objects.names import MIN_OBJECT_BYTES
from forerun.sink.objects.protocol import StoreObject
from forerun.sink.pool import StorePool
from tests.harness.config import create_config
from tests.harness.coroutines import run_async


def test_small_results_wait_to_form_a_batch_while_an_object_passes():
    sizes, outputs, instructions = [5000] * 20 + [MIN_OBJECT_BYTES], Mock(), Mock()
    outputs.find_blob = lambda vertex: SimpleNamespace(size=sizes[vertex])
    outputs.locate_blobs = lambda vertex: {vertex: (sizes[vertex], [])}
    outputs.values = defaultdict(object)
    tasks, cuts = SimpleNamespace(flags=[PUBLISH_FLAG] * len(sizes)), SimpleNamespace(blobs={})
    results = copier.OutputCopier(tasks, outputs, cuts, Mock(), Mock(), Mock(), instructions)
    for vertex in range(len(sizes)):
        results.request_copies([vertex])
        results.start_batches()
    results.end_batch(0, [], False, {})
    results.start_batches()
    batches = [list(call.args[1]) for call in instructions.copy_to_sink.call_args_list]
    assert batches == [[0], [1], [20], list(range(2, 20))]


def test_concurrent_batches_of_a_partition_share_one_limit_on_objects():
    async def count_concurrent_requests():
        counts = [0]

        async def run_on_any(operation, is_spread):
            counts.append(counts[-1] + 1)
            await asyncio.sleep(0)
            counts.append(counts[-1] - 1)

        objects = uploader.ObjectUploader(SimpleNamespace(run_on_any=run_on_any), 1, 1, 0, 1)
        batches = [{bytes([batch, index]): (MIN_OBJECT_BYTES, []) for index in range(30)} for batch in range(10)]
        await asyncio.gather(*(objects.store_objects(batch, ()) for batch in batches))
        return max(counts), counts[-1], len(counts)

    assert asyncio.run(count_concurrent_requests()) == (uploader._CONCURRENT_OBJECTS, 0, 601)


@run_async
async def test_objects_go_to_every_store_in_turn_unless_one_has_just_failed():
    with closing(StorePool(create_config(dict.fromkeys("abc", "")))) as pool:
        for link in pool.links.values():
            link.client.call = AsyncMock(return_value=None)
        objects, blobs = uploader.ObjectUploader(pool, 1, 1, 0, 1), {bytes(32): (MIN_OBJECT_BYTES, [])}

        async def count_requests():
            for _ in range(6):
                await objects.store_objects(blobs, ())
            requests = [[call.args[0] for call in link.client.call.call_args_list] for link in pool.links.values()]
            return [sum(isinstance(request, StoreObject) for request in each) for each in requests]

        assert await count_requests() == [2, 2, 2]
        pool.demote_link(pool.links["b"])
        assert await count_requests() == [5, 2, 5]
