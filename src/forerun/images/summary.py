"""What a job records of an image archive."""

from msgspec import Struct

REGISTRY_PREFIX = "docker://"


class ImageSummary(Struct, frozen=True):
    ids: dict[str, bytes]  # By architecture. Unlike the archive's digest, they outlast a new tag or compression.
    tag: str  # NAME@DIGEST for an image from a registry, and for a SIF file.
    entrypoint: list[str]
