"""The position of a copy of the records, and the rules that compare positions. Performs no I/O."""

from collections import deque
from collections.abc import Collection, Mapping
from hashlib import sha256

from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from forerun.sink.quorum import compute_majority

HISTORY_LENGTH = 256
MAX_ANCESTRY_LENGTH = 64  # A copy from before that many generations with changes counts as another branch.
_PREFIX_BYTES = 4


class Position(Struct, frozen=True, order=True, array_like=True):
    """Two copies with equal positions have applied the same commands, with the same results."""

    generation: int  # Each cold start creates a new etcd cluster, under a greater generation.
    revision: int  # Each command adds 1. It also grows across generations.
    digest: bytes  # Covers the previous digest, the command, its result and every record.


class Head(Struct, frozen=True):
    """Describes a copy after its last command."""

    sink_id: int  # Random; chosen when the sink is created.
    position: Position = Position(0, 0, b"")
    records_hash: bytes = b""  # Combines the checksums of all records.
    history: bytes = b""  # A prefix of the digest of each of this generation's last HISTORY_LENGTH positions.
    etcd_revision: int = 1  # Of the last command's entry. An empty etcd has revision 1.
    entry_checksum: bytes = b""  # Of that entry.
    checksum: bytes = b""  # Of the other fields.
    # Random, because two branches can reach the same generation. Format version 1 has neither of these fields.
    generation_id: int = 0
    # For each generation in which a command changed the records: its id, and the revision of the last such command.
    ancestry: tuple[tuple[int, int], ...] = ()

    @property
    def is_intact(self) -> bool:
        return self == self._add_checksum()

    @property
    def is_used(self) -> bool:
        """Whether the copy has records. The first is written only after a majority has flushed sink_id."""
        return any(self.records_hash)

    @property
    def start_revision(self) -> int:
        """The revision at which the generation started."""
        return self.position.revision - self.etcd_revision + 1

    def advance(self, entry_checksum: bytes, result: bytes, records_hash: bytes) -> "Head":
        """Return the head after one more command."""
        digest = sha256(self.position.digest + entry_checksum + records_hash + result).digest()
        position = Position(self.position.generation, self.position.revision + 1, digest)
        history = (self.history + digest[:_PREFIX_BYTES])[-HISTORY_LENGTH * _PREFIX_BYTES :]
        ancestry = self.ancestry
        if records_hash != self.records_hash:
            ancestry = tuple((dict(ancestry) | {self.generation_id: position.revision}).items())[-MAX_ANCESTRY_LENGTH:]
        head = Head(self.sink_id, position, records_hash, history, self.etcd_revision + 1, entry_checksum)
        return head.replace_ancestry(self.generation_id, ancestry)

    def start_generation(self, generation: int, generation_id: int, min_revision: int = 0) -> "Head":
        """Return the head of the same records at the start of generation."""
        digest = sha256(self.position.digest + self.records_hash).digest()
        position = Position(generation, max(self.position.revision + 1, min_revision), digest)
        head = Head(self.sink_id, position, self.records_hash, digest[:_PREFIX_BYTES])
        return head.replace_ancestry(generation_id, self._get_ancestry())

    def replace_ancestry(self, generation_id: int, ancestry: tuple[tuple[int, int], ...]) -> "Head":
        return replace(self, generation_id=generation_id, ancestry=ancestry)._add_checksum()

    def contains_changes(self, other: "Head") -> bool:
        """Return whether this history has every command that changed the records of other, and so may replace it."""
        if not other.is_used or (self.sink_id, self.records_hash) == (other.sink_id, other.records_hash):
            return True
        generation_id, revision = other._get_ancestry()[-1]
        return self.sink_id == other.sink_id and dict(self._get_ancestry()).get(generation_id, -1) >= revision

    def has_generation(self, generation_id: int) -> bool:
        return bool(generation_id) and generation_id in (self.generation_id, *dict(self.ancestry))

    def conflicts_with(self, other: "Head") -> bool:
        """Return whether the two histories show different digests for one revision."""
        if self.position.generation != other.position.generation:
            return False
        revision = min(self.position.revision, other.position.revision)
        prefixes = {self._get_prefix(revision), other._get_prefix(revision)}
        return len(prefixes - {b""}) == 2

    def _add_checksum(self) -> "Head":
        fields = asdict(self) | {"checksum": b""}
        if not (self.generation_id or self.ancestry):
            del fields["generation_id"], fields["ancestry"]
        return replace(self, checksum=sha256(msgpack.encode(fields)).digest())

    def _get_ancestry(self) -> tuple[tuple[int, int], ...]:
        """Version 1 knows only its own generation. Its first revision, a time in microseconds, identifies that."""
        if self.generation_id or not self.is_used:
            return self.ancestry
        return ((self.position.revision - self.etcd_revision, self.position.revision),)

    def _get_prefix(self, revision: int) -> bytes:
        end = len(self.history) - (self.position.revision - revision) * _PREFIX_BYTES
        return self.history[end - _PREFIX_BYTES : end] if end > 0 else b""


def rank_heads(heads: Collection[Head]) -> list[Head]:
    """Return heads by generation and revision, the newest first.

    A copy that applied a command wrongly may be the longest. If the command was acknowledged, that copy conflicts
    with more copies than an intact one does, and is left out.
    """
    conflicts = {head: [other for other in heads if head.conflicts_with(other)] for head in heads}
    candidates = [head for head in heads if all(len(conflicts[head]) <= len(conflicts[x]) for x in conflicts[head])]
    return sorted(candidates, key=lambda head: head.position, reverse=True)


class LegacyLog(Struct, frozen=True, order=True):
    """Describes the Raft log of an etcd directory from before the record file."""

    term: int  # Of the last entry.
    revision: int  # With every entry applied.
    committed_revision: int  # With the entries that the member knew to be committed.


def select_newest_log(logs: Collection[LegacyLog]) -> LegacyLog:
    """Return a log that has every acknowledged write: the greatest in Raft's order.

    A longer log of an earlier term ends in entries that were never committed. An interrupted recovery raised the term
    of one disk alone, so a log that is shorter than another's committed part is ignored.
    """
    committed_revision = max(log.committed_revision for log in logs)
    return max(log for log in logs if log.revision >= committed_revision)


class PositionTracker:
    """Finds the last of this store's positions that a majority of the configured stores has flushed."""

    def __init__(self, store_names: Collection[str]) -> None:
        self._majority = compute_majority(len(store_names))
        self._unmatched: dict[str, deque[Position]] = {name: deque(maxlen=HISTORY_LENGTH) for name in store_names}
        self._matched_revisions = dict.fromkeys(store_names, 0)
        self._disputed_revisions = dict.fromkeys(store_names, 0)

    def record_flush(self, store_name: str, position: Position) -> None:
        self._unmatched[store_name].append(position)

    def find_durable_revision(self, applied_revision: int, pending: Mapping[int, Position]) -> int:
        """pending holds this store's positions that are not yet durable, by revision."""
        for name, positions in self._unmatched.items():
            while positions and positions[0].revision <= applied_revision:
                position = positions.popleft()
                if pending.get(position.revision) == position:
                    self._matched_revisions[name] = position.revision
                elif position.revision in pending:
                    self._disputed_revisions[name] = position.revision
        return sorted(self._matched_revisions.values())[-self._majority]

    def list_disputing_stores(self, durable_revision: int) -> list[str]:
        """Return the stores that flushed another position than this store's at a revision after durable_revision."""
        return [name for name, revision in self._disputed_revisions.items() if revision > durable_revision]
