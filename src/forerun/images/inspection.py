"""Checks an archive at submission, without unpacking it."""

from pathlib import Path

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.images.archive import MISSING_SHELL_MESSAGE, ArchivedImage, ImageArchive, open_archive
from forerun.images.summary import ImageSummary
from forerun.machine import ARCHITECTURE

_SUMMARY_FORMAT = StoredFormat("image-summary", 1, ImageSummary)


def inspect_archive(path: Path, digest: bytes) -> ImageSummary:
    """Read each archive, whose SHA-256 is digest, once per host. Raises OSError and ValueError."""
    return update_cached_value(f"image-{digest.hex()}", _SUMMARY_FORMAT, lambda saved: saved or _read_summary(path), 0)


def _read_summary(path: Path) -> ImageSummary:
    with open_archive(path) as archive:
        images = archive.list_images()
        image = images.get(ARCHITECTURE) or images[min(images)]
        if not _has_shell(archive, image):
            raise ValueError(MISSING_SHELL_MESSAGE)
    return ImageSummary({name: images[name].id for name in sorted(images)}, image.tag, image.process.list_entrypoint())


def _has_shell(archive: ImageArchive, image: ArchivedImage) -> bool:
    """Links are not followed, so any entry with the shell's name counts."""
    paths: list[str] = []
    for layer in image.layers:
        added_paths = []
        for entry in archive.read_layer(*layer):
            if entry.is_whiteout:
                paths = [path for path in paths if not f"{path}/".startswith(f"{entry.path}/")]
            elif entry.path.endswith("/bin/bash"):
                added_paths.append(entry.path)
        paths += added_paths
    return bool(paths)
