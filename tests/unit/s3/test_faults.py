"""The client and the transfers behind a faulty network."""

import asyncio
import os

import pytest

from forerun.s3.client import S3Client
from forerun.s3.errors import TransientS3Error
from forerun.s3.locations import ObjectPart, S3Location
from forerun.s3.transfer import download_range, read_range, send_chunks
from tests.harness.coroutines import run_async, wait_until

run = asyncio.run
DATA = os.urandom(3_000_000)


@pytest.fixture
def location(s3_bucket):
    return S3Location(s3_bucket, "k")


@pytest.fixture
def client(s3_proxy):
    client = S3Client(None)
    yield client
    client.close()


@pytest.mark.parametrize("kind", ["down", "throttle", "conflict", "drop_request", "drop_response"])
def test_a_failed_transfer_is_transient_and_its_message_has_no_signature(client, location, s3_proxy, kind):
    put, get = run(client.presign_put(location, if_absent=False)), run(client.presign_get(location))
    send_chunks(put, len(DATA), [DATA])
    s3_proxy.add_fault(kind)
    for transfer in (lambda: send_chunks(put, len(DATA), [DATA]), lambda: list(read_range(get, 0, len(DATA)))):
        with pytest.raises(TransientS3Error, match=f"{location} at {s3_proxy.endpoint_url}: ") as raised:
            transfer()
        assert "Amz" not in str(raised.value)


@pytest.mark.parametrize("kind", ["down", "throttle", "error_in_200"])
def test_a_copy_is_retried_and_then_fails_transiently(client, location, s3_proxy, s3_server, kind, monkeypatch):
    monkeypatch.setattr("botocore.endpoint.time.sleep", lambda _: None)
    s3_server.write_object(location.bucket, "source", DATA)
    parts = [ObjectPart(S3Location(location.bucket, "source"), len(DATA))]
    s3_proxy.add_fault(kind, "COPY", count=5)
    with pytest.raises(TransientS3Error):
        run(client.copy_object(parts, location))
    run(client.copy_object(parts, location))
    assert s3_server.read_object(location.bucket, "k") == DATA


def test_a_late_conditional_upload_replaces_nothing(client, location, s3_proxy, s3_server):
    request = run(client.presign_put(location))
    s3_proxy.add_fault("late_upload", count=1)
    s3_proxy.add_fault("flip_upload", count=1)
    with pytest.raises(TransientS3Error):
        send_chunks(request, len(DATA), [DATA])
    send_chunks(request, len(DATA), [DATA])
    assert s3_proxy.deliver_late_uploads() == [412]
    assert s3_server.read_object(location.bucket, "k") == DATA


def test_flipped_bits_reach_the_caller_which_must_hash(client, location, s3_proxy, s3_server):
    s3_proxy.add_fault("flip_upload")
    send_chunks(run(client.presign_put(location)), len(DATA), [DATA])
    assert s3_server.read_object(location.bucket, "k") != DATA
    s3_proxy.add_fault("flip_download")
    assert b"".join(map(bytes, read_range(run(client.presign_get(location)), 0, len(DATA)))) == DATA  # The same bit.


@run_async
async def test_a_cancellation_interrupts_a_stalled_transfer(client, location, s3_proxy, monkeypatch):
    monkeypatch.setattr("forerun.s3.transfer.IDLE_TIMEOUT_S", 3600)
    request, fault = await client.presign_get(location), s3_proxy.add_fault("delay")
    task = asyncio.create_task(download_range(request, 0, 1, bytes))
    await wait_until(lambda: fault.hit_count)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
