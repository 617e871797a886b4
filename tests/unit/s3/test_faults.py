"""The client and the transfers behind a faulty network."""

import asyncio
import json
import os
import ssl
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import pytest

from forerun.s3 import receivers
from forerun.s3.client import _MAX_THREAD_COUNT, S3Client, _hash_md5
from forerun.s3.errors import PermanentS3Error, TransientS3Error
from forerun.s3.locations import ObjectPart, S3Location
from forerun.s3.transfer import create_tls_context, download_range, read_range, send_chunks
from tests.harness.coroutines import run_async, wait_until
from tests.harness.s3 import create_certificate
from tests.harness.s3_proxy import S3Proxy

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
    put, get = run(client.presign_put(location, content_md5=_hash_md5(DATA))), run(client.presign_get(location))
    send_chunks(put, len(DATA), [DATA])
    s3_proxy.add_fault(kind)
    for transfer in (lambda: send_chunks(put, len(DATA), [DATA]), lambda: list(read_range(get, 0, len(DATA)))):
        with pytest.raises(TransientS3Error, match=f"{location} at {s3_proxy.endpoint_url}: ") as raised:
            transfer()
        assert "Amz" not in str(raised.value)


@pytest.mark.parametrize("kind", ["down", "throttle", "error_in_200"])
def test_a_copy_is_retried_and_then_fails_transiently(client, location, s3_proxy, s3_server, kind, monkeypatch):
    monkeypatch.setattr("forerun.s3.client._RETRY_DELAYS_S", (0, 0))
    s3_server.write_object(location.bucket, "source", DATA)
    parts = [ObjectPart(S3Location(location.bucket, "source"), len(DATA))]
    fault = s3_proxy.add_fault(kind, "COPY")
    with pytest.raises(TransientS3Error):
        run(client.copy_object(parts, location))
    fault.remove()
    s3_proxy.add_fault(kind, "COPY", count=2)
    run(client.copy_object(parts, location))
    assert s3_server.read_object(location.bucket, "k") == DATA


@run_async
async def test_a_burst_of_first_requests_looks_the_bucket_up_once_in_each_thread(client, location, s3_proxy):
    delay = s3_proxy.add_fault("delay")
    calls = asyncio.gather(*(client.presign_get(location) for _ in range(10 * _MAX_THREAD_COUNT)))
    await wait_until(lambda: delay.hit_count)
    delay.remove()
    await calls
    assert len(s3_proxy.requests) <= _MAX_THREAD_COUNT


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
async def test_a_failed_receiver_delivers_what_has_arrived_and_is_replaced(client, location, s3_proxy, s3_server):
    s3_server.write_object(location.bucket, "k", DATA)
    request, received = await client.presign_get(location), bytearray()
    s3_proxy.add_fault("drop_response", count=1)
    with pytest.raises(TransientS3Error, match=f"{location} at {s3_proxy.endpoint_url}: "):
        await download_range(request, 0, len(DATA), received.extend)

    fault = s3_proxy.add_fault("delay")
    task = asyncio.create_task(download_range(request, len(received), len(DATA) - len(received), received.extend))
    await wait_until(lambda: fault.hit_count)
    for each in receivers._receivers:
        each.process.kill()
        each.process.wait()
    with pytest.raises(TransientS3Error, match="the process that receives it has ended"):
        await task
    fault.remove()

    await download_range(request, len(received), len(DATA) - len(received), received.extend)
    assert received == DATA


@pytest.mark.parametrize("size", [1, len(DATA)])
@run_async
async def test_a_cancellation_interrupts_a_stalled_transfer(client, location, s3_proxy, monkeypatch, size):
    monkeypatch.setattr("forerun.s3.transfer.IDLE_TIMEOUT_S", 3600)
    request, fault = await client.presign_get(location), s3_proxy.add_fault("delay")
    task = asyncio.create_task(download_range(request, 0, size, bytes))
    await wait_until(lambda: fault.hit_count)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


def forget_certificates():
    create_tls_context.cache_clear()
    receivers.close_receivers()


def test_https_needs_a_trusted_certificate(location, s3_server, tmp_path, monkeypatch):
    certificate, key = create_certificate(tmp_path)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
    monkeypatch.setattr("forerun.s3.client._RETRY_DELAYS_S", ())
    with S3Proxy(s3_server, context) as proxy, ExitStack() as stack:
        stack.callback(forget_certificates)
        forget_certificates()
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        client = S3Client(proxy.endpoint_url)
        run(client.put_object(location, DATA))
        request = run(client.presign_get(location))
        assert run(client.read_object(location)) == b"".join(map(bytes, read_range(request, 0, len(DATA)))) == DATA
        run(download_range(request, 0, len(DATA), (received := bytearray()).extend))
        assert received == DATA
        forget_certificates()
        monkeypatch.delenv("AWS_CA_BUNDLE")
        with monkeypatch.context() as patch:
            (tmp_path / "config").write_text(f"[default]\nca_bundle = {certificate}\n")
            patch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
            assert run(S3Client(proxy.endpoint_url).read_object(location)) == DATA
        forget_certificates()
        with pytest.raises(PermanentS3Error, match="AWS_CA_BUNDLE"):
            run(download_range(request, 0, len(DATA), bytes))
        with pytest.raises(PermanentS3Error, match="AWS_CA_BUNDLE"):
            list(read_range(request, 0, 1))
        for untrusting_client in (client, S3Client(proxy.endpoint_url)):
            with pytest.raises(PermanentS3Error, match=proxy.endpoint_url):
                run(untrusting_client.head_object(location))


def test_presigned_request_uses_refreshed_credentials(location, s3_server, tmp_path, monkeypatch):
    """Credentials that expire within 10 minutes are refreshed before each use."""
    expiration = (datetime.now(UTC) + timedelta(minutes=5)).isoformat()

    def write_credentials(secret_key):
        fields = {"AccessKeyId": s3_server.access_key, "SecretAccessKey": secret_key, "Expiration": expiration}
        (tmp_path / "credentials").write_text(json.dumps({"Version": 1, **fields}))

    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {tmp_path / 'credentials'}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    write_credentials("outdated")
    client = S3Client(None)
    with pytest.raises(PermanentS3Error, match="403"):
        run(client.put_object(location, b"x"))
    write_credentials(s3_server.secret_key)
    run(client.put_object(location, b"x"))
