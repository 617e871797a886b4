"""The requests that concern pin sets. See journal/mount-fingerprints.md.

A *pin set* holds the digests of those large files of one mount that commands have opened. A job has one for each such
mount, and shares it with the jobs that reuse its results.
"""

from msgspec import Struct

FILE_KEY_BYTES = FILE_DIGEST_BYTES = 8
MAX_VOTE_COUNT = 4096  # In one request.
BUCKET_COUNT = 256  # A file's bucket is the first byte of its key.


class MountKey(Struct, frozen=True):
    job_key: int
    run: int
    path: str


class VoteDigests(Struct, tag=True):
    """A worker sends this before it reports. Answered by a VoteOutcome, or by None if the run has ended."""

    mount: MountKey
    domain_names: list[str]  # Workers that share one of these share a failure domain.
    digests: dict[bytes, bytes]  # By file key.
    queried_keys: list[bytes] = []


class VoteOutcome(Struct, frozen=True):
    """The digests of the other files are pinned."""

    pin_set: bytes
    unpinned_keys: set[bytes]  # No other domain has voted on these yet.
    refused_keys: set[bytes]  # These differ from their pin, or from every vote of the other domains.
    voted_keys: set[bytes]  # Those of queried_keys that have a pin or a vote.
    job_submitted_at: float
