"""Decides which partitions this scheduler claims. A wrong decision costs time, never safety: epochs fence."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import blake2b

from msgspec.structs import replace

from forerun.partition.interfaces import Claim
from forerun.sink.records import Assignment, Assignments, Heartbeat, Ownership

HEARTBEAT_INTERVAL_S = 0.25
MIN_WORKER_COUNT = 2
MIN_WORKER_SHARE = 0.5  # A scheduler yields unless it reaches this share of the workers that the best one does.

# Timeouts count this scheduler's own successful heartbeats, so an outage of the stores expires no peer.
DISCONNECTED_TIMEOUT_BEATS = 3  # Its connection is closed too: the process is probably dead.
SILENT_TIMEOUT_BEATS = 7  # Its connection is open but silent: it is paused, cut off or overloaded.
GOSSIPING_TIMEOUT_BEATS = 20  # It is alive but reaches too few stores or workers.
UNREACHABLE_TIMEOUT_BEATS = 20  # It reaches the stores and workers, but not this scheduler.
# After its own start or an outage of the stores, a closed connection says nothing: the peer may be restarting too.
RECOVERY_BEATS = 20
MAX_BACKOFF = 16.0
BACKOFF_DECAY = 0.995


@dataclass
class _PeerLiveness:
    heartbeat: Heartbeat | None = None
    stale_beats: int = 0  # Those in which its heartbeat did not advance.
    missed_beats: int = 0  # Those, and the beats in which it reached too few workers.
    silent_beats: int = 0
    unreachable_beats: int = 0  # The silent beats in which its own heartbeat advanced.
    connected: bool = False
    expired: bool = False
    backoff: float = 1
    departed_incarnation: int = 0
    is_starting: bool = True  # Its incarnation has not yet been seen with enough workers.
    max_worker_count: int = 0  # Of its incarnation.

    def is_suspected(self) -> bool:
        beats = min(self.missed_beats, self.silent_beats)
        return self.expired or (not self.is_starting and beats >= DISCONNECTED_TIMEOUT_BEATS * self.backoff)

    def record_heartbeat(self, current: Heartbeat | None, min_worker_count: float, is_recovering: bool) -> None:
        previous, self.heartbeat = self.heartbeat, current
        self.silent_beats += 1
        self.missed_beats += 1
        if current is None or current == previous or current.incarnation == self.departed_incarnation:
            self.stale_beats += 1
        else:
            self.stale_beats = 0
            is_same_incarnation = previous is not None and previous.incarnation == current.incarnation
            if not is_same_incarnation:
                self.is_starting, self.max_worker_count = True, 0
            if current.worker_count >= min_worker_count:
                was_alive = self.expired and is_same_incarnation
                self.backoff = min(2 * self.backoff, MAX_BACKOFF) if was_alive else max(BACKOFF_DECAY * self.backoff, 1)
                self.missed_beats, self.expired = 0, False
                self.unreachable_beats += 1
                self.is_starting &= not min_worker_count  # No scheduler has workers yet.
            elif self.is_starting and current.worker_count > self.max_worker_count:
                self.missed_beats = 0  # Its workers are still connecting.
            self.max_worker_count = max(self.max_worker_count, current.worker_count)
        self.expired = self.expired or self._has_timed_out(is_recovering)

    def _has_timed_out(self, is_recovering: bool) -> bool:
        beats = self.stale_beats if self.is_starting else self.missed_beats
        if self.missed_beats >= GOSSIPING_TIMEOUT_BEATS * self.backoff:
            return True
        if not (self.connected or is_recovering):
            return beats >= DISCONNECTED_TIMEOUT_BEATS * self.backoff
        is_silent = not self.connected or self.silent_beats >= DISCONNECTED_TIMEOUT_BEATS
        return is_silent and beats >= SILENT_TIMEOUT_BEATS * self.backoff


class OwnershipTracker:
    """A failure detector over heartbeats, and the rule that gives each ownerless partition one claimant."""

    def __init__(self, name: str, incarnation: int, scheduler_names: list[str]) -> None:
        self.incarnation = incarnation
        self._name = name
        self._heartbeat = Heartbeat(incarnation, 0, 0)
        self._is_heartbeat_answered = True
        self._peers = {peer: _PeerLiveness() for peer in scheduler_names if peer != name}
        self._names = sorted(scheduler_names)
        self._recovery_beats = RECOVERY_BEATS  # The remaining ones.

    def set_schedulers(self, names: list[str]) -> None:
        """An added scheduler may not be running yet, so it is given no partition before its first heartbeat."""
        self._peers = {name: self._peers.get(name, _PeerLiveness(expired=True)) for name in names if name != self._name}
        self._names = sorted(names)

    def is_own(self, ownership: Ownership) -> bool:
        return ownership.scheduler == self._name and ownership.incarnation == self._heartbeat.incarnation

    def record_contact(self, peer: str, connected: bool) -> None:
        self._peers[peer].connected = connected
        self._peers[peer].silent_beats = self._peers[peer].unreachable_beats = 0

    def record_departure(self, name: str, incarnation: int) -> None:
        peer = self._peers[name]
        peer.expired, peer.departed_incarnation = True, incarnation

    def build_heartbeat(self, worker_count: int) -> Heartbeat:
        """Repeat a heartbeat until a majority has answered it. A minority would otherwise relay it as progress."""
        if self._is_heartbeat_answered:
            self._heartbeat = Heartbeat(self._heartbeat.incarnation, self._heartbeat.sequence + 1, worker_count)
        else:
            self._recovery_beats = RECOVERY_BEATS
        self._is_heartbeat_answered = False
        return self._heartbeat

    def record_heartbeats(self, heartbeats: dict[str, Heartbeat]) -> list[str]:
        """Apply the reply to this scheduler's latest heartbeat. Returns the schedulers that count as lost."""
        self._is_heartbeat_answered = True
        min_worker_count = self._compute_min_worker_count()
        for name, peer in self._peers.items():
            peer.record_heartbeat(heartbeats.get(name), min_worker_count, self._recovery_beats > 0)
        self._recovery_beats = max(self._recovery_beats - 1, 0)
        return [name for name, peer in self._peers.items() if peer.expired]

    def has_enough_workers(self, worker_count: int) -> bool:
        """Return whether the peers would leave a partition with a scheduler that reaches worker_count workers."""
        return worker_count >= self._compute_min_worker_count()

    def get_worker_count(self, peer: str) -> int:
        heartbeat = self._peers[peer].heartbeat
        return heartbeat.worker_count if heartbeat else 0

    def _compute_min_worker_count(self) -> float:
        heartbeats = [self._heartbeat, *(peer.heartbeat for peer in self._peers.values() if not peer.expired)]
        best_count = max(each.worker_count for each in heartbeats if each)
        return max(MIN_WORKER_SHARE * best_count, MIN_WORKER_COUNT) if best_count >= MIN_WORKER_COUNT else 0

    def describe_owner(self, ownership: Ownership) -> str:
        """Return why find_claimable yields a partition with this ownership."""
        if ownership.scheduler in (None, self._name):
            return "an earlier incarnation owned it" if ownership.scheduler else "it has no owner"
        if not (peer := self._peers.get(ownership.scheduler or "")):
            return f"{ownership.scheduler} has been removed"
        if peer.expired:
            return (
                f"{ownership.scheduler} has missed {peer.missed_beats} heartbeats, "
                f"was {'silent' if peer.connected else 'disconnected'} for {peer.silent_beats}, "
                f"and reported {peer.heartbeat.worker_count if peer.heartbeat else 'no'} workers"
            )
        is_unreachable = peer.unreachable_beats >= UNREACHABLE_TIMEOUT_BEATS
        return f"{ownership.scheduler} is unreachable" if is_unreachable else "a job with limits has one owner"

    def find_claimable(self, assignments: Assignments) -> Iterator[Claim]:
        """Yield the present ownership of each partition that this scheduler should take."""
        return self._find_claimable(assignments, [name for name, peer in self._peers.items() if not peer.expired])

    def predict_claims(self, assignments: Assignments) -> list[Claim]:
        """Return the claims that this scheduler will win if the peers that are silent now stay so."""
        trusted = [name for name, peer in self._peers.items() if not peer.is_suspected()]
        claims = self._find_claimable(assignments, trusted) if len(trusted) < len(self._peers) else ()
        return [
            replace(each, ownership=Ownership(self._name, self.incarnation, each.ownership.epoch + 1))
            for each in claims
            if each.ownership.scheduler not in (None, self._name)
        ]

    def _find_claimable(self, assignments: Assignments, live_peers: list[str]) -> Iterator[Claim]:
        live = {self._name, *live_peers}
        # Two owners of one job that cannot exchange outputs stall it. The lower name takes the other's partitions.
        unreachable = {
            name
            for name, peer in self._peers.items()
            if name > self._name and peer.unreachable_beats >= UNREACHABLE_TIMEOUT_BEATS
        }
        for assignment in assignments.jobs:
            claimants = self._choose_claimants(assignment, live)
            taken_over = unreachable if unreachable and any(map(self.is_own, assignment.owners)) else ()
            for index, (ownership, claimant) in enumerate(zip(assignment.owners, claimants, strict=True)):
                if (claimant == self._name or claimant in taken_over) and not self.is_own(ownership):
                    yield Claim(assignment.job, index, ownership, assignments.generation)

    def _choose_claimants(self, assignment: Assignment, live: set[str]) -> list[str | None]:
        """Return the scheduler that should own each partition. The result stays the same while its claims arrive.

        A partition stays with a live owner, and a new one goes to the members in turn. Neither depends on the other
        names in live. The rest is spread by rendezvous hashing, up to an equal share of the job for each scheduler.
        """
        job, names = assignment.job, self._names
        owners = assignment.owners[:1] if job.limits else assignment.owners  # One scheduler counts a job's units.
        claimants: list[str | None] = [
            owner.scheduler or names[(job.key + index) % len(names)] for index, owner in enumerate(owners)
        ]
        if not live.issuperset(claimants):
            counts, max_count = Counter(claimants), -(-len(owners) // len(live))
            for index in [index for index, name in enumerate(claimants) if name not in live]:
                *_, claimants[index] = min(
                    (counts[name] > 0, _compute_rank(job.key, index, name), name)
                    for name in live
                    if counts[name] < max_count
                )
                counts[claimants[index]] += 1
        return claimants * len(assignment.owners) if job.limits else claimants


def _compute_rank(job_key: int, partition: int, scheduler: str) -> bytes:
    return blake2b(f"{job_key}/{partition}/{scheduler}".encode(), digest_size=8).digest()
