"""The archives that this host has pulled or converted."""

import hashlib
import json
import tarfile
from collections.abc import Callable
from pathlib import Path

from platformdirs import user_cache_path

from forerun.atomic import sync_path
from forerun.locks import hold_lock_file


def locate_archive(name: str) -> Path:
    return user_cache_path("forerun") / "images" / f"{name}.tar"


def provide_archive(name: str, write_archive: Callable[[Path], object]) -> Path:
    """Return the cached Docker archive with name. write_archive creates it, unless an intact one exists."""
    archive = locate_archive(name)
    archive.parent.mkdir(parents=True, exist_ok=True)
    with hold_lock_file(archive.with_suffix(".lock"), None):
        if not _is_intact_archive(archive):
            write_archive(partial := archive.with_suffix(".partial"))
            sync_path(partial)
            partial.rename(archive)
            sync_path(archive.parent)
    return archive


def _is_intact_archive(path: Path) -> bool:
    """The configuration and each layer are named after their SHA-256."""
    try:
        with tarfile.open(path, "r:") as archive:
            (manifest,) = json.load(_open_member(archive, "manifest.json"))
            names = manifest["Config"], *manifest["Layers"]
            return all(hashlib.file_digest(_open_member(archive, name), "sha256").hexdigest() in name for name in names)
    except (FileNotFoundError, tarfile.TarError, KeyError, TypeError, ValueError):
        return False


def _open_member(archive: tarfile.TarFile, name: str) -> tarfile.ExFileObject:
    return tarfile.ExFileObject(archive, archive.getmember(name))
