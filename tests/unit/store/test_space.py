"""The reserve, caches that yield to blobs, and the spare files."""

import errno
import itertools
import os
import shutil
from contextlib import suppress

import pytest

from forerun.sink.blob_protocol import StoreFullError
from forerun.spare_files import replace_file
from forerun.store.space import DiskSpace
from tests.harness.coroutines import run_async


class Cache:
    size_bytes = 400

    def count_unprotected_bytes(self):
        return self.size_bytes

    async def evict_bytes(self, byte_count, keeps_only_copies=False):
        self.size_bytes = max(self.size_bytes - byte_count, 0)


@run_async
async def test_cache_yields_only_to_a_write_that_then_fits(tmp_path, monkeypatch):
    cache = Cache()
    monkeypatch.setattr(shutil, "disk_usage", lambda path: (1000, 500 + cache.size_bytes, 500 - cache.size_bytes))
    space = DiskSpace(tmp_path)
    space.set_cache(cache)
    assert space.get_usage().available_bytes == 450
    with pytest.raises(StoreFullError, match=r"450 bytes available.*needs 451 bytes"):
        await space.check_submission(451)
    assert not space.is_full
    with pytest.raises(StoreFullError):
        async with space.admit_write(451):
            pass
    assert space.is_full
    assert cache.size_bytes == 400
    async with space.admit_write(450):
        assert cache.size_bytes == 0
        with pytest.raises(StoreFullError):  # The first write has not reached the disk yet.
            async with space.admit_write(1):
                pass


class CrashError(Exception):
    pass


def fail_allocation(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.mark.parametrize("crash_index", range(7))
def test_replacement_on_a_full_disk_is_atomic_and_keeps_both_inodes(tmp_path, monkeypatch, crash_index):
    def add_crash(function):
        def call_unless_crashed(*arguments):
            if next(call_indices) == crash_index:
                raise CrashError
            return function(*arguments)

        return call_unless_crashed

    path, call_indices = tmp_path / "file", itertools.count()
    replace_file(path, b"the first content")
    with open(path) as first, open(tmp_path / "file.spare") as second:
        monkeypatch.setattr(os, "posix_fallocate", fail_allocation)
        with monkeypatch.context() as patch, suppress(CrashError):
            for name in ("link", "replace", "fsync"):
                patch.setattr(os, name, add_crash(getattr(os, name)))
            replace_file(path, b"second")
        assert path.read_bytes() in (b"the first content", b"second")
        replace_file(path, b"third")
        assert path.read_bytes().rstrip(b"\0") == b"third"
        assert [os.fstat(file.fileno()).st_nlink for file in (first, second)] == [1, 1]


def test_file_with_another_link_is_never_overwritten(tmp_path, monkeypatch):
    replace_file(tmp_path / "file", b"first")
    os.link(tmp_path / "file", tmp_path / "copy")
    monkeypatch.setattr(os, "posix_fallocate", fail_allocation)
    for content in (b"second", b"third"):
        replace_file(tmp_path / "file", content)
    assert (tmp_path / "copy").read_bytes() == b"first"
