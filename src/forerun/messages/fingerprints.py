"""The request with which a client learns, through a scheduler, what commands would see on the workers."""

from hashlib import sha256

from msgspec import Struct

EMPTY_FINGERPRINT = sha256().digest()  # Of a mount without files, such as the mount point of a lost filesystem.


class GetFingerprints(Struct, tag=True):
    """Answered by a list of WorkerFingerprints, once every responsive worker has reported."""

    tools: list[str]


class WorkerFingerprints(Struct):
    worker: str
    domain: str
    fingerprints: dict[str, bytes]  # By tool.
