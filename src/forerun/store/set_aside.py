"""The copies that a store has set aside because its history no longer contains them. Every function blocks.

Each is a directory DATA_DIR/set-aside/NAME with the layout of a data directory, made of hard links.
"""

import logging
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from forerun.atomic import sync_path
from forerun.store.disk.layout import UNGROUPED, Layout
from forerun.store.ordering.position import Position

logger = logging.getLogger(__name__)

_DIRECTORY_NAME = "set-aside"


def set_copy_aside(data_dir: Path, position: Position, add_records: Callable[[Path], object]) -> None:
    """Durably keep every blob of data_dir, and the record file that add_records puts into the given directory."""
    destination = data_dir / _DIRECTORY_NAME / f"generation-{position.generation}-{position.digest.hex()[:12]}"
    if destination.exists():
        return
    directory = data_dir / f".{_DIRECTORY_NAME}.partial"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(mode=0o700)
    add_records(directory)
    source, target = Layout(data_dir / "blobs"), Layout(directory / "blobs")
    for group in (UNGROUPED, *source.list_groups()):
        target.get_directory(group).mkdir(parents=True)
        for path in source.list_paths(group):
            with suppress(FileNotFoundError):  # Its job is being deleted.
                os.link(path, target.get_directory(group) / path.name)
    for subdirectory, _, _ in os.walk(directory):
        sync_path(Path(subdirectory))
    destination.parent.mkdir(mode=0o700, exist_ok=True)
    directory.rename(destination)
    sync_path(destination.parent)
    sync_path(data_dir)
    logger.warning("set aside the records and blobs of another history in %s", destination)


def list_set_aside_copies(data_dir: Path) -> list[Path]:
    return sorted(data_dir.absolute().glob(f"{_DIRECTORY_NAME}/*"))


def list_set_aside_groups(data_dir: Path) -> set[str]:
    return {group for copy in list_set_aside_copies(data_dir) for group in Layout(copy / "blobs").list_groups()}
