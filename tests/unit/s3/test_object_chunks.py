"""The names of objects, and transfers of several chunks through a real server."""

import os
from contextlib import closing
from hashlib import sha256

import pytest

from forerun.s3.client import open_client
from forerun.s3.errors import TransientS3Error
from forerun.s3.locations import S3Location
from forerun.sink.objects import chunks, names
from forerun.store.objects.bucket import Bucket
from tests.harness.coroutines import run_async

CHUNK_BYTES = 10_000
CONTENT = os.urandom(5 * CHUNK_BYTES + 1)
ORIGIN = names.ObjectOrigin("job-7", "cut", 5, 2, 3)


def create_name():
    return names.create_name(ORIGIN, sha256(CONTENT).digest(), len(CONTENT))


def read_content(offset, size):
    return [memoryview(CONTENT)[offset : offset + size]]


@pytest.fixture
def small_chunks(monkeypatch):
    for module in chunks, names:
        monkeypatch.setattr(module, "OBJECT_CHUNK_BYTES", CHUNK_BYTES)


def test_name_with_any_flipped_bit_is_refused():
    name = create_name()
    assert names.parse_name(name) == (ORIGIN, sha256(CONTENT).digest(), len(CONTENT)) and name != create_name()
    for index, bit in ((index, bit) for index in range(len(name)) for bit in range(7)):
        assert names.try_parse_name(f"{name[:index]}{chr(ord(name[index]) ^ 1 << bit)}{name[index + 1 :]}") is None


@run_async
async def test_throttled_chunks_are_sent_again_and_reads_resume(s3_proxy, s3_bucket, small_chunks):
    with closing(await open_client()) as client:
        bucket, name = Bucket(client, S3Location(s3_bucket, "")), create_name()
        faults = [s3_proxy.add_fault("throttle", "PUT", key=r"\.[14]$", count=3)]
        await chunks.write_chunks(await bucket.sign_writes(name), len(CONTENT), read_content)
        faults.append(s3_proxy.add_fault("drop_response", "GET", key=r"\.2$", count=3))

        await chunks.read_chunks(await bucket.sign_reads(name), len(CONTENT), (hasher := sha256()).update, 2.0)
        assert hasher.digest() == sha256(CONTENT).digest()
    assert [fault.hit_count for fault in faults] == [3, 3]


@run_async
async def test_chunk_whose_request_may_take_effect_is_not_sent_again(s3_proxy, s3_bucket, small_chunks):
    with closing(await open_client()) as client:
        requests = await Bucket(client, S3Location(s3_bucket, "")).sign_writes(create_name())
        s3_proxy.add_fault("late_upload", key=r"\.3$", count=1)
        with pytest.raises(TransientS3Error):
            await chunks.write_chunks(requests, len(CONTENT), read_content)
    assert sum(request.key.endswith(".3") for request in s3_proxy.requests) == 1
