"""The names of objects, and transfers of several chunks through a real server."""

import asyncio
import os
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forerun.errors import BlobUnavailableError
from forerun.s3 import receivers
from forerun.s3.client import open_client
from forerun.s3.errors import TransientS3Error
from forerun.s3.locations import S3Location
from forerun.s3.transfer import save_objects
from forerun.sink.objects import chunks, names
from forerun.sink.objects.protocol import SignReads
from forerun.sink.objects.reader import ObjectReader
from forerun.store.objects.bucket import Bucket
from tests.harness.coroutines import run_async, wait_until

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


@pytest.fixture
def download(s3_proxy, s3_bucket, small_chunks, tmp_path):
    """download() writes CONTENT to tmp_path/"file" as a client does. call_store signs in place of a store."""
    name = create_name()

    async def sign_requests(sign):
        with closing(await open_client()) as client:
            return await sign(Bucket(client, S3Location(s3_bucket, "")), name)

    asyncio.run(chunks.write_chunks(asyncio.run(sign_requests(Bucket.sign_writes)), len(CONTENT), read_content))
    requests = asyncio.run(sign_requests(Bucket.sign_reads))

    async def call_store(address, request, reply_type):
        if isinstance(request, SignReads):
            return requests
        return {} if request.excluded_names else {sha256(CONTENT).digest(): name}

    async def fetch_from_stores(digests):
        raise BlobUnavailableError("missing", digests=digests)

    client = SimpleNamespace(call_server=call_store, rank_sources=list, demote_source=lambda address: None)
    reader = ObjectReader(client, lambda: ["a"], True, 3600)
    return partial(reader.download_blobs, {sha256(CONTENT).digest(): [tmp_path / "file"]}, fetch_from_stores)


def count_reads(s3_proxy):
    reads = Counter(request.key[-1] for request in s3_proxy.requests if request.method == "GET")
    return [reads[str(index)] for index in range(1, 6)]


@pytest.mark.parametrize(
    ("fault_kind", "count", "expected_read_counts"),
    [
        ("throttle", 0, [1, 1, 1, 1, 1]),
        ("throttle", 2, [1, 3, 1, 1, 1]),
        ("drop_response", 2, [1, 3, 1, 1, 1]),
        ("flip_download", 1, [2, 2, 2, 2, 2]),
    ],
)
@run_async
async def test_download_resumes_or_is_repeated(download, s3_proxy, tmp_path, fault_kind, count, expected_read_counts):
    s3_proxy.add_fault(fault_kind, "GET", key=r"\.2$", count=count)
    await download()
    assert (tmp_path / "file").read_bytes() == CONTENT and os.listdir(tmp_path) == ["file"]
    assert count_reads(s3_proxy) == expected_read_counts


@pytest.mark.parametrize("is_interrupted", [False, True])
@run_async
async def test_damaged_download_leaves_no_file(download, s3_proxy, tmp_path, is_interrupted):
    s3_proxy.add_fault("flip_download", key=r"\.1$")
    s3_proxy.add_fault("throttle", "GET", key=r"\.2$", count=is_interrupted)
    with pytest.raises(BlobUnavailableError, match="is damaged"):
        await download()
    assert not os.listdir(tmp_path)


@run_async
async def test_cancellation_ends_the_download_in_its_receiver(download, s3_proxy, tmp_path):
    def is_file_open():
        descriptors = (path for each in receivers._receivers for path in Path(f"/proc/{each.process.pid}/fd").iterdir())
        with suppress(FileNotFoundError):
            return any(os.readlink(path).startswith(str(tmp_path)) for path in descriptors)
        return True

    receivers.close_receivers()  # An earlier test's may have exited.
    fault = s3_proxy.add_fault("delay", "GET", key=r"\.2$")
    task = asyncio.create_task(download())
    await wait_until(lambda: fault.hit_count)
    assert is_file_open()
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled() and not os.listdir(tmp_path)
    fault.remove()
    await wait_until(lambda: not is_file_open())
    assert count_reads(s3_proxy) == [1, 1, 0, 0, 0]


@run_async
async def test_receiver_takes_the_requests_of_a_huge_object(s3_server, s3_bucket, tmp_path):
    s3_server.write_object(s3_bucket, "k", CONTENT)
    with closing(await open_client()) as client:
        request = await client.presign_get(S3Location(s3_bucket, "k"))
    (path := tmp_path / "file").touch()
    long_request = replace(request, name="k" * 2**20)  # As many bytes as 2,000 requests.
    assert await save_objects([(long_request, len(CONTENT))], path) == sha256(CONTENT).digest()
    assert path.read_bytes() == CONTENT
