"""What earlier releases stored, as a partition's owner loads it."""

import asyncio
from hashlib import sha256
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import GRAPH_FORMAT, MANIFEST_FORMAT
from forerun.partition.interfaces import Claim
from forerun.scheduler.loading import PartitionReader
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import JobRecord, Ownership


def test_graph_without_remote_levels_gets_them_from_the_other_partitions():
    tasks = [{"id": name, "command": "true", "inputs": [*"abc"[:index]]} for index, name in enumerate("abcd")]
    job = compile_tasks(tasks, partitions=[2, 0, 2, 1])
    blobs = {}
    for digest in job.manifest.graph_digests:
        blobs[digest] = GRAPH_FORMAT.encode(replace(GRAPH_FORMAT.decode(job.blobs[digest]), remote_levels=None))
    manifest = MANIFEST_FORMAT.encode(job.manifest)
    blobs[manifest_digest := sha256(manifest).digest()] = manifest
    sink = SimpleNamespace(
        read_blobs=None,
        read_blob=lambda digest: asyncio.sleep(0, blobs[digest]),
        find_previous_job=lambda _: asyncio.sleep(0),
    )
    record = JobRecord("job", 5, "job", manifest_digest, b"", 4, 3, True, "running", 1, 0, 0)

    stored = asyncio.run(PartitionReader(sink, None).read_partition(Claim(record, 1, Ownership("s", 1, 1))))

    assert stored.graph.remote_levels.tolist() == [1, 0, 2]


@pytest.mark.parametrize("version", [2, 3])
def test_omission_of_an_earlier_release_holds_only_if_its_consumer_has_committed(version):
    failure = {"task": 0, "attempt": 3, "worker": "w0", "message": "exit status 1", "is_omissible": True}
    fields = {"run": 1, "committed_at": 1.0, "failures": [failure], "omissions": [[1, 0]], "omitted_inputs": {2: [0]}}

    batch = BATCH_FORMAT.decode(msgpack.encode(["commit-batch", version, fields]))

    assert [(each.message, each.is_omissible) for each in batch.failures] == [("exit status 1", False)]
    assert (batch.omissions, batch.omitted_inputs) == ([], {2: [0]})
