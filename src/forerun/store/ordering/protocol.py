"""The requests with which stores agree on their records and on etcd's membership. Each is safe to repeat."""

from msgspec import Struct

from forerun.store.ordering.position import Position

POSITION_POLL_S = 1.0


class WatchFlushedPosition(Struct, tag=True):
    """Answered by the last flushed Position, or None, once it differs from known or after POSITION_POLL_S."""

    known: Position | None


class GetAppliedRevision(Struct, tag=True):
    """Answered by a revision that includes every write that the store has flushed in generation."""

    generation: int


class GetDurableRevision(Struct, tag=True):
    """Answered by the revision of the store's durable records in generation, and the last that it saw caller flush."""

    generation: int
    caller: str


class GetLoadingRevision(Struct, tag=True):
    """Answered by the revision from which the store is about to apply etcd's entries, or None if it has caught up."""


class ReadSnapshot(Struct, tag=True):
    """Answered by the size of an encoded Snapshot, and a chunk of it. Offset 0 takes a new snapshot for reader."""

    reader: str
    generation: int | None  # Selects the durable records of that generation, or with None a stopped store's file.
    offset: int


class GetMemberReport(Struct, tag=True):
    """Answered by MemberReport."""


class AdmitMember(Struct, tag=True):
    """Replaces the etcd member of store name with a learner. Answered by the new list of EtcdMember."""

    name: str
    process_id: bytes  # Of the caller, which must be the process that answers at the store's address.


class GetProcessId(Struct, tag=True):
    """Answered by random bytes that identify the store's process."""


class PromoteMember(Struct, tag=True):
    """Makes a learner that has caught up a voter. Answered by whether it may have received an etcd snapshot."""

    member_id: int


class YieldLeadership(Struct, tag=True):
    """Asks etcd's leader to hand over to another voter, after a failed join. Other members ignore it."""
