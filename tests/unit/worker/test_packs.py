"""A pack may have been flushed, so it is deleted only after its replacement has been."""

import os
from hashlib import sha256
from pathlib import Path

import pytest

from forerun.worker.cache.packs import PackStore
from tests.harness.blob_files import make_reads_fail_temporarily
from tests.harness.coroutines import run_async


@pytest.mark.parametrize("cause", ["compaction", "second copy"])
@run_async
async def test_replacement_is_flushed_before_a_pack_is_deleted(tmp_path, monkeypatch, cause):
    store, contents = (
        PackStore(tmp_path),
        [bytes([index]) * 1000 for index in range(10 if cause == "compaction" else 1)],
    )
    kept, *discarded = digests = [sha256(each).digest() for each in contents]
    for digest, content in zip(digests, contents, strict=True):
        store.add_blob(digest, content)
    (old_path,) = await store.take_unflushed_paths()
    flushed_paths = set()

    def record_flush(descriptor):
        if old_path.exists():
            flushed_paths.add(Path(os.readlink(f"/proc/self/fd/{descriptor}")))

    monkeypatch.setattr(os, "fsync", record_flush)
    for digest in discarded:
        store.discard_blob(digest)
    if cause == "second copy":
        store.add_blob(kept, contents[0])

    await store.close()

    (new_path,) = tmp_path.iterdir()
    assert new_path != old_path and flushed_paths == {new_path, tmp_path}
    assert store.read_blob(kept) == contents[0]


@pytest.mark.parametrize("is_restart", [False, True], ids=["check", "restart"])
@run_async
async def test_read_error_deletes_no_pack(tmp_path, is_restart):
    store, digest = PackStore(tmp_path), sha256(b"data").digest()
    store.add_blob(digest, b"data")
    (path,) = await store.take_unflushed_paths()

    with make_reads_fail_temporarily(path):
        if is_restart:
            (store := PackStore(tmp_path)).restore_packs()
        await store.check_blobs([digest])
        assert digest not in store
        await store.close()

    if is_restart:
        (store := PackStore(tmp_path)).restore_packs()
    await store.check_blobs([digest])
    assert digest in store and store.read_blob(digest) == b"data"


@run_async
async def test_compaction_keeps_new_blobs_out_of_the_flushed_pack(tmp_path, monkeypatch):
    store, contents = PackStore(tmp_path), [bytes([index]) * 1000 for index in range(10)]
    new_digest, moved_digest, *discarded = digests = [sha256(each).digest() for each in contents]
    for digest, content in zip(digests[1:], contents[1:], strict=True):
        store.add_blob(digest, content)
    await store.write_changes()
    flushed_paths = set()
    monkeypatch.setattr(os, "fsync", lambda fd: flushed_paths.add(Path(os.readlink(f"/proc/self/fd/{fd}"))))
    for digest in discarded:
        store.discard_blob(digest)
    store.add_blob(new_digest, contents[0])

    await store.close()

    assert list(store.read_blobs([new_digest, moved_digest])) == contents[:2]
    assert store.locate_blob(moved_digest)[0] in flushed_paths
    assert store.locate_blob(new_digest)[0] not in flushed_paths
