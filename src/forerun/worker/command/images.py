"""Unpacks OCI and Docker archives with libarchive's bsdtar. See journal/images.md. All functions block."""

import os
import stat
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec import DecodeError, Struct, json

from forerun.blocking import raise_if_cancelled
from forerun.errors import ForerunError
from forerun.messages.worker import ErrorKind
from forerun.programs import find_program
from forerun.worker.command.directory import remove_tree
from forerun.worker.command.failure import FULL_DISK_MESSAGES
from forerun.worker.command.files import write_file
from forerun.worker.command.image_root import Image, resolve_path
from forerun.worker.command.launcher.protocol import GENERATED_CONFIGURATION, SHELL
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.command.timestamps import STAGED_MTIME_NS
from forerun.worker.request import ExecutionError

T = TypeVar("T")

_ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}.get(os.uname().machine, os.uname().machine)
_WHITEOUT_PREFIX = ".wh."
_OPAQUE_WHITEOUT = ".wh..wh..opq"
_SHELL_PATHS = (SHELL, "/usr/bin/bash", "/usr/local/bin/bash")
_MAX_INDEX_DEPTH = 4
_CANCELLATION_POLL_INTERVAL_S = 0.05
# bsdtar refuses entries that would leave the directory, by ".." or through a symbolic link.
_EXTRACTION_OPTIONS = (
    *("--no-same-owner", "--no-same-permissions", "--no-acls", "--no-xattrs", "--no-fflags"),
    *("--exclude", "^dev/*"),
)


class _Platform(Struct):
    architecture: str


class _Descriptor(Struct):
    digest: str
    platform: _Platform | None = None

    @property
    def path(self) -> str:
        return f"blobs/{self.digest.replace(':', '/')}"


class _Manifest(Struct):
    """An OCI image manifest, or an index of manifests."""

    manifests: list[_Descriptor] = []
    config: _Descriptor | None = None
    layers: list[_Descriptor] = []


class _DockerManifest(Struct, rename="pascal"):
    config: str
    layers: list[str]


class _ProcessConfiguration(Struct, rename="pascal"):
    env: list[str] | None = None


class _Configuration(Struct):
    architecture: str = _ARCHITECTURE
    config: _ProcessConfiguration | None = None


@contextmanager
def hold_image(shared_files: SharedFiles, digest: bytes) -> Iterator[Image]:
    """Yield the image whose archive the caller holds in the cache. It is kept until that is evicted or suspected."""
    unpack = partial(_unpack_image, shared_files.blobs.get_path(digest))
    key = shared_files.get_blob_version(digest)
    with shared_files.hold_directory(key, digest, unpack, is_unpacked_blob=True) as directory:
        yield json.decode((directory / "image.json").read_bytes(), type=Image)


def _unpack_image(archive_path: Path, directory: Path) -> None:
    root, archive, layer = directory / "root", directory / "archive", directory / "layer"
    root.mkdir()
    try:
        _extract_tar(archive_path, archive)
        manifest = _read_manifest(archive)
        environment = _read_environment(archive, manifest)
        for name in manifest.layers:
            _extract_tar(_find_member(archive, name), layer)
            _apply_layer(str(layer), str(root))
            remove_tree(layer)
        _write_accounts(str(root))
        image = Image(str(root), _find_shell(str(root)), environment)
    except (ValueError, DecodeError, ForerunError) as error:
        kind = ErrorKind.OUT_OF_SPACE if any(map(str(error).count, FULL_DISK_MESSAGES)) else ErrorKind.TASK_FAILED
        raise ExecutionError(
            kind, f"cannot use the image with SHA-256 {archive_path.name}: {error}", is_inconclusive=True
        ) from error
    remove_tree(archive)
    (directory / "image.json").write_bytes(json.encode(image))


def _extract_tar(source: Path, destination: Path) -> None:
    destination.mkdir()
    arguments = [str(find_program("bsdtar", "libarchive")), "-xf", str(source), *_EXTRACTION_OPTIONS]
    with subprocess.Popen(
        arguments,
        cwd=destination,
        env={"LANG": "C.UTF-8"},
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        umask=0o22,
    ) as process:
        try:
            while process.returncode is None:
                raise_if_cancelled()
                with suppress(subprocess.TimeoutExpired):
                    _, stderr = process.communicate(timeout=_CANCELLATION_POLL_INTERVAL_S)
        finally:
            process.kill()
    if process.returncode:
        raise ValueError(f"bsdtar exited with status {process.returncode}: {stderr[:1000].decode(errors='replace')}")


