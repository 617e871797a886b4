"""Keeps the unpacked images of a worker, and makes one the root of a sandbox."""

import os
from contextlib import AsyncExitStack

from forerun.blocking import run_blocking
from forerun.images.paths import resolve_path
from forerun.images.unpack import Image, read_image, unpack_image
from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import GENERATED_CONFIGURATION, Entry
from forerun.sandbox.root import list_directory_entries
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.command.failure import FULL_DISK_MESSAGES
from forerun.worker.command.shared_trees import SharedTree, SharedTrees
from forerun.worker.request import ExecutionError

_UNPACKED_SIZE_FACTOR = 4  # The compressed layers, and their content.


async def hold_image(cache: BlobCache, trees: SharedTrees, archive: ExternalFile, holds: AsyncExitStack) -> Image:
    """Return the image whose archive the caller holds in the cache. It is kept until that is evicted or suspected."""

    async def build_tree(tree: SharedTree) -> None:
        async with cache.reserve_space(archive.size * _UNPACKED_SIZE_FACTOR):
            await run_blocking(os.makedirs, tree.path)  # Once the image is unpacked, the budget follows the free space.
        try:
            await run_blocking(
                unpack_image, cache.directory.get_path(archive.digest), tree.path, GENERATED_CONFIGURATION
            )
        except ValueError as error:
            kind = ErrorKind.OUT_OF_SPACE if any(map(str(error).count, FULL_DISK_MESSAGES)) else ErrorKind.TASK_FAILED
            reason = f"cannot use the image with SHA-256 {archive.digest.hex()}: {error}"
            raise ExecutionError(kind, reason, is_inconclusive=True) from error

    path = await trees.hold_tree(archive.digest, [archive.digest], build_tree, holds, is_kept=True)
    return await run_blocking(read_image, path)


def list_image_entries(image: Image) -> list[Entry]:
    """Return the directories that the staged root adds to image. Blocks."""
    return list_directory_entries(["/proc", "/dev", "/tmp", resolve_path(image.root, "/var/tmp")])
