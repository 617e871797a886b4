"""What schedulers and clients know of a tree. Performs no I/O."""

from array import array
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

SYSTEM = "/"  # The name of the one tree with /usr, the visible /etc and the generated parts of /var. No mount has it.
SKETCH_BUCKET_COUNT = 1024


class TreeId(Struct, array_like=True, frozen=True, gc=False):
    """The digests of one host's tree at one time. A mount's tree is named by its path in the job."""

    version: bytes  # Trees are *equal* if this is. It covers neither modification times nor caches.
    manifest: bytes  # Addresses the Manifest, which covers those too.
    reuse_digest: bytes  # All that reuse compares. For a mount it covers version, modes, times and Git's references.


class PinnedTree(Struct, array_like=True, frozen=True):
    id: TreeId
    sources: tuple[str, ...] = ()  # The blob addresses of the workers that may have it.


class TreeReport(Struct, array_like=True, frozen=True):
    """What a worker has under one name."""

    id: TreeId | None = None
    sketch: bytes = b""  # A checksum of the files in each of SKETCH_BUCKET_COUNT classes of paths.
    error: str = ""  # A sentence that names the path, if id is None.
    is_refused: bool = False  # The error needs a change by the user. Otherwise the tree is missing, hangs or changes.


class TreeDifference(Struct, array_like=True, frozen=True):
    paths: list[str] = []  # The first few, absolute and printable, programs first.
    count: int = 0


def count_outvoted_files(sketches: Sequence[bytes]) -> list[int]:
    """For each sketch, estimate the number of files in which it differs from the most common version of each.

    Pass one sketch for each vote. The result is 0 only for a tree that nothing outvotes, and saturates at about 1,000.
    """
    votes = Counter(sketches)
    buckets = {sketch: array("I", sketch) for sketch in votes}
    counts = dict.fromkeys(votes, 0)
    for checksums in zip(*buckets.values(), strict=True) if len(votes) > 1 else ():
        tally = Counter[int]()
        for checksum, vote_count in zip(checksums, votes.values(), strict=True):
            tally[checksum] += vote_count
        most_votes = max(tally.values())
        for sketch, checksum in zip(votes, checksums, strict=True):
            counts[sketch] += tally[checksum] < most_votes
    return [counts[sketch] for sketch in sketches]
