"""Keeps the unpacked images of a worker, and makes one the root of a sandbox."""

import os
import stat
from collections.abc import Iterator
from contextlib import AsyncExitStack

from forerun.blocking import run_blocking
from forerun.images.paths import resolve_path
from forerun.images.unpack import Image, read_image, unpack_image
from forerun.job.format.paths import iterate_ancestors
from forerun.job.format.spec import ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.command.failure import FULL_DISK_MESSAGES
from forerun.worker.command.launcher.protocol import GENERATED_CONFIGURATION, Entry, Mount
from forerun.worker.command.launcher.trees import MIN_LAYER_BYTES
from forerun.worker.command.layout import list_directory_entries
from forerun.worker.command.shared_trees import SharedTree, SharedTrees
from forerun.worker.command.staging import TASK_DIRECTORY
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


def plan_image_root(image: Image, mounts: list[Mount], is_layer: bool) -> tuple[list[Entry], list[Mount]]:
    """Return the entries of the staged root, and all mounts. Blocks.

    Unless the image is a layer of an overlay, its home and temporary directories are copied, and the others mounted.
    """
    temporary_paths = ["/tmp", resolve_path(image.root, "/var/tmp")]
    own_paths = ["/proc", "/dev", *temporary_paths]
    if is_layer:
        return list_directory_entries(own_paths), mounts
    covered_paths = {*own_paths, f"/{TASK_DIRECTORY}", *(destination for _, _, destination in mounts)}
    # A mount may be read-only and admit no new mount point, so each ancestor of one is rebuilt from its entries.
    ancestors = {ancestor for path in (*covered_paths, image.home) for ancestor in iterate_ancestors(path)}
    entries = {entry[0]: entry for entry in list_directory_entries(own_paths)}
    image_mounts: list[Mount] = []
    copied_prefixes = tuple(f"{path}/" for path in (image.home, *temporary_paths))
    existing_paths = {path for path in temporary_paths if os.path.isdir(image.root + path)}
    pending = ["", *(path for path in existing_paths if resolve_path(image.root, path) == path)]
    while pending:
        for path, status in _list_children(image.root, pending.pop(), covered_paths):
            source, mode = image.root + path, status.st_mode
            if stat.S_ISLNK(mode):
                entries[path[1:]] = path[1:], mode, os.readlink(source), status.st_mtime_ns
            elif stat.S_ISDIR(mode) and path not in ancestors and not f"{path}/".startswith(copied_prefixes):
                image_mounts.append(("copy-on-write", source, path))
            elif (
                stat.S_ISREG(mode) and status.st_size >= MIN_LAYER_BYTES and not f"{path}/".startswith(copied_prefixes)
            ):
                image_mounts.append(("read-only", source, path))
            elif stat.S_ISDIR(mode):
                entries[path[1:]] = path[1:], mode | stat.S_IRWXU, b"", status.st_mtime_ns
                pending.append(path)
            elif stat.S_ISREG(mode):
                entries[path[1:]] = path[1:], mode, source, status.st_mtime_ns
    return [entries[name] for name in sorted(entries)], image_mounts + mounts


def _list_children(root: str, directory: str, excluded_paths: set[str]) -> Iterator[tuple[str, os.stat_result]]:
    for name in sorted(os.listdir(root + directory)):
        if (path := f"{directory}/{name}") not in excluded_paths:
            yield path, os.lstat(root + path)
