"""Pulls the images that a workflow names, with crane. Archives are cached by digest."""

import hashlib
import json
import platform
import subprocess
import tarfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from platformdirs import user_cache_path
from WDL import Error

from forerun.atomic import open_atomically, sync_path
from forerun.locks import hold_lock_file
from forerun.programs import find_program

_ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}


class ImageTable:
    """Resolves each reference once. pin_file maps references to digests, which apply only with keeps_pins."""

    def __init__(self, pin_file: Path, keeps_pins: bool) -> None:
        self._pin_file = pin_file
        self._digests: dict[str, str] = json.loads(pin_file.read_bytes()) if keeps_pins and pin_file.exists() else {}
        self._archives: dict[str, Path | str] = {}  # Or the reason why there is none.

    def fetch_image(self, reference: str) -> Path:
        if reference not in self._archives:
            try:
                self._archives[reference] = self._pull_image(reference.removeprefix("docker://"))
            except subprocess.CalledProcessError as error:
                self._archives[reference] = error.stderr.strip().rpartition("\n")[2]
        if isinstance(archive := self._archives[reference], str):
            raise Error.RuntimeError(f"cannot pull the image {reference!r} (--no-images ignores it): {archive}")
        return archive

    def pin_images(self, references: Iterable[str]) -> None:
        for reference in references:
            with suppress(subprocess.CalledProcessError):  # fetch_image reports it, if a call needs the image.
                self._resolve_digest(reference.removeprefix("docker://"))

    def _resolve_digest(self, reference: str) -> str:
        if reference not in self._digests:
            self._digests[reference] = _run_crane("digest", reference)
            with open_atomically(self._pin_file) as file:
                file.write(json.dumps(self._digests, indent=2).encode())
        return self._digests[reference]

    def _pull_image(self, reference: str) -> Path:
        digest = self._resolve_digest(reference)
        archive = user_cache_path("forerun") / "images" / f"{digest.replace(':', '-')}.tar"
        archive.parent.mkdir(parents=True, exist_ok=True)
        with hold_lock_file(archive.with_suffix(".lock"), None):
            if not _is_intact_archive(archive):
                partial = archive.with_suffix(".partial")
                _run_crane("pull", f"{reference.partition('@')[0]}@{digest}", str(partial))
                sync_path(partial)
                partial.rename(archive)
                sync_path(archive.parent)
        return archive


def _is_intact_archive(path: Path) -> bool:
    """crane names the configuration and each layer after its SHA-256."""
    try:
        with tarfile.open(path, "r:") as archive:
            (manifest,) = json.load(_open_member(archive, "manifest.json"))
            names = manifest["Config"], *manifest["Layers"]
            return all(hashlib.file_digest(_open_member(archive, name), "sha256").hexdigest() in name for name in names)
    except (FileNotFoundError, tarfile.TarError, KeyError, TypeError, ValueError):
        return False


def _open_member(archive: tarfile.TarFile, name: str) -> tarfile.ExFileObject:
    return tarfile.ExFileObject(archive, archive.getmember(name))


def _run_crane(verb: str, *arguments: str) -> str:
    architecture = _ARCHITECTURES.get(platform.machine(), platform.machine())
    command = [str(find_program("crane", "crane")), verb, f"--platform=linux/{architecture}", "--", *arguments]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True).stdout.strip()
