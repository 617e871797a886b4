"""The process that applies an image's layers to a directory. It prints the reason of a failure to stderr."""

import os
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import json

from forerun.images.archive import (
    MISSING_SHELL_MESSAGE,
    SHELL_PATHS,
    SIF_LABEL,
    LayerEntry,
    normalize_member_path,
    open_archive,
)
from forerun.images.paths import read_link, resolve_links, resolve_path
from forerun.images.unpack import DESCRIPTION_NAME, Image
from forerun.machine import ARCHITECTURE

_DEFAULT_HOME = "/tmp"
_PROVIDED_NAMES = ("", "tmp", "dev", "proc", "sys", "forerun")  # The sandbox has its own such top-level directories.


class _RootDirectory:
    """Every path is resolved inside root first, so no entry is written through a link that leaves it."""

    def __init__(self, root: str) -> None:
        self._root = root
        self._directory_mtimes: dict[str, float] = {}  # By path on the host, like the following.
        self._layer_paths: set[str] = set()  # The entries of the current layer, and their ancestors.
        os.mkdir(root)

    def apply_layer(self, entries: Iterator[LayerEntry]) -> None:
        self._layer_paths = {self._root}
        deferred_whiteouts = []  # A later entry may replace a link on their way.
        for entry in entries:
            if entry.is_whiteout and self._list_followed_links(entry):
                deferred_whiteouts.append(entry)
            elif entry.is_whiteout:
                self._apply_whiteout(entry)
            elif entry.path:
                self._add_layer_path(path := self._resolve_parent(entry.path))
                self._create_entry(path, entry)
        for entry in deferred_whiteouts:
            if self._layer_paths.isdisjoint(self._list_followed_links(entry)):  # Otherwise it hid a replaced entry.
                self._apply_whiteout(entry)

    def write_file(self, image_path: str, text: str) -> None:
        _clear_path(path := self._resolve_parent(image_path))
        Path(path).write_text(text)
        _set_mtime(path, 0)

    def set_directory_times(self) -> None:
        """A directory without an entry of its own must be equally old on every worker too."""
        for path, _, _ in os.walk(self._root):
            _set_mtime(path, self._directory_mtimes.get(path, 0))

    def _apply_whiteout(self, entry: LayerEntry) -> None:
        if entry.is_opaque:
            self._add_layer_path(path := self._resolve_directory(entry.path))
            self._remove_lower_entries(path)
        else:
            self._remove_lower_entries(self._resolve_parent(entry.path))

    def _list_followed_links(self, whiteout: LayerEntry) -> list[str]:
        """Return the links on the way to the directory that holds whiteout."""
        links = []

        def get_target(image_path: str) -> str | None:
            if target := read_link(path := self._root + image_path):
                links.append(path)
            return target

        resolve_links(whiteout.path if whiteout.is_opaque else os.path.dirname(whiteout.path), get_target)
        return links

    def _create_entry(self, path: str, entry: LayerEntry) -> None:
        """Device nodes and FIFOs are left out, as are hard links to them."""
        member = entry.member
        if member.isdir():
            if not _is_real_directory(path):
                _clear_path(path)
                os.mkdir(path)
            self._directory_mtimes[path] = member.mtime
            return
        target = self._resolve_parent(normalize_member_path(member.linkname)) if member.islnk() else None
        if target == path:
            return
        _clear_path(path)
        if target is not None:
            with suppress(FileNotFoundError):
                os.link(target, path, follow_symlinks=False)
        elif member.issym():
            os.symlink(member.linkname, path)
            _set_mtime(path, member.mtime)
        elif entry.content is not None:
            with open(path, "xb") as file:
                shutil.copyfileobj(entry.content, file)
            os.chmod(path, member.mode & 0o755 | 0o400)
            _set_mtime(path, member.mtime)

    def _resolve_directory(self, image_path: str) -> str:
        return self._root + resolve_path(self._root, image_path).rstrip("/")

    def _resolve_parent(self, image_path: str) -> str:
        parent, _, name = image_path.rpartition("/")
        return f"{self._resolve_directory(parent)}/{name}".rstrip("/")

    def _add_layer_path(self, path: str) -> None:
        while path not in self._layer_paths:
            self._layer_paths.add(path)
            path = os.path.dirname(path)

    def _remove_lower_entries(self, path: str) -> None:
        """A whiteout hides nothing of its own layer, whose entries may come in any order."""
        if path not in self._layer_paths:
            _remove_entry(path)
        elif _is_real_directory(path):
            for name in os.listdir(path):
                self._remove_lower_entries(f"{path}/{name}")


