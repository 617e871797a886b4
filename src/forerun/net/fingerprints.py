"""The request with which a client learns, through a scheduler, what commands would see on the workers."""

from msgspec import Struct


class GetFingerprints(Struct, tag=True):
    """Answered by a list of WorkerFingerprints, once every responsive worker has reported."""

    paths: list[str]


class WorkerFingerprints(Struct):
    domain: str
    fingerprints: dict[str, bytes]  # Empty bytes stand for a path that is missing or unreadable.
