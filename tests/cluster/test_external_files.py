"""Large external files are uploaded while others are hashed, and directories travel as manifests."""

import math
import os
import shutil
from hashlib import sha256

import pytest

from forerun import Client, InvalidInputError
from forerun.blobs.client import BlobClient
from forerun.sink import uploads
from forerun.sink.upload_chains import UploadChains
from tests.harness.support import wait_until, write_job_file

FILE_BYTES = 1_500_000


@pytest.fixture
def contents(tmp_path):
    (tmp_path / "run").mkdir()
    contents = [os.urandom(FILE_BYTES + index) for index in range(20)]
    for index, data in enumerate(contents):
        (tmp_path / "run" / f"{index:02}").write_bytes(data)
    return contents


@pytest.fixture
def job_file(tmp_path, contents):
    task = {"id": "sum", "command": "cat run/* | sha256sum > out", "files": {"run": "run"}, "outputs": ["out"]}
    return write_job_file(tmp_path / "job.jsonl", [task])


@pytest.fixture(params=["rpc", "streams"])
def transport(request, monkeypatch):
    monkeypatch.setattr(uploads, "MIN_STREAMED_BYTES", 0 if request.param == "streams" else math.inf)
    return request.param


def check_result(client, job_id, contents):
    (result,) = client.iterate_results(job_id)
    assert result.read_text().split()[0] == sha256(b"".join(contents)).hexdigest()


def test_client_sends_a_file_once_and_none_that_the_stores_hold(client, job_file, contents, monkeypatch, transport):
    transfers, upload_blobs, upload_file = [], BlobClient.upload_blobs, UploadChains.upload_file

    async def record_upload(self, address, bucket, blobs):
        transfers.extend(("rpc", content.name) for content in blobs.values() if not isinstance(content, bytes))
        await upload_blobs(self, address, bucket, blobs)

    async def record_stream(self, links, bucket, digest, path):
        transfers.append(("streams", path.name))
        await upload_file(self, links, bucket, digest, path)

    monkeypatch.setattr(BlobClient, "upload_blobs", record_upload)
    monkeypatch.setattr(UploadChains, "upload_file", record_stream)
    # A suspicion, which load can cause, would rightly add a store.
    monkeypatch.setattr(uploads.StoreLink, "is_suspected", property(lambda _: False, lambda *_: None), raising=False)
    job_id = client.submit(job_file)
    assert sorted(transfers) == [(transport, f"{index:02}") for index in range(20)]
    transfers.clear()
    client.submit(job_file, job_id=job_id)
    check_result(client, client.submit(job_file), contents)
    assert transfers == []


def test_files_outlast_a_store_that_dies_during_the_upload_and_go_with_their_job(
    start_cluster, job_file, contents, monkeypatch
):
    cluster = start_cluster(schedulers=1)
    names = {node.address: node.name for node in cluster.list_nodes("store")}
    addresses, upload_blobs = [], BlobClient.upload_blobs

    async def kill_store_after_upload(self, address, bucket, blobs):
        await upload_blobs(self, address, bucket, blobs)
        if not addresses:
            cluster.kill_node(names[address])
        addresses.append(address)

    def list_copies():
        digests = {sha256(data).hexdigest() for data in contents}
        return [
            name for path, _, files in os.walk(cluster.directory) if "groups" in path for name in digests & {*files}
        ]

    monkeypatch.setattr(BlobClient, "upload_blobs", kill_store_after_upload)
    with Client(cluster.directory) as client:
        job_id = client.submit(job_file)
        shutil.rmtree(job_file.parent / "run")
        assert len(list_copies()) >= 2 * len(contents)
        check_result(client, job_id, contents)
        cluster.start_node(names[addresses[0]])
        client.delete(job_id)
        wait_until(lambda: not list_copies())


def test_file_that_changes_between_hash_and_upload_is_refused(client, job_file, monkeypatch, transport):
    upload_file = uploads.EarlyUploader.upload_file

    async def upload_changed_file(self, digest, path, size):
        path.write_bytes(bytes(size))
        await upload_file(self, digest, path, size)

    monkeypatch.setattr(uploads.EarlyUploader, "upload_file", upload_changed_file)
    with pytest.raises(InvalidInputError, match="changed during the submission"):
        client.submit(job_file)
