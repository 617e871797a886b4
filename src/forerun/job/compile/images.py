"""Fetches and checks the images of a job, and hashes their archives."""

import os
from pathlib import Path

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from forerun.errors import ForerunError
from forerun.images.summary import REGISTRY_PREFIX, ImageSummary
from forerun.job.compile.appends import JobTail
from forerun.job.compile.external_versions import ExternalVersion
from forerun.job.compile.sources import FileContent, find_content, hash_file
from forerun.job.compile.table import TaskTable
from forerun.job.format.schema import LineError, ParsedHeader, quote_value
from forerun.job.format.spec import CommandSpec, ExternalFile, encode_command
from forerun.paths import parse_local_path

_IMAGE_NAME = "image"  # Not the path, so that a moved archive is the same image.
_IMAGE_KINDS = (
    "the path of a tar archive from `docker save`, `podman save` or `skopeo copy`, that of a SIF file, or docker://NAME"
)


class ImagePinner:
    """Reads each distinct archive of one job once."""

    def __init__(
        self, header: ParsedHeader, base_directory: Path, contents: dict[str, FileContent], tail: JobTail
    ) -> None:
        self.references: dict[str, str] = {}  # docker://NAME -> NAME@DIGEST
        self.names_with_choice: dict[bytes, str] = {}  # Of the images for which `entrypoint` has no default.
        self.versions: list[ExternalVersion] = []  # Of the image files.
        self._tail = tail
        self.paths: dict[bytes, Path] = {}  # By SHA-256, for the stores.
        self.summaries: dict[bytes, ImageSummary] = {}
        self._header = header
        self._contents = contents  # As in Listeners.
        self._base_directory = base_directory
        self._images: dict[str, ExternalFile] = {}

    def resolve_images(self, table: TaskTable) -> ExternalFile | None:
        """Write the choices of single tasks into table.specs, and return the job's image."""
        header, specs = self._header, {}
        try:
            default_image = None if header.image is UNSET else self._resolve_image(header.image)
        except ValueError as error:
            raise LineError(header.line_number, f"header: {error}") from error
        if (default_image := self._tail.inherit_image(header, default_image)) and self._tail.settings.image_summary:
            self.summaries[default_image.digest] = self._tail.settings.image_summary
        follows_header = table.is_command.astype(np.bool_)
        for ((path, entrypoint), _), rows in table.tool_declarations.items():
            if path is None and entrypoint is None:
                continue
            follows_header[rows] = False
            try:
                image = None if path is None else self._resolve_image(path)
            except ValueError as error:
                raise table.create_error(rows[0], str(error)) from error
            if image and entrypoint is None:
                self._check_header_suffices(image, table, rows[0])
            for row in rows:
                spec = table.decode_spec(row)
                assert isinstance(spec, CommandSpec)
                spec.image, spec.inverts_entrypoint = image, entrypoint not in (None, bool(header.entrypoint))
                specs[row] = encode_command(spec)
        if default_image and follows_header.any():
            self._check_header_suffices(default_image, table, int(follows_header.argmax()))
        table.specs = table.replace_specs(specs)
        return default_image

    def _check_header_suffices(self, image: ExternalFile, table: TaskTable, row: int) -> None:
        """The task at row has no `entrypoint`. No default fits both an activation script and a tool."""
        name = self.names_with_choice.get(image.digest) or self._tail.names_with_choice.get(image.digest)
        if name and self._header.entrypoint is None and (entrypoint := self.summaries[image.digest].entrypoint):
            raise table.create_error(
                row,
                f"the image {name!r} has the entry point {quote_value(entrypoint)}; "
                'in the task or the header, set "entrypoint" to true to pass the script through it, as `docker run` '
                "does, or to false to ignore it",
            )

    def _resolve_image(self, declared: str) -> ExternalFile:
        from forerun.images.inspection import inspect_archive  # Its imports would delay every first submission.

        if declared not in self._images:
            try:
                path, tag, is_sif = _fetch_archive(
                    declared, self._base_directory, self._tail.image_references, self._contents
                )
                content = find_content(self._contents, str(path)) or hash_file(str(path))
                self._contents[str(path)] = content
                summary = inspect_archive(path, content.digest)
            except (ForerunError, OSError, RuntimeError, ValueError) as error:
                expected = "" if declared.startswith(REGISTRY_PREFIX) else f"; expected {_IMAGE_KINDS}"
                raise ValueError(f"image: cannot read {quote_value(declared)}: {error}{expected}") from error
            self._images[declared] = ExternalFile(_IMAGE_NAME, content.digest, content.size)
            self.paths[content.digest] = path
            self.summaries[content.digest] = replace(summary, tag=tag or summary.tag)
            if declared.startswith(REGISTRY_PREFIX):
                self.references[declared] = tag
            else:
                location = os.path.abspath(self._base_directory / parse_local_path("path", declared))
                version = tag.rpartition("@")[2] if is_sif else sorted(summary.ids.items())
                self.versions.append(ExternalVersion("image", location, version))
            if not is_sif:  # A SIF file runs as with `apptainer exec` by default.
                self.names_with_choice[content.digest] = tag or str(path)
        return self._images[declared]


def _fetch_archive(
    declared: str, base_directory: Path, references: dict[str, str], contents: dict[str, FileContent]
) -> tuple[Path, str, bool]:
    """Return the path of an image's archive, the tag that replaces the archive's, and whether it was a SIF file."""
    from forerun.images.cache import locate_archive
    from forerun.images.registry import format_archive_name, pin_reference, pull_image
    from forerun.images.sif import convert_sif_file, is_sif_file

    if declared.startswith(REGISTRY_PREFIX):
        reference = references.get(declared) or pin_reference(declared.removeprefix(REGISTRY_PREFIX))
        path = locate_archive(format_archive_name(reference))  # One among contents has been checked already.
        return path if find_content(contents, str(path)) else pull_image(reference), reference, False
    path = (base_directory / parse_local_path("path", declared)).resolve(strict=True)
    if not path.is_file():
        raise ValueError("it is not a regular file")
    if not is_sif_file(path):
        return path, "", False
    digest = hash_file(str(path)).digest
    return convert_sif_file(path, digest), f"{path.name}@sha256:{digest.hex()}", True
