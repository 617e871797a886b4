"""An *object* is one try at putting a large blob into the bucket. Its name says who wrote it, and what it holds.

It consists of the S3 objects PREFIX/CLUSTER_ID/NAME.INDEX, its *chunks*.
"""

import os
import re
import zlib
from collections.abc import Iterable
from typing import Any, Literal, NamedTuple

from msgspec import Struct

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.config import ClusterConfig
from forerun.errors import InvalidInputError
from forerun.s3.locations import ObjectPart, S3Location, parse_location

ObjectKind = Literal["result", "file", "cut", "checkpoint"]

MIN_OBJECT_BYTES = CHUNK_BYTES + 1  # The stores pack smaller blobs.
OBJECT_CHUNK_BYTES = 256 << 20  # Part of the stored format.
RECEIPT_NAME = "receipt"  # An empty S3 object below the owner of an upload that has become a job.

_NAME_PATTERN = re.compile(
    r"((job-[0-9]+|upload-[0-9a-f]{32})/(result|file|cut|checkpoint)-([0-9]+)-([0-9]+)-([0-9]+)"
    r"-([0-9a-f]{64})-([0-9]+)-[0-9a-f]{16})-([0-9a-f]{8})"
)


class ObjectOrigin(Struct, frozen=True, array_like=True, gc=False):
    """The only writer that may put an object into a log or a submission first."""

    owner: str  # From get_job_owner or create_upload_owner.
    kind: ObjectKind
    generation: int
    partition: int = 0  # This and epoch are set for results and cuts.
    epoch: int = 0

    @property
    def is_permanent(self) -> bool:
        """Whether a job that names the object keeps it as long as its results. Only such objects are shared."""
        return self.kind in ("result", "file")


class ParsedName(NamedTuple):
    origin: ObjectOrigin
    digest: bytes
    size: int


def get_job_owner(job_key: int) -> str:
    return f"job-{job_key}"


def get_owner_job_key(owner: str) -> int | None:
    """Return None for the owner of an upload."""
    return int(match[1]) if (match := re.fullmatch("job-([0-9]+)", owner)) else None


def create_upload_owner() -> str:
    return f"upload-{os.urandom(16).hex()}"


def create_name(origin: ObjectOrigin, digest: bytes, size: int) -> str:
    """Return a name that no other try has."""
    writer = f"{origin.owner}/{origin.kind}-{origin.generation}-{origin.partition}-{origin.epoch}"
    text = f"{writer}-{digest.hex()}-{size}-{os.urandom(8).hex()}"
    return f"{text}-{zlib.crc32(text.encode()):08x}"


def try_parse_name(name: str) -> ParsedName | None:
    """Return None unless name is an unchanged result of create_name."""
    match = _NAME_PATTERN.fullmatch(name)
    if match is None or zlib.crc32(match[1].encode()) != int(match[9], 16):
        return None
    kind: Any = match[3]
    origin = ObjectOrigin(match[2], kind, int(match[4]), int(match[5]), int(match[6]))
    return ParsedName(origin, bytes.fromhex(match[7]), int(match[8]))


def parse_name(name: str) -> ParsedName:
    if (parsed := try_parse_name(name)) is None:
        raise InvalidInputError(f"the object name {name!r} is damaged")
    return parsed


def parse_digests(names: Iterable[str]) -> set[bytes]:
    return {parse_name(name).digest for name in names}


def get_root(config: ClusterConfig) -> S3Location:
    """Return the prefix of all objects of a cluster that has a bucket."""
    return parse_location(config.bucket).join(f"{config.cluster_id}/")


def list_chunk_ranges(size: int) -> list[tuple[int, int]]:
    """Return the offset and size of each chunk."""
    return [(offset, min(size - offset, OBJECT_CHUNK_BYTES)) for offset in range(0, size, OBJECT_CHUNK_BYTES)]


def list_chunks(root: S3Location, name: str) -> list[ObjectPart]:
    ranges = list_chunk_ranges(parse_name(name).size)
    return [ObjectPart(root.join(f"{name}.{index}"), size) for index, (_, size) in enumerate(ranges)]
