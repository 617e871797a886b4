"""The tag that travels with every output: an attempt id and the unverified hubs in its ancestry.

The attempt id is the handle of the exact record (see tasks.py). The hubs let any node recognise a descendant
of a revoked reference from the tag alone.
"""

from collections.abc import Iterator

from msgspec import msgpack

TASK_BITS = 27
TASK_MASK = (1 << TASK_BITS) - 1
ATTEMPTS_PER_EPOCH = 1_000_000
HUB_BYTES = 8
MAX_HUBS = 6

# The bytes that a tag without hubs occupies in a frame, indexed by the bit length of its attempt id.
BASE_TAG_BYTES = [len(msgpack.encode(2**bit_count - 1) + msgpack.encode(b"")) for bit_count in range(65)]
MAX_TAG_BYTES = BASE_TAG_BYTES[-1] + MAX_HUBS * HUB_BYTES


def make_attempt_id(task: int, attempt_number: int) -> int:
    return attempt_number << TASK_BITS | task


def get_attempt_epoch(attempt_id: int) -> int:
    """Return the epoch that launched the attempt."""
    return (attempt_id >> TASK_BITS) // ATTEMPTS_PER_EPOCH + 1


def encode_hub(attempt_id: int) -> bytes:
    return attempt_id.to_bytes(HUB_BYTES, "big")


def split_hubs(hubs: bytes) -> Iterator[bytes]:
    return (hubs[offset : offset + HUB_BYTES] for offset in range(0, len(hubs), HUB_BYTES))


def contains_hub(hubs: bytes, hub: bytes) -> bool:
    # A substring match can straddle two entries, so an unaligned match needs the exact test.
    offset = hubs.find(hub)
    return offset >= 0 and (offset % HUB_BYTES == 0 or hub in split_hubs(hubs))


class HubTable:
    """Builds hub lists without the hubs known to be verified. Equal lists share one object."""

    def __init__(self) -> None:
        self._verified: set[bytes] = set()
        self._lists: dict[bytes, bytes] = {}

    def rebuild_list(self, hubs: bytes) -> bytes:
        """Return the first MAX_HUBS distinct, unverified entries of hubs."""
        rebuilt = self._lists.get(hubs)
        if rebuilt is None:
            if len(self._lists) >= 4096:
                self._lists.clear()
            unverified = [hub for hub in dict.fromkeys(split_hubs(hubs)) if hub not in self._verified]
            rebuilt = self._lists[hubs] = b"".join(unverified[:MAX_HUBS])
        return rebuilt

    def mark_verified(self, hubs: bytes) -> None:
        if self.rebuild_list(hubs):
            self._verified.update(split_hubs(hubs))
            self._lists.clear()
