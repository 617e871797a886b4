"""The client and the transfers against a real server."""

import asyncio
import os
import subprocess
import sys

import pytest

from forerun.errors import InvalidInputError
from forerun.s3 import client as client_module
from forerun.s3.client import MIN_PART_BYTES, S3Client, create_session
from forerun.s3.errors import ExpiredRequestError, ObjectNotFoundError, PermanentS3Error, PreconditionFailedError
from forerun.s3.locations import ObjectPart, PresignedRequest, S3Location, parse_location
from forerun.s3.transfer import download_range, read_file_range, read_range, send_chunks, upload_chunks
from tests.harness.support import wait_until

run = asyncio.run


@pytest.fixture
def root(s3_bucket):
    return S3Location(s3_bucket, "")


@pytest.fixture
def client(root):
    client = S3Client(None)
    yield client
    client.close()


def read_bytes(request, offset, size):
    return b"".join(map(bytes, read_range(request, offset, size)))


async def list_keys(client, prefix, page_size=1000):
    return [info.key async for page in client.list_objects(prefix, page_size) for info in page]


def test_a_key_is_literal_text():
    assert parse_location("s3://b/a%20b?x#y/../z") == S3Location("b", "a%20b?x#y/../z")
    assert parse_location("s3://b").join("k") == parse_location("s3://b/").join("k") == S3Location("b", "k")
    assert parse_location("s3://b/p").join("k") == parse_location("s3://b/p/").join("k") == S3Location("b", "p/k")


@pytest.mark.parametrize("text", ["gs://b/k", "s3://", "s3:///k", "s3://u:hidden@b/k", "b/k", f"s3://b/{'é' * 513}"])
def test_an_invalid_location_is_refused(text):
    with pytest.raises(InvalidInputError) as raised:
        parse_location(text)
    assert "hidden" not in str(raised.value)


def test_unusual_keys_survive_every_operation(client, root):
    keys = sorted(["a b+c", "100%25", "q?x=1&y#z", "é😀", "<&>'\"", "$(x);`y`", "d/e=f,g", "~*!"])
    for key in keys:
        location = root.join(key)
        run(upload_chunks(run(client.presign_put(location)), len(key.encode()), [key.encode()]))
        info = run(client.head_object(location))
        assert read_bytes(run(client.presign_get(location, etag=info.etag)), 0, info.size) == key.encode()
        run(client.copy_object([ObjectPart(location, info.size, info.etag)], root.join(f"copies/{key}")))
        assert run(client.read_object(root.join(f"copies/{key}"))) == key.encode()
    assert sorted(run(list_keys(client, root.join("copies/"), page_size=3))) == [f"copies/{key}" for key in keys]
    assert run(client.list_prefixes(root)) == ["copies/", "d/"]
    run(client.delete_objects(root.bucket, [*run(list_keys(client, root)), *(f"missing{n}" for n in range(1000))]))
    assert [key for key in run(list_keys(client, root)) if not key.endswith("/")] == []


def test_ranges_and_empty_objects(client, root, tmp_path):
    data = os.urandom(3_000_000)
    (tmp_path / "file").write_bytes(b"ab" + data + b"cd")
    send_chunks(run(client.presign_put(root.join("k"))), len(data), read_file_range(tmp_path / "file", 2, len(data)))
    request = run(client.presign_get(root.join("k")))
    received = bytearray()
    run(download_range(request, 5, 2_500_000, received.extend))
    assert received == data[5:2_500_005]
    for offset in (len(data) - 1, len(data)):
        with pytest.raises(PreconditionFailedError):
            read_bytes(request, offset, 2)
    send_chunks(run(client.presign_put(root.join("empty"))), 0, [])
    assert read_bytes(run(client.presign_get(root.join("empty"))), 0, 0) == b""


