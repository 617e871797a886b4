"""The lists that grow with a job's appends."""

import asyncio
from hashlib import sha256
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from forerun.job.format.manifest import AppendList
from forerun.sink.list_parts import encode_object_list, extend_append_list, read_append_parts, rebuild_earlier_head
from forerun.sink.manifests import read_append_list
from forerun.sink.records import JobRecord, SubmittedObjects
from forerun.store.objects.references import read_submitted_names

JOB = JobRecord("job", 5, "job", b"", b"", 10, 1, True, "running", 1, 0, 0)


class Blobs(dict):
    def add_blob(self, data):
        self[digest := sha256(data).digest()] = data
        return digest

    async def read_blobs(self, digests):
        return [self[digest] for digest in digests]


def build_whole_list(append_count):
    """Every third append has two partitions, and every partition has 10 tasks."""
    first_partitions = [1 + index + index // 3 for index in range(append_count + 1)]
    digests = [sha256(b"%d" % index).digest() for index in range(append_count)]
    return AppendList(digests, first_partitions[:-1], list(range(0, 10 * first_partitions[-1] + 1, 10)))


async def record_appends(blobs, released_count, append_count):
    """Return the job after each append. The first released_count appends have lists as 0.5.0 wrote them."""
    jobs, whole = [JOB], build_whole_list(append_count)
    bounds = [*whole.first_partitions, len(whole.partition_starts) - 1]
    for index, digest in enumerate(whole.manifest_digests):
        if index < released_count:
            earlier = build_whole_list(index + 1)
            names = "manifest_digests", "first_partitions", "partition_starts"
            data = msgpack.encode(("append-list", 1, {name: getattr(earlier, name) for name in names}))
        else:
            parts = await read_append_parts(jobs[-1], blobs.read_blobs)
            starts = whole.partition_starts[bounds[index] : bounds[index + 1] + 1]
            manifest = SimpleNamespace(first_partition=bounds[index], partition_starts=starts)
            data = extend_append_list(jobs[-1], parts[-1] if parts else AppendList([], [], [0, 10]), digest, manifest)
        fields = {"appends_digest": blobs.add_blob(data), "partition_count": bounds[index + 1]}
        jobs.append(replace(JOB, append_count=index + 1, **fields))
    return jobs


@pytest.mark.parametrize("released_count", [0, 1, 9, 40])
def test_append_list_of_each_state_is_read_and_rebuilt(released_count):
    blobs = Blobs()
    jobs = asyncio.run(record_appends(blobs, released_count, 40))
    last_parts = asyncio.run(read_append_parts(jobs[-1], blobs.read_blobs))

    for job in jobs[1:]:
        assert asyncio.run(read_append_list(job, blobs.read_blobs)) == build_whole_list(job.append_count)
        assert rebuild_earlier_head(last_parts, job) == blobs[job.appends_digest]
    assert rebuild_earlier_head(last_parts, replace(jobs[-1], append_count=41)) == b""


def test_append_lists_of_1000_appends_take_a_tenth_of_whole_ones():
    asyncio.run(record_appends(blobs := Blobs(), 0, 1000))

    assert sum(map(len, blobs.values())) < 1000 * len(msgpack.encode(build_whole_list(500))) / 10


def test_object_list_keeps_every_name_and_continues_that_of_an_earlier_release():
    blobs, names = Blobs(), [f"upload-{index:0150}" for index in range(500)]
    digest = blobs.add_blob(msgpack.encode(("object-list", 1, names[:100])))

    for name in names[100:]:
        digest = blobs.add_blob(encode_object_list([name, names[0]], (digest, blobs[digest])))

    job = replace(JOB, objects=SubmittedObjects("owner", digest), append_count=400)
    assert asyncio.run(read_submitted_names(job, blobs.read_blobs)) == names
    assert len(blobs[digest]) < len("".join(names)) / 10
