"""The request with which a client learns, through a scheduler, what commands would see on the workers."""

from hashlib import sha256

from msgspec import Struct

EMPTY_FINGERPRINT = sha256().digest()  # Of a mount without files, such as the mount point of a lost filesystem.
# Replaces a mount's fingerprint, followed by the path below it of a large file that differs from the job's version.
DIFFERING_FILE_PREFIX = b"differing file "


class GetFingerprints(Struct, tag=True):
    """Answered by a list of WorkerFingerprints, once every responsive worker has reported."""

    paths: list[str]


class WorkerFingerprints(Struct):
    domain: str
    fingerprints: dict[str, bytes]  # Empty bytes stand for a path that is missing or unreadable.
