"""Keeps the unpacked images of a worker. All functions block."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from forerun.images.unpack import Image, read_image, unpack_image
from forerun.messages.worker import ErrorKind
from forerun.worker.command.failure import FULL_DISK_MESSAGES
from forerun.worker.command.launcher.protocol import GENERATED_CONFIGURATION
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.request import ExecutionError


@contextmanager
def hold_image(shared_files: SharedFiles, digest: bytes) -> Iterator[Image]:
    """Yield the image whose archive the caller holds in the cache. It is kept until that is evicted or suspected."""
    unpack = partial(_unpack_image, shared_files.blobs.get_path(digest))
    key = shared_files.get_blob_version(digest)
    with shared_files.hold_directory(key, digest, unpack, is_unpacked_blob=True) as directory:
        yield read_image(directory)


def _unpack_image(archive_path: Path, directory: Path) -> None:
    try:
        unpack_image(archive_path, directory, GENERATED_CONFIGURATION)
    except ValueError as error:
        kind = ErrorKind.OUT_OF_SPACE if any(map(str(error).count, FULL_DISK_MESSAGES)) else ErrorKind.TASK_FAILED
        raise ExecutionError(
            kind, f"cannot use the image with SHA-256 {archive_path.name}: {error}", is_inconclusive=True
        ) from error
