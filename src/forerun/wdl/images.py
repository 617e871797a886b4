"""Keeps the digest of each image that a workflow names."""

import json
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from WDL import Error

from forerun.atomic import open_atomically
from forerun.images.registry import pin_reference, pull_image
from forerun.images.summary import REGISTRY_PREFIX


class ImageTable:
    """Resolves each reference once. pin_file maps references to digests, which apply only with keeps_pins."""

    def __init__(self, pin_file: Path, keeps_pins: bool) -> None:
        self._pin_file = pin_file
        self._digests: dict[str, str] = json.loads(pin_file.read_bytes()) if keeps_pins and pin_file.exists() else {}
        self._archives: dict[str, Path | ValueError] = {}

    def fetch_image(self, reference: str) -> Path:
        if reference not in self._archives:
            try:
                self._archives[reference] = pull_image(self._pin_reference(reference))
            except ValueError as error:
                self._archives[reference] = error
        if isinstance(archive := self._archives[reference], ValueError):
            raise Error.RuntimeError(f"cannot pull the image {reference!r} (--no-images ignores it): {archive}")
        return archive

    def resolve_image(self, reference: str) -> str:
        """Return a job file's `image`, which the ledger repeats. Raises like fetch_image."""
        self.fetch_image(reference)
        return REGISTRY_PREFIX + self._pin_reference(reference)

    def pin_images(self, references: Iterable[str]) -> None:
        for reference in references:
            with suppress(ValueError):  # fetch_image reports it, if a call needs the image.
                self._pin_reference(reference)

    def _pin_reference(self, reference: str) -> str:
        if (reference := reference.removeprefix(REGISTRY_PREFIX)) not in self._digests:
            self._digests[reference] = pin_reference(reference).rpartition("@")[2]
            with open_atomically(self._pin_file) as file:
                file.write(json.dumps(self._digests, indent=2).encode())
        return f"{reference.partition('@')[0]}@{self._digests[reference]}"
