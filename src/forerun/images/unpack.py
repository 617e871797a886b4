"""Unpacks an image on a worker."""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import json

from forerun.blocking import raise_if_cancelled

DESCRIPTION_NAME = "image.json"
_UNPACK_POLL_INTERVAL_S = 0.05
_MAX_ERROR_MESSAGE_BYTES = 1000


class Image(NamedTuple):
    root: str
    shell: str  # As the command sees it, like home.
    environment: dict[str, str]
    entrypoint: list[str]
    home: str  # "/tmp" if the image has none.
    is_sif: bool = False  # Scripts in /.singularity.d/env set its environment.


def unpack_image(archive_path: Path, directory: Path, configuration: dict[str, str]) -> None:
    """Fill the empty directory, within a run_blocking call. configuration replaces files of /etc. Raises ValueError.

    Another process does the work, because tarfile would hold the worker's GIL.
    """
    arguments = [str(archive_path), str(directory), json.encode(configuration).decode()]
    command = [sys.executable, "-P", "-m", "forerun.images.extraction", *arguments]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, umask=0o22) as process:
        try:
            while process.returncode is None:
                raise_if_cancelled()
                with suppress(subprocess.TimeoutExpired):
                    _, stderr = process.communicate(timeout=_UNPACK_POLL_INTERVAL_S)
        finally:
            process.kill()
    if process.returncode:
        reason = stderr[-_MAX_ERROR_MESSAGE_BYTES:].decode(errors="replace").strip()
        raise ValueError(reason or f"its extraction exited with status {process.returncode}")


def read_image(directory: Path) -> Image:
    """Describe what unpack_image has put into directory."""
    return json.decode((directory / DESCRIPTION_NAME).read_bytes(), type=Image)._replace(root=str(directory / "root"))
