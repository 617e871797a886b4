"""A write below a prefix counts only once it has been read back, and no late request undoes it."""

import asyncio
import os
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from unittest.mock import AsyncMock

import pytest

from forerun.s3.client import MIN_PART_BYTES, S3Client, _use_regional_host
from forerun.s3.errors import ExpiredRequestError, PermanentS3Error, TransientS3Error, build_response_error
from forerun.s3.locations import ObjectPart, S3Location
from forerun.s3.prefix import S3Prefix
from forerun.store.maintenance.retries import ErrorLog
from tests.harness.coroutines import run_async, wait_until

run = asyncio.run


@pytest.fixture
def prefix(s3_proxy, s3_bucket):
    return S3Prefix(S3Location(s3_bucket, "out"))


def write_parts(server, bucket, contents):
    for index, content in enumerate(contents):
        server.client.put_object(Bucket=bucket, Key=f"part{index}", Body=content, Metadata={"write-once": "true"})
    return [ObjectPart(S3Location(bucket, f"part{index}"), len(content)) for index, content in enumerate(contents)]


def test_wrong_copy_from_an_encrypted_bucket_is_deleted(prefix, s3_server, s3_bucket):
    """SeaweedFS 4.18 damages each encrypted part that it copies."""
    rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]}
    s3_server.client.put_bucket_encryption(Bucket=s3_bucket, ServerSideEncryptionConfiguration=rules)
    contents = [os.urandom(MIN_PART_BYTES), b"end"]
    parts = write_parts(s3_server, s3_bucket, contents)
    assert not run(prefix.copy_parts("file", parts, sha256(b"".join(contents)).digest()))
    assert s3_server.list_keys(s3_bucket, "out/") == []


def test_unchecked_copy_replaces_nothing(prefix, s3_proxy, s3_server, s3_bucket):
    parts, digest = write_parts(s3_server, s3_bucket, [b"damaged"]), sha256(b"correct").digest()
    s3_proxy.add_fault("late_upload", "COPY", count=1)
    assert not run(prefix.copy_parts("file", parts, digest))
    run(prefix.write_bytes("file", b"correct"))
    assert not run(prefix.copy_parts("file", parts, digest))
    assert s3_proxy.deliver_late_uploads() == [412]
    assert s3_server.read_object(s3_bucket, "out/file") == b"correct"


@pytest.mark.parametrize("content", [b"correct", b"damaged"])
@run_async
async def test_cancelled_copy_is_deleted_only_if_it_is_wrong(
    prefix, s3_proxy, s3_server, s3_bucket, monkeypatch, content
):
    """A concurrent export may have counted a correct one."""
    monkeypatch.setattr("forerun.s3.prefix._CANCELLED_COPY_TIMEOUT_S", 3600)
    parts, delay = write_parts(s3_server, s3_bucket, [content]), s3_proxy.add_fault("delay", "GET", "file")
    task = asyncio.create_task(prefix.copy_parts("file", parts, sha256(b"correct").digest()))
    await wait_until(lambda: delay.hit_count)
    task.cancel()
    delay.remove()
    await asyncio.wait([task])
    assert task.cancelled() and s3_server.list_keys(s3_bucket, "out/file") == ["out/file"] * (content == b"correct")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy inside the server is checked under its final key")
@run_async
async def test_wrong_copy_is_never_visible(prefix, s3_proxy, s3_server, s3_bucket):
    parts, delay = write_parts(s3_server, s3_bucket, [b"damaged"]), s3_proxy.add_fault("delay", "GET", ".")
    task = asyncio.create_task(prefix.copy_parts("file", parts, sha256(b"correct").digest()))
    await wait_until(lambda: delay.hit_count)
    keys = s3_server.list_keys(s3_bucket, "out/file")
    delay.remove()
    await task
    assert keys == []


@pytest.mark.parametrize("delayed_index", [0, 1])
def test_late_write_replaces_no_later_one(prefix, s3_proxy, s3_server, s3_bucket, delayed_index):
    """The first content returns, and with it its ETag."""
    for index, content in enumerate([b"first", b"second", b"first", b"third", b"first"][: 2 + 3 * delayed_index]):
        if index == delayed_index:
            s3_proxy.add_fault("late_upload", count=2)
        run(prefix.write_bytes("file", content))
        s3_proxy.remove_faults()
    assert len(statuses := s3_proxy.deliver_late_uploads()) == 2 and 200 not in statuses
    assert s3_server.read_object(s3_bucket, "out/file") == content


@pytest.mark.parametrize("has_object", [False, True])
def test_late_completion_of_a_killed_writer_replaces_nothing(
    prefix, s3_proxy, s3_server, s3_bucket, tmp_path, monkeypatch, has_object
):
    """Nobody may abort its upload."""
    if has_object:
        run(prefix.write_bytes("file", b"first"))
    (tmp_path / "file").write_bytes(b"killed")
    with monkeypatch.context() as patch:
        patch.setattr("forerun.s3.prefix.OUTAGE_TIMEOUT_S", 0)
        patch.setattr(S3Client, "abort_upload", AsyncMock())
        fault = s3_proxy.add_fault("late_upload", "POST", skip=1)
        with pytest.raises(TransientS3Error):
            run(prefix.upload_file("file", tmp_path / "file", sha256(b"killed").digest(), is_mutable=True))
    fault.remove()
    run(prefix.write_bytes("file", b"later"))
    assert set(s3_proxy.deliver_late_uploads()) == {412}
    assert s3_server.read_object(s3_bucket, "out/file") == b"later"