def _find_member(archive: Path, name: str) -> Path:
    if not (path := Path(f"{archive}{resolve_path(str(archive), name)}")).is_file():
        raise ValueError(f"the archive lacks {name!r}")
    return path


def _decode_member(archive: Path, name: str, value_type: type[T]) -> T:
    return json.decode(_find_member(archive, name).read_bytes(), type=value_type)


def _read_manifest(archive: Path) -> _DockerManifest:
    if (archive / "manifest.json").exists():
        return _select_single_image(_decode_member(archive, "manifest.json", list[_DockerManifest]))
    path = "index.json"
    for _ in range(_MAX_INDEX_DEPTH):
        manifest = _decode_member(archive, path, _Manifest)
        if manifest.config is not None:
            return _DockerManifest(manifest.config.path, [layer.path for layer in manifest.layers])
        matches = [each for each in manifest.manifests if each.platform in (None, _Platform(_ARCHITECTURE))]
        path = _select_single_image(list({each.path for each in matches}))
    raise ValueError(f"its indexes are nested more than {_MAX_INDEX_DEPTH} deep")


def _select_single_image(images: list[T]) -> T:
    if len(images) != 1:
        raise ValueError(f"the archive holds {len(images)} images for {_ARCHITECTURE}; expected 1")
    return images[0]


def _read_environment(archive: Path, manifest: _DockerManifest) -> dict[str, str]:
    configuration = _decode_member(archive, manifest.config, _Configuration)
    if configuration.architecture != _ARCHITECTURE:
        raise ValueError(f"it is built for {configuration.architecture!r}, and this worker is {_ARCHITECTURE!r}")
    assignments = (configuration.config or _ProcessConfiguration()).env or []
    return {name: value for name, _, value in (each.partition("=") for each in assignments) if name}


def _apply_layer(source: str, destination: str) -> None:
    """Move the entries of the directory source into the directory destination. No symbolic link is followed."""
    os.chmod(source, 0o700)
    names = os.listdir(source)
    hidden_names = {name.removeprefix(_WHITEOUT_PREFIX) for name in names if name.startswith(_WHITEOUT_PREFIX)}
    for name in os.listdir(destination) if hidden_names else ():
        if name in hidden_names or _OPAQUE_WHITEOUT.removeprefix(_WHITEOUT_PREFIX) in hidden_names:
            _remove_entry(f"{destination}/{name}")
    for name in names:
        raise_if_cancelled()
        if name.startswith(_WHITEOUT_PREFIX):
            continue
        upper, lower = f"{source}/{name}", f"{destination}/{name}"
        mode = os.lstat(upper).st_mode
        if not (stat.S_ISDIR(mode) and _is_real_directory(lower)):
            _remove_entry(lower)
        if stat.S_ISDIR(mode):
            os.makedirs(lower, exist_ok=True)
            _apply_layer(upper, lower)
        elif stat.S_ISREG(mode) or stat.S_ISLNK(mode):
            os.rename(upper, lower)
    _set_directory_metadata(destination)


def _write_accounts(root: str) -> None:
    directory = root + resolve_path(root, "/etc")
    os.makedirs(directory, exist_ok=True)
    for name, content in GENERATED_CONFIGURATION.items():
        _remove_entry(path := f"{directory}/{name}")
        write_file(path, content.encode(), 0o644, STAGED_MTIME_NS)
    _set_directory_metadata(directory)


def _find_shell(root: str) -> str:
    for path in _SHELL_PATHS:
        if os.path.isfile(root + resolve_path(root, path)):
            return path
    raise ValueError(f"a command is a bash script, and the image has none of {', '.join(_SHELL_PATHS)}")


def _set_directory_metadata(path: str) -> None:
    os.chmod(path, 0o755)
    os.utime(path, ns=(STAGED_MTIME_NS, STAGED_MTIME_NS))


def _is_real_directory(path: str) -> bool:
    return not os.path.islink(path) and os.path.isdir(path)


def _remove_entry(path: str) -> None:
    if _is_real_directory(path):
        remove_tree(Path(path))
    else:
        with suppress(FileNotFoundError):
            os.unlink(path)
