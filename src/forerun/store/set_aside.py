"""The copies that a store has set aside because its history no longer contains them. Every function blocks.

Each is a directory DATA_DIR/set-aside/NAME with the layout of a data directory, made of hard links. For a copy on
the former machine of a moved store, that directory has only a file with the copy's location. So has the one for
the disks that `recover` has continued without, which may hold another history.
"""

import logging
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from forerun.atomic import open_atomically, sync_path
from forerun.store.disk.layout import ROOT_BUCKET, Layout
from forerun.store.ordering.position import Position

logger = logging.getLogger(__name__)

_DIRECTORY_NAME = "set-aside"
_LOCATION_FILE_NAME = "location"


def set_copy_aside(data_dir: Path, position: Position, add_records: Callable[[Path], object]) -> Path:
    """Durably keep every blob of data_dir, and the record file that add_records puts into the given directory."""
    destination = data_dir / _DIRECTORY_NAME / f"generation-{position.generation}-{position.digest.hex()[:12]}"
    if destination.exists():
        return destination
    directory = data_dir / f".{_DIRECTORY_NAME}.partial"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(mode=0o700)
    add_records(directory)
    source, target = Layout(data_dir / "blobs"), Layout(directory / "blobs")
    for bucket in (ROOT_BUCKET, *source.list_buckets()):
        target.get_directory(bucket).mkdir(parents=True)
        for path in source.list_paths(bucket):
            with suppress(FileNotFoundError):  # Its job is being deleted.
                os.link(path, target.get_directory(bucket) / path.name)
    for subdirectory, _, _ in os.walk(directory):
        sync_path(Path(subdirectory))
    destination.parent.mkdir(mode=0o700, exist_ok=True)
    directory.rename(destination)
    sync_path(destination.parent)
    sync_path(data_dir)
    logger.warning("set aside the records and blobs of another history in %s", destination)
    return destination


def write_copy_location(data_dir: Path, location: str, prefix: str = "moved-") -> None:
    directory = data_dir / _DIRECTORY_NAME / f"{prefix}{sha256(location.encode()).hexdigest()[:12]}"
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open_atomically(directory / _LOCATION_FILE_NAME) as file:
        file.write(location.encode())
    sync_path(directory.parent)
    sync_path(data_dir)


def read_copy_locations(data_dir: Path) -> dict[str, str]:
    """Return the location of each copy that is on another machine, by the directory that stands for it."""
    paths = data_dir.absolute().glob(f"{_DIRECTORY_NAME}/*/{_LOCATION_FILE_NAME}")
    return {str(path.parent): path.read_text(errors="replace") for path in paths}


def list_set_aside_copies(data_dir: Path) -> list[Path]:
    return sorted(data_dir.absolute().glob(f"{_DIRECTORY_NAME}/*"))


def list_set_aside_buckets(data_dir: Path) -> set[str]:
    return {bucket for copy in list_set_aside_copies(data_dir) for bucket in Layout(copy / "blobs").list_buckets()}
