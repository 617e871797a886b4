"""Sources in a bucket that are restored, or that its listing hides."""

import asyncio
import os
from hashlib import sha256
from unittest.mock import Mock

import pytest

from forerun.job.format.spec import ExternalFile
from forerun.job.format.versions import format_object_version
from forerun.s3.client import S3Client
from forerun.s3.etags import EtagChecker
from forerun.s3.locations import S3Location, parse_location
from forerun.worker.request import ExecutionError
from forerun.worker.transfer import source_files
from forerun.worker.transfer.source_files import SourceFile, SourceFileReader

CONTENT = os.urandom(10 << 20)


def write_object(server, bucket, content, part_mib):
    if not part_mib:
        return server.write_object(bucket, "reads", content)
    upload, part_bytes = {"Bucket": bucket, "Key": "reads"}, int(part_mib * 2**20)
    upload["UploadId"], parts = server.client.create_multipart_upload(**upload)["UploadId"], []
    for number, offset in enumerate(range(0, len(content), part_bytes), 1):
        reply = server.client.upload_part(**upload, PartNumber=number, Body=content[offset : offset + part_bytes])
        parts.append({"PartNumber": number, "ETag": reply["ETag"]})
    return server.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


@pytest.mark.parametrize("is_versioned", [False, True])
@pytest.mark.parametrize(("part_mib", "restored_part_mib"), [(8, 0), (0, 8), (5, 8), (16, 0), (8, 8)])
def test_restored_object_is_read_only_if_it_has_the_submitted_bytes(
    s3_server, s3_bucket, monkeypatch, is_versioned, part_mib, restored_part_mib
):
    async def sign_objects(request):
        return [
            await client.presign_get(parse_location(url), version_id, None if version_id else etag)
            for url, etag, version_id in request.objects
        ]

    if is_versioned:
        s3_server.client.put_bucket_versioning(Bucket=s3_bucket, VersioningConfiguration={"Status": "Enabled"})
    monkeypatch.setattr(source_files, "StorePool", Mock())
    client, reader = S3Client(None), SourceFileReader(None, [])
    reader.sign_objects = sign_objects
    write_object(s3_server, s3_bucket, CONTENT, part_mib)
    info = asyncio.run(client.head_object(location := S3Location(s3_bucket, "reads")))
    file = ExternalFile("reads", b"", info.size, shared_path=str(location))
    files = [SourceFile(file, format_object_version(info.etag, info.version_id))]
    s3_server.client.delete_object(
        Bucket=s3_bucket, Key="reads", **({"VersionId": info.version_id} if is_versioned else {})
    )

    write_object(s3_server, s3_bucket, CONTENT[:-1] + bytes([CONTENT[-1] ^ 1]), restored_part_mib)
    with pytest.raises(ExecutionError, match="changed after submission"):
        asyncio.run(reader.hash_files(1, files))
    write_object(s3_server, s3_bucket, CONTENT, restored_part_mib)
    assert asyncio.run(reader.hash_files(1, files)) == [sha256(CONTENT).digest()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ETag does not give the size of the parts")
def test_restored_object_with_unusual_parts_is_recognized(s3_server, s3_bucket):
    """An ETag under SSE-KMS is no MD5 at all."""
    etag = write_object(s3_server, s3_bucket, CONTENT, 5.5)["ETag"]
    (checker := EtagChecker(etag, len(CONTENT))).add_chunk(memoryview(CONTENT))
    assert checker.has_matched()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SeaweedFS omits these directories from every listing")
@pytest.mark.parametrize("key", ["run/panel.versions/s1.vcf", "run/.uploads/s1.vcf"])
def test_prefix_has_the_objects_of_reserved_directories(s3_server, s3_bucket, key):
    async def list_keys():
        return [each.key async for page in S3Client(None).list_objects(S3Location(s3_bucket, "run/")) for each in page]

    s3_server.write_object(s3_bucket, key, b"variant")
    assert asyncio.run(list_keys()) == [key]
