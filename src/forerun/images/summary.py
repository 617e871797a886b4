"""What a job records of an image archive."""

from msgspec import Struct


class ImageSummary(Struct, frozen=True):
    ids: dict[str, bytes]  # By architecture. Unlike the archive's digest, they outlast a new tag or compression.
    tag: str
    entrypoint: list[str]
