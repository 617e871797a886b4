"""Mounts the directories and files of a root in a sandbox. No source is ever written to."""

import os
import stat
import time
from collections.abc import Iterable
from contextlib import suppress

from forerun.images.paths import resolve_path
from forerun.job.format.paths import is_reserved_mount
from forerun.sandbox import linux
from forerun.sandbox.protocol import GENERATED_CONFIGURATION, Mount
from forerun.sandbox.trees import write_file


def add_mounts(root: str, mounts: Iterable[Mount], execution_directory: str, inodes: dict[str, int]) -> None:
    """Bind each of mounts below the host's path root. inodes is as in Root. Raises OSError or ValueError."""
    mount_points = [("", False)]  # In the order of their mounting, with whether each shows a source.
    for source, destination in mounts:
        if linux.has_link(root + destination):  # The host must not follow it.
            path, destination = destination, resolve_path(root, destination)
            if is_reserved_mount(destination):
                raise ValueError(f"cannot mount {path!r}: in the sandbox, it leads to {destination!r}")
        try:
            linux.bind_tree(source, root + destination)
        except (FileNotFoundError, NotADirectoryError):
            is_directory = stat.S_ISDIR(os.stat(source).st_mode)
            parent = os.path.dirname(destination)
            while not os.path.isdir(root + parent):
                parent = os.path.dirname(parent)
            if next(is_source for path, is_source in reversed(mount_points) if f"{parent}/".startswith(f"{path}/")):
                names = _rebuild_directory(root + parent, execution_directory, root + destination)
                mount_points += (parent, False), *((f"{parent}/{name}", True) for name in names)
            _create_mount_point(root + destination, is_directory)
            linux.bind_tree(source, root + destination)
        if source in inodes and os.stat(root + destination).st_ino != inodes[source]:
            raise ValueError(f"cannot mount {source!r}: it has been replaced since the worker scanned it")
        mount_points.append((destination, True))


def write_resolver_files(execution_directory: str) -> list[Mount]:
    """Return the mounts with which a command resolves names as its host does."""
    contents = {
        "resolv.conf": _read_optional_file("/etc/resolv.conf"),
        "hosts": _read_optional_file("/etc/hosts") + b"\n" + GENERATED_CONFIGURATION["hosts"].encode(),
        "nsswitch.conf": GENERATED_CONFIGURATION["nsswitch.conf"].replace("hosts: files", "hosts: files dns").encode(),
    }
    for name, content in contents.items():
        write_file(f"{execution_directory}/{name}", content)
    return [(f"{execution_directory}/{name}", f"/etc/{name}") for name in contents]


def _read_optional_file(path: str) -> bytes:
    with suppress(FileNotFoundError), open(path, "rb") as file:
        return file.read()
    return b""


def _rebuild_directory(directory: str, execution_directory: str, excluded_path: str) -> list[str]:
    """Cover directory with a private one that has a mount of each entry but excluded_path. Returns their names."""
    os.chdir(directory)  # Relative paths still lead to the covered directory.
    status = os.stat(".")
    os.mkdir(replacement := f"{execution_directory}/rebuilt-{os.urandom(8).hex()}")
    linux.bind_tree(replacement, directory)
    names = [name for name in os.listdir(".") if f"{directory}/{name}" != excluded_path]
    for name in names:
        path = f"{directory}/{name}"
        if os.path.islink(name):
            os.symlink(os.readlink(name), path)
            os.utime(path, ns=(time.time_ns(), os.lstat(name).st_mtime_ns), follow_symlinks=False)
        else:
            _create_mount_point(path, os.path.isdir(name))
            linux.bind_tree(name, path)
    os.utime(directory, ns=(status.st_atime_ns, status.st_mtime_ns))
    return names


def _create_mount_point(path: str, is_directory: bool) -> None:
    """Replace a file or an empty directory of the other type."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with suppress(FileNotFoundError):
        (os.unlink if is_directory else os.rmdir)(path)
    (os.mkdir if is_directory else os.mknod)(path)