def test_a_conditional_upload_replaces_nothing_and_its_condition_is_signed(client, root):
    request = run(client.presign_put(root.join("k")))
    send_chunks(request, 3, [b"old"])
    with pytest.raises(PreconditionFailedError):
        send_chunks(request, 20_000_000, [bytes(20_000_000)])
    with pytest.raises(PreconditionFailedError):
        run(client.put_object(root.join("k"), b"new", if_absent=True))
    with pytest.raises(PermanentS3Error, match="403"):
        send_chunks(PresignedRequest(request.url, {}, request.name), 20_000_000, [bytes(20_000_000)])
    assert run(client.read_object(root.join("k"))) == b"old"
    assert run(client.head_object(root.join("k"))).is_write_once
    run(client.put_object(root.join("k"), b"new"))
    assert not run(client.head_object(root.join("k"))).is_write_once


@pytest.mark.parametrize("size", [2, 3, 4])
def test_a_source_that_fails_or_has_another_size_writes_no_object(client, root, size):
    def generate_chunks():
        yield b"abc"
        if size == 3:
            raise PermanentS3Error("the digest differs")

    with pytest.raises(PermanentS3Error):
        send_chunks(run(client.presign_put(root.join("k"))), size, generate_chunks())
    with pytest.raises(ObjectNotFoundError):
        run(client.head_object(root.join("k")))


def test_a_read_is_bound_to_an_etag_or_a_version(client, root, s3_server):
    s3_server.client.put_bucket_versioning(Bucket=root.bucket, VersioningConfiguration={"Status": "Enabled"})
    location = root.join("k")
    run(client.put_object(location, b"old"))
    info = run(client.head_object(location))
    run(client.put_object(location, b"new"))
    assert read_bytes(run(client.presign_get(location, version_id=info.version_id)), 1, 2) == b"ld"
    with pytest.raises(PreconditionFailedError):
        read_bytes(run(client.presign_get(location, etag=info.etag)), 1, 2)


def test_a_copy_concatenates_and_splits_objects(client, root, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_PART_BYTES", 2 * MIN_PART_BYTES)
    contents = [os.urandom(2 * MIN_PART_BYTES + 1), b"end"]
    parts = [ObjectPart(root.join(str(index)), len(data)) for index, data in enumerate(contents)]
    for part, data in zip(parts, contents, strict=True):
        run(client.put_object(part.location, data))
    run(client.copy_object(parts, root.join("whole")))
    assert run(client.read_object(root.join("whole"))) == b"".join(contents)


def test_an_expired_request_is_transient(client, root):
    run(client.put_object(root.join("k"), b"x"))
    request = run(client.presign_get(root.join("k"), expires_s=1))
    with pytest.raises(ExpiredRequestError):
        wait_until(lambda: not read_bytes(request, 0, 1))


def test_errors_name_the_endpoint_and_the_object_but_no_secret(client, root, s3_server, monkeypatch):
    with pytest.raises(PermanentS3Error, match=f"s3://absent/k at {s3_server.endpoint_url}: HTTP 404 NoSuchBucket"):
        run(client.head_object(S3Location("absent", "k")))
    request = run(client.presign_get(root.join("k")))
    with pytest.raises(ObjectNotFoundError) as raised:
        read_bytes(request, 0, 1)
    assert str(raised.value) == f"cannot read {root}k at {s3_server.endpoint_url}: HTTP 404 NoSuchKey"
    assert s3_server.access_key not in repr(request)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(PermanentS3Error, match="403 SignatureDoesNotMatch"):
        run(S3Client(None).check_bucket(root))


def test_transfers_import_neither_botocore_nor_aiohttp():
    code = "import sys, forerun.s3.transfer; assert not {'botocore', 'aiohttp'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("value", [None, "", "true", "0", "false"])
def test_instance_metadata_is_a_source_of_credentials_only_on_request(root, value):
    """Only inspects the chain of providers, and asks none of them."""
    session = create_session({} if value is None else {"AWS_EC2_METADATA_DISABLED": value})
    methods = [provider.METHOD for provider in session.get_component("credential_provider").providers]
    assert ("iam-role" in methods) == (value == "false")