def test_write_that_the_server_drops_is_repeated(prefix, s3_proxy, s3_server, s3_bucket):
    faults = [s3_proxy.add_fault("empty_200", "PUT", count=1), s3_proxy.add_fault("empty_200", "POST", count=1, skip=1)]
    run(prefix.write_bytes("file", b"content"))
    assert s3_server.read_object(s3_bucket, "out/file") == b"content" and all(each.hit_count for each in faults)


def test_write_that_is_never_read_back_intact_fails_and_is_deleted(prefix, s3_proxy, s3_server, s3_bucket):
    s3_proxy.add_fault("flip_download")
    with pytest.raises(TransientS3Error, match="not read back intact"):
        run(prefix.write_bytes("file", b"content"))
    assert s3_server.list_keys(s3_bucket, "out/file") == []


def test_key_that_the_server_would_rename_is_refused(prefix, s3_server, s3_bucket):
    run(prefix.write_bytes("a/b", b"other"))
    for path in "a\\b", "a\\c":
        with pytest.raises(PermanentS3Error, match="stores this key under another name"):
            run(prefix.write_bytes(path, b"content"))
    assert s3_server.list_keys(s3_bucket) == ["out/a/b"] and s3_server.read_object(s3_bucket, "out/a/b") == b"other"


@pytest.mark.parametrize("key", ["a//c", "/a/./c//", "/c"])
def test_prefix_is_normalized_unless_it_has_objects(s3_bucket, key, monkeypatch):
    run(S3Prefix(S3Location(s3_bucket, key)).write_bytes("file", b"content"))
    assert list(run(S3Prefix(S3Location(s3_bucket, key)).list_files())) == ["file"]
    # As on AWS, after an export of an earlier release.
    monkeypatch.setattr(S3Client, "identify_first_object", lambda _, prefix: (prefix.key, 0))
    assert S3Prefix(S3Location(s3_bucket, key)).location.key.startswith(key)


def test_reply_without_its_mandatory_field_is_no_success(s3_proxy, s3_bucket, monkeypatch):
    monkeypatch.setattr("forerun.s3.client._RETRY_DELAYS_S", (0, 0))
    client, location = S3Client(None), S3Location(s3_bucket, "key")
    run(client.check_bucket(location))
    s3_proxy.add_fault("empty_200")
    for call in (
        client.list_prefixes(location),
        client.list_uploads(location),
        client.start_upload(location),
        client.complete_upload(location, "id", ["etag"]),
        client.copy_object_once(location, location),
        client.delete_objects(s3_bucket, ["key"]),
        client.head_object(location),
    ):
        with pytest.raises(TransientS3Error):
            run(call)


def test_expired_credentials_fail_only_their_requests(s3_bucket, monkeypatch):
    client, location = S3Client(None), S3Location(s3_bucket, "key")
    monkeypatch.setenv("AWS_CREDENTIAL_EXPIRATION", (datetime.now(UTC) - timedelta(hours=1)).isoformat())
    expired_client = S3Client(None)
    run(client.check_bucket(location))
    for call in expired_client.check_bucket(location), expired_client.presign_get(location):
        with pytest.raises(ExpiredRequestError, match="credentials have expired"):
            run(call)


@pytest.mark.parametrize(
    ("url", "expected_url"),
    [
        ("https://runs.s3.amazonaws.com/key", "https://runs.regional.test/key"),
        ("https://s3.amazonaws.com/my.runs/key", "https://regional.test/my.runs/key"),
        ("https://other.test/s3.amazonaws.com/key", "https://other.test/s3.amazonaws.com/key"),
    ],
)
def test_global_host_of_a_signed_url_is_replaced(url, expected_url):
    assert _use_regional_host(url, "https://regional.test") == expected_url


@pytest.mark.parametrize("code", ["KMS.ThrottlingException", "ThrottlingException"])
def test_throttled_key_service_is_transient(code):
    assert isinstance(build_response_error("cannot read", 400, code, ""), TransientS3Error)


def test_unforeseen_exception_does_not_end_the_maintenance():
    with (errors := ErrorLog()).record_errors():
        raise RuntimeError("unforeseen")
    assert "unforeseen" in errors.last_error


@pytest.mark.parametrize("setting", ["", "encryption", "versioning"])
def test_every_kind_of_object_can_be_replaced(prefix, s3_server, s3_bucket, setting):
    if setting == "encryption":
        rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]}
        s3_server.client.put_bucket_encryption(Bucket=s3_bucket, ServerSideEncryptionConfiguration=rules)
    elif setting == "versioning":
        s3_server.client.put_bucket_versioning(Bucket=s3_bucket, VersioningConfiguration={"Status": "Enabled"})
    parts = write_parts(s3_server, s3_bucket, [os.urandom(MIN_PART_BYTES), os.urandom(9 << 20)])
    for path, sources in ("copied", parts[1:]), ("joined", parts), ("new", []):
        if sources:
            run(S3Client(None).copy_object(sources, prefix.location.join(path)))
        for content in b"first", b"second", b"third":
            run(prefix.write_bytes(path, content))
            assert s3_server.read_object(s3_bucket, f"out/{path}") == content
