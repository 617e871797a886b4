"""Inspects and damages the blobs in a store's data directory, without its index."""

import os
from contextlib import contextmanager, suppress
from hashlib import sha256
from unittest.mock import patch

from forerun.store.disk.layout import NO_PACK, Layout
from forerun.store.disk.packs import parse_entries
from tests.harness.disk_damage import flip_bits


def iterate_copies(data_dir):
    """Yield the digest, path and offset of each intact copy of a blob."""
    layout = Layout(data_dir / "blobs")
    for bucket in layout.list_buckets():
        packs, digests = layout.list_files(bucket)
        for pack in packs:
            path = layout.get_path(bucket, pack)
            yield from ((digest, path, offset) for digest, offset, _ in parse_entries(read_regular_file(path)))
        for digest in digests:
            if sha256(read_regular_file(path := layout.get_path(bucket, NO_PACK, digest))).digest() == digest:
                yield digest, path, 0


def read_regular_file(path):
    with suppress(OSError):
        return path.read_bytes() if path.is_file() else b""
    return b""


def list_blobs(data_dir):
    """Return the digests that have an intact copy."""
    return {digest for digest, _, _ in iterate_copies(data_dir)}


def find_blob_path(data_dir, digest):
    """Return the pack or the single file that holds a blob."""
    return next(path for each, path, _ in iterate_copies(data_dir) if each == digest)


def corrupt_blobs(data_dir, digests=None):
    """Flip one bit in every copy of digests, or of every blob. Return the digests that were hit."""
    copies = [copy for copy in iterate_copies(data_dir) if digests is None or copy[0] in digests]
    for _, path, offset in copies:
        with suppress(FileNotFoundError):
            flip_bits(path, [offset])
    return {digest for digest, _, _ in copies}


def make_reads_fail(path):
    """Replace path with a file whose reads return EIO: the unmapped start of its reader's own memory."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


@contextmanager
def make_reads_fail_temporarily(path):
    """Apply make_reads_fail until the context ends, and assert that path still exists then."""
    content = path.read_bytes()
    make_reads_fail(path)
    pread = os.pread

    def read_range(descriptor, size, offset):
        pread(descriptor, 1, offset)  # The failing file has size 0, and a read of 0 bytes would succeed.
        return pread(descriptor, size, offset)

    with patch.object(os, "pread", read_range):
        yield
    assert path.is_symlink(), f"{path} was deleted"
    path.unlink()
    path.write_bytes(content)


@contextmanager
def make_reads_hang(path):
    """Replace path with a FIFO, whose readers block until the context ends."""
    path.unlink()
    os.mkfifo(path)
    handle = os.open(path, os.O_PATH)  # A repair may replace path.
    try:
        yield
    finally:
        if path.is_fifo():  # A later open, such as that of a writeback, would hang for ever.
            path.unlink()
        os.close(os.open(f"/proc/self/fd/{handle}", os.O_RDWR))
        os.close(handle)


async def write_blob(directory, data):
    """Add data to a BlobDirectory, and return its digest."""
    digest = sha256(data).digest()
    await directory.write_blobs({digest: data})
    return digest
