"""A store installs the large files of a pull together, and acknowledges only those that are durable."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from forerun.blobs.protocol import CHUNK_BYTES, SlowReadError
from forerun.store import replica
from forerun.store.disk.index import BlobIndex
from forerun.store.disk.write_queue import DiskError
from tests.harness.coroutines import run_async, wait_until
from tests.unit.store.test_blob_storage import BUCKET, create_blobs, read_blobs
from tests.unit.store.test_fetchers import Worker, open_store

FILES = create_blobs(*range(CHUNK_BYTES + 1, CHUNK_BYTES + 5))


def get_path(descriptor):
    return Path(os.readlink(f"/proc/self/fd/{descriptor}"))


def list_temporary_files(store):
    return os.listdir(store.storage.temporary_directory)


@pytest.mark.parametrize(("buffer_bytes", "expected_counts"), [(32 << 20, [4]), (3 * CHUNK_BYTES, [3, 1])])
@run_async
async def test_files_enter_the_index_together_after_their_content_and_names_are_flushed(
    tmp_path, monkeypatch, buffer_bytes, expected_counts
):
    fsync, fdatasync, add_blobs = os.fsync, os.fdatasync, BlobIndex.add_blobs
    flushed_sizes, durable_names, transactions = {}, set(), []

    def record_content_flush(descriptor):
        fdatasync(descriptor)
        flushed_sizes[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    def record_directory_flush(descriptor):
        path = get_path(descriptor)
        statuses = {each.name: each.stat() for each in path.iterdir()} if path.name == BUCKET else {}
        fsync(descriptor)
        durable_names.update(name for name, each in statuses.items() if flushed_sizes.get(each.st_ino) == each.st_size)

    def record_transaction(index, bucket, pack, extents, *arguments):
        if extents:
            transactions.append([digest.hex() in durable_names for digest, _, _ in extents])
        add_blobs(index, bucket, pack, extents, *arguments)

    async with open_store(tmp_path, Worker(FILES)) as store:
        monkeypatch.setattr(replica, "_FILE_BUFFER_BYTES", buffer_bytes)
        monkeypatch.setattr(os, "fdatasync", record_content_flush)
        monkeypatch.setattr(os, "fsync", record_directory_flush)
        monkeypatch.setattr(BlobIndex, "add_blobs", record_transaction)
        assert await store.pull_blobs(FILES) == []
        assert transactions == [[True] * count for count in expected_counts]
        assert await read_blobs(store.storage, FILES) == FILES and not list_temporary_files(store)


@pytest.mark.parametrize("function_name", ["fdatasync", "replace", "fsync"])
@run_async
async def test_failed_write_is_not_acknowledged_and_leaves_no_temporary_file(tmp_path, monkeypatch, function_name):
    function, call_count = getattr(os, function_name), 0

    def fail_later_call(argument, *others):
        """Fails at the third file, or at the bucket's directory."""
        nonlocal call_count
        call_count += 1
        if get_path(argument).name == BUCKET if function_name == "fsync" else call_count == 3:
            raise OSError(errno.EIO, "Input/output error")
        return function(argument, *others)

    async with open_store(tmp_path, Worker(FILES)) as store:
        monkeypatch.setattr(os, function_name, fail_later_call)
        with pytest.raises(DiskError, match="Input/output error"):
            await store.pull_blobs(FILES)
        assert await store.storage.find_missing_digests(BUCKET, FILES) == list(FILES)
        assert not list_temporary_files(store)


@run_async
async def test_files_of_a_failed_installation_are_pulled_again(tmp_path, monkeypatch):
    """The blob client takes SlowReadError for a failure of the worker, and continues."""
    async with open_store(tmp_path, Worker(FILES)) as store:

        async def fail_once(bucket, paths):
            del store.storage.install_flushed_files
            raise SlowReadError("the disk is slow")

        monkeypatch.setattr(replica, "_FILE_BUFFER_BYTES", 3 * CHUNK_BYTES)
        store.storage.install_flushed_files = fail_once
        assert await store.pull_blobs(FILES) == []
        assert await read_blobs(store.storage, FILES) == FILES and not list_temporary_files(store)


@run_async
async def test_cancelled_pull_deletes_the_files_that_it_has_not_installed(tmp_path):
    async with open_store(tmp_path, Worker(FILES)) as store:
        write_chunks, files = store.storage.write_chunks, []

        async def stall_last_file(bucket, file, size, chunks):
            files.append(file)
            await (write_chunks(bucket, file, size, chunks) if len(files) < len(FILES) else asyncio.Event().wait())

        store.storage.write_chunks = stall_last_file
        pull = store.pull_blobs(FILES)
        await wait_until(lambda: len(files) == len(FILES))
        assert len(list_temporary_files(store)) == len(FILES) - 1
        pull.cancel()
        await asyncio.wait([pull])
        assert not list_temporary_files(store)
