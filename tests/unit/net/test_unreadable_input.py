"""An unreadable copy of an input gives its space to a replacement, but only if a source has an intact copy."""

import shutil
from contextlib import suppress
from unittest.mock import Mock

import pytest

from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import PartitionKey
from forerun.net.tls import Role
from forerun.outputs import OutputFile
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.request import ExecutionError
from forerun.worker.transfer.inputs import InputFetcher, InputPlan
from tests.harness.blob_files import make_reads_fail, write_blob
from tests.harness.config import create_config
from tests.unit.net.test_blobs import LARGE_BYTES, corrupt_blob, create_blob, start_server


@pytest.mark.parametrize("source_state", ["intact", "corrupt", "missing"])
async def test_unreadable_copy_on_a_full_disk_yields_only_to_an_intact_one(
    network, tmp_path, monkeypatch, source_state
):
    digest, data = create_blob(LARGE_BYTES)
    source, address = start_server(network, tmp_path / "store")
    if source_state != "missing":
        await write_blob(source, data)
    if source_state == "corrupt":
        corrupt_blob(source, digest)
    cache = BlobCache(tmp_path / "worker", None)
    cache.directory.write_file(digest, data)
    cache.add_references([digest])
    make_reads_fail(path := cache.directory.get_path(digest))
    usage, capacity_bytes = shutil.disk_usage(tmp_path), LARGE_BYTES * 3 // 2
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=capacity_bytes - cache.byte_count))
    config = create_config({"store-0": address}, credentials=network.credentials[Role.CLIENT])
    fetcher = InputFetcher(config, cache, Mock(), "", [])
    network.add_resource(fetcher._store_client)
    plan = InputPlan(Mock(PartitionKey), [], [digest], {digest: OutputFile("out", digest, LARGE_BYTES)})

    with suppress(ExecutionError):
        async with fetcher.hold_inputs(plan):
            pass

    if source_state == "intact":
        assert cache.contains_blobs([digest]) and path.read_bytes() == data
    else:
        assert path.is_symlink()


@pytest.mark.parametrize("is_source_intact", [True, False])
async def test_unreadable_copy_on_a_full_disk_yields_to_an_intact_in_place_file(
    network, tmp_path, monkeypatch, is_source_intact
):
    digest, data = create_blob(LARGE_BYTES)
    (shared_path := tmp_path / "shared").write_bytes(data if is_source_intact else bytes(LARGE_BYTES))
    cache = BlobCache(tmp_path / "worker", None)
    cache.directory.write_file(digest, data)
    cache.add_references([digest])
    make_reads_fail(path := cache.directory.get_path(digest))
    usage, capacity_bytes = shutil.disk_usage(tmp_path), LARGE_BYTES * 3 // 2
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=capacity_bytes - cache.byte_count))
    config = create_config({}, credentials=network.credentials[Role.CLIENT])
    file = Mock(ExternalFile, digest=digest, size=LARGE_BYTES, shared_path=str(shared_path))
    plan = InputPlan(Mock(PartitionKey), [], [], {digest: file})
    plan.in_place_files = {digest: file}

    with suppress(ExecutionError):
        async with InputFetcher(config, cache, Mock(), "", []).hold_inputs(plan):
            pass

    if is_source_intact:
        assert cache.contains_blobs([digest]) and path.read_bytes() == data
    else:
        assert path.is_symlink()
