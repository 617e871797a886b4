"""The tag that travels with every output: an attempt id and the unverified hubs in its ancestry.

The attempt id is the handle of the exact set of unverified ancestors (see tasks.py). The hubs let any node recognise
a descendant of a revoked reference without the graph. Hubs that do not fit are replaced by one *alias*, a hash of them.
The schedulers tell each other what an alias stands for, and a hub's revocation also names the aliases that contain it.
"""

from collections.abc import Callable, Iterator
from functools import lru_cache
from hashlib import blake2b

from msgspec import msgpack

TASK_BITS = 27
TASK_MASK = (1 << TASK_BITS) - 1
ATTEMPTS_PER_EPOCH = 1_000_000
HUB_BYTES = 8
MAX_HUBS = 6
# An execution whose alias is beyond these limits is cancelled by its own scheduler, a little later.
MAX_KNOWN_ALIASES = 4096
MAX_UNANNOUNCED_ALIASES = 128
MAX_REVOKED_ALIASES = 128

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


def create_hub_matcher(revoked: bytes) -> Callable[[bytes], bool]:
    """Return a test of whether a hub list has an entry of the list revoked."""
    entries = set(split_hubs(revoked))
    return lru_cache(lambda hubs: not entries.isdisjoint(split_hubs(hubs)))


class HubTable:
    """Builds hub lists without the hubs known to be verified. Equal lists share one object."""

    def __init__(self) -> None:
        self._verified: set[bytes] = set()
        self._lists: dict[bytes, bytes] = {}
        self._aliases: dict[bytes, bytes] = {}  # Alias -> a list of hubs and other aliases. Oldest first.
        self._unannounced: dict[bytes, bytes] = {}

    def rebuild_list(self, hubs: bytes) -> bytes:
        """Return a list of at most MAX_HUBS entries that stands for the unverified entries of hubs."""
        rebuilt = self._lists.get(hubs)
        if rebuilt is None:
            if len(self._lists) >= 4096:
                self._lists.clear()
            unverified = [hub for hub in dict.fromkeys(split_hubs(hubs)) if hub not in self._verified]
            if len(unverified) > MAX_HUBS:
                unverified[MAX_HUBS - 1 :] = [self._create_alias(b"".join(sorted(unverified[MAX_HUBS - 1 :])))]
            rebuilt = self._lists[hubs] = b"".join(unverified)
        return rebuilt

    def mark_verified(self, hubs: bytes) -> None:
        if not self._verified.issuperset(split_hubs(hubs)):
            self._verified.update(split_hubs(hubs))
            self._lists.clear()

    def _create_alias(self, members: bytes) -> bytes:
        alias = b"\xff" + blake2b(members, digest_size=HUB_BYTES - 1).digest()  # No attempt id starts like this.
        if alias not in self._aliases and len(self._unannounced) < MAX_UNANNOUNCED_ALIASES:
            self._unannounced[alias] = members
        self.add_aliases({alias: members})
        return alias

    def take_unannounced_aliases(self) -> dict[bytes, bytes]:
        aliases, self._unannounced = self._unannounced, {}
        return aliases

    def add_aliases(self, aliases: dict[bytes, bytes]) -> None:
        self._aliases |= aliases
        while len(self._aliases) > MAX_KNOWN_ALIASES:
            del self._aliases[next(iter(self._aliases))]

    def list_aliases(self, hub: bytes) -> bytes:
        """Return the known aliases that contain hub, directly or through others."""
        containing: dict[bytes, list[bytes]] = {}
        for alias, members in reversed(self._aliases.items()):
            for member in split_hubs(members):
                containing.setdefault(member, []).append(alias)
        found = containing.pop(hub, [])
        for alias in found:
            found += containing.pop(alias, ())
        return b"".join(list(dict.fromkeys(found))[:MAX_REVOKED_ALIASES])