def _set_mtime(path: str, mtime: float) -> None:
    """The access time is the present, because sites purge scratch space by it."""
    os.utime(path, (time.time(), mtime), follow_symlinks=False)


def _is_real_directory(path: str) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)


def _remove_entry(path: str) -> None:
    try:
        with suppress(FileNotFoundError, NotADirectoryError):
            os.unlink(path)
    except IsADirectoryError:
        shutil.rmtree(path)


def _clear_path(path: str) -> None:
    """A layer need not have entries for the ancestors of path."""
    if not os.path.isdir(parent := os.path.dirname(path)):
        _clear_path(parent)
        os.mkdir(parent)
    _remove_entry(path)


def _find_home(root: str, user: str, environment: dict[str, str]) -> str:
    """As `docker run` does: ENV HOME, or else the home directory of the image's user."""
    if not (home := environment.get("HOME", "")):
        with suppress(OSError):
            lines = Path(root + resolve_path(root, "/etc/passwd")).read_text(errors="replace").splitlines()
            accounts = [fields for line in lines if len(fields := line.split(":")) > 5]
            home = next((fields[5] for fields in accounts if user in (fields[0], fields[2])), "")
        home = home or ("/root" if user in ("0", "root") else "")
        if not os.path.isdir(root + resolve_path(root, home)):
            return _DEFAULT_HOME
    if not home.startswith("/") or (resolved := resolve_path(root, home)).split("/")[1] in _PROVIDED_NAMES:
        return _DEFAULT_HOME
    os.makedirs(root + resolved, exist_ok=True)
    return home


def _extract_image(archive_path: Path, directory: Path, configuration: dict[str, str]) -> Image:
    root_directory = _RootDirectory(root := str(directory / "root"))
    with open_archive(archive_path, directory) as archive:
        if (image := (images := archive.list_images()).get(ARCHITECTURE)) is None:
            raise ValueError(f"it is built for {' and '.join(images)}, and this worker is {ARCHITECTURE}")
        for layer in image.layers:
            root_directory.apply_layer(archive.read_layer(*layer))
    _remove_entry(f"{root}/forerun")  # As a layer, it would show through the task's directory.
    shell = next((path for path in SHELL_PATHS if os.path.isfile(root + resolve_path(root, path))), None)
    if shell is None:
        raise ValueError(MISSING_SHELL_MESSAGE)
    environment = {name: value for name, _, value in (each.partition("=") for each in image.process.env or ()) if name}
    home = _find_home(root, (image.process.user or "").partition(":")[0] or "0", environment)
    for name, text in configuration.items():  # Java takes user.home from passwd.
        root_directory.write_file(f"/etc/{name}", text.replace(f":{_DEFAULT_HOME}:", f":{home}:"))
    root_directory.set_directory_times()
    return Image(
        root, shell, environment, image.process.list_entrypoint(), home, SIF_LABEL in (image.process.labels or {})
    )


if __name__ == "__main__":
    try:
        _directory = Path(sys.argv[2])
        _image = _extract_image(Path(sys.argv[1]), _directory, json.decode(sys.argv[3]))
        (_directory / DESCRIPTION_NAME).write_bytes(json.encode(_image))
    except (OSError, ValueError) as error:
        sys.exit(str(error))
