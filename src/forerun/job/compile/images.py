"""Pins the image archives of a job by digest."""

import os
import zlib
from pathlib import Path

from msgspec import UNSET

from forerun.job.compile.sources import hash_file
from forerun.job.compile.table import TaskTable
from forerun.job.format.schema import LineError, ParsedHeader, quote_value
from forerun.job.format.spec import CommandSpec, ExternalFile, encode_command

_IMAGE_NAME = "image"  # Not the path, so that a moved archive is the same image.
_INDEX_NAMES = ("index.json", "manifest.json")


class ImagePinner:
    """Reads each distinct archive of one job once."""

    def __init__(self, header: ParsedHeader, base_directory: Path) -> None:
        self.paths: dict[bytes, Path] = {}  # By SHA-256, for the stores.
        self._header = header
        self._base_directory = base_directory
        self._images: dict[str, ExternalFile] = {}

    def pin_default_image(self) -> ExternalFile | None:
        try:
            return None if self._header.image is UNSET else self._pin_image(self._header.image)
        except ValueError as error:
            raise LineError(self._header.line_number, f"header: {error}") from error

    def pin_task_images(self, table: TaskTable) -> None:
        """Write the images of single tasks into table.specs."""
        specs = {}
        for (path, _), rows in table.tool_declarations.items():
            if path is None:
                continue
            try:
                image = self._pin_image(path)
            except ValueError as error:
                raise table.create_error(rows[0], str(error)) from error
            for row in rows:
                spec = table.decode_spec(row)
                assert isinstance(spec, CommandSpec)
                spec.image = image
                specs[row] = encode_command(spec)
        table.specs = table.replace_specs(specs)

    def _pin_image(self, declared_path: str) -> ExternalFile:
        if not self._header.confined:
            raise ValueError(f'image: {quote_value(declared_path)} needs the sandbox, but "confined" is false')
        if declared_path not in self._images:
            try:
                path = (self._base_directory / declared_path).resolve(strict=True)
                _validate_archive(path)
                content = hash_file(str(path))
            except (OSError, RuntimeError, ValueError) as error:
                raise ValueError(
                    f"image: cannot read {quote_value(declared_path)}: {error}; "
                    "expected the path of a tar archive from `docker save`, `podman save` or `skopeo copy`"
                ) from error
            self._images[declared_path] = ExternalFile(_IMAGE_NAME, content.digest, content.size)
            self.paths[content.digest] = path
        return self._images[declared_path]


def _validate_archive(path: Path) -> None:
    import tarfile  # Most jobs have no image, and the import would delay a process's first submission.

    if not path.is_file():
        raise ValueError("it is not a regular file")
    try:
        with tarfile.open(path) as archive:
            names = set(map(os.path.normpath, archive.getnames()))
    except (tarfile.TarError, EOFError, zlib.error):
        raise ValueError("it is not a complete tar archive") from None
    if names.isdisjoint(_INDEX_NAMES):
        raise ValueError(f"it contains neither {' nor '.join(_INDEX_NAMES)}")
