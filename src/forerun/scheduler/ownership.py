"""Decides which partitions this scheduler claims. A wrong decision costs time, never safety: epochs fence."""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from forerun.partition.interfaces import Claim
from forerun.sink.records import Assignments, Heartbeat, Ownership

HEARTBEAT_INTERVAL_S = 0.25
MIN_WORKER_COUNT = 2
MIN_WORKER_SHARE = 0.5  # A scheduler yields unless it reaches this share of the workers that the best one does.

# Timeouts count this scheduler's own successful heartbeats, so an outage of the stores expires no peer.
DISCONNECTED_TIMEOUT_BEATS = 3  # Its connection is closed too: the process is probably dead.
SILENT_TIMEOUT_BEATS = 7  # Its connection is open but silent: it is paused, cut off or overloaded.
GOSSIPING_TIMEOUT_BEATS = 20  # It is alive but reaches too few stores or workers.
UNREACHABLE_TIMEOUT_BEATS = 20  # It reaches the stores and workers, but not this scheduler.
MAX_BACKOFF = 16.0
BACKOFF_DECAY = 0.995
# Adoption blocks the new owner's event loop. If that expired it, each successor would block and expire in turn.
ADOPTED_TASKS_PER_BEAT = 10_000
ADOPTION_WINDOW_BEATS = 20  # The adoption starts within this many beats after the claim.


@dataclass
class _PeerLiveness:
    heartbeat: Heartbeat | None = None
    missed_beats: int = 0
    silent_beats: int = 0
    unreachable_beats: int = 0  # The silent beats in which its own heartbeat advanced.
    connected: bool = False
    expired: bool = False
    backoff: float = 1
    departed_incarnation: int = 0
    adoption_beats: int = 0  # Extends SILENT_TIMEOUT_BEATS after it has taken a partition over.
    beats_since_takeover: int = 0  # Only those in which its own heartbeat advanced.

    def is_suspected(self) -> bool:
        return self.expired or min(self.missed_beats, self.silent_beats) >= DISCONNECTED_TIMEOUT_BEATS * self.backoff

    def get_timeout_beats(self) -> float:
        if not self.connected:
            return DISCONNECTED_TIMEOUT_BEATS * self.backoff
        is_silent = self.silent_beats >= DISCONNECTED_TIMEOUT_BEATS
        return (SILENT_TIMEOUT_BEATS + self.adoption_beats if is_silent else GOSSIPING_TIMEOUT_BEATS) * self.backoff


class OwnershipTracker:
    """A failure detector over heartbeats, and the rule that gives each ownerless partition one claimant."""

    def __init__(self, name: str, incarnation: int, scheduler_names: list[str]) -> None:
        self.incarnation = incarnation
        self._name = name
        self._heartbeat = Heartbeat(incarnation, 0, 0)
        self._is_heartbeat_answered = True
        self._peers = {peer: _PeerLiveness() for peer in scheduler_names if peer != name}
        self._epochs: dict[tuple[int, int], int] = {}  # By job key and partition.

    def set_schedulers(self, names: list[str]) -> None:
        """An added scheduler may not be running yet, so it is given no partition before its first heartbeat."""
        self._peers = {name: self._peers.get(name, _PeerLiveness(expired=True)) for name in names if name != self._name}

    def is_own(self, ownership: Ownership) -> bool:
        return ownership.scheduler == self._name and ownership.incarnation == self._heartbeat.incarnation

    def record_contact(self, peer: str, connected: bool) -> None:
        self._peers[peer].connected = connected
        self._peers[peer].silent_beats = self._peers[peer].unreachable_beats = 0

    def record_departure(self, name: str, incarnation: int) -> None:
        peer = self._peers[name]
        peer.expired, peer.departed_incarnation = True, incarnation

    def record_assignments(self, assignments: Assignments) -> None:
        """Extend the timeout of each peer that has just taken a partition over, in proportion to its size."""
        previous_epochs, self._epochs = self._epochs, {}
        for assignment in assignments.jobs:
            job = assignment.job
            for index, ownership in enumerate(assignment.owners):
                self._epochs[job.key, index] = ownership.epoch
                peer = self._peers.get(ownership.scheduler or "")
                if peer and 0 < previous_epochs.get((job.key, index), 0) < ownership.epoch:
                    peer.adoption_beats += job.task_count // (job.partition_count * ADOPTED_TASKS_PER_BEAT)
                    peer.beats_since_takeover = 0

    def build_heartbeat(self, worker_count: int) -> Heartbeat:
        """Repeat a heartbeat until a majority has answered it. A minority would otherwise relay it as progress."""
        if self._is_heartbeat_answered:
            self._heartbeat = Heartbeat(self._heartbeat.incarnation, self._heartbeat.sequence + 1, worker_count)
        self._is_heartbeat_answered = False
        return self._heartbeat

    def record_heartbeats(self, heartbeats: dict[str, Heartbeat]) -> list[str]:
        """Apply the reply to this scheduler's latest heartbeat. Returns the schedulers that count as lost."""
        self._is_heartbeat_answered = True
        min_worker_count = self._compute_min_worker_count()
        for name, peer in self._peers.items():
            previous, current = peer.heartbeat, heartbeats.get(name)
            peer.heartbeat = current
            peer.silent_beats += 1
            if (
                current is None
                or current == previous
                or current.incarnation == peer.departed_incarnation
                or current.worker_count < min_worker_count
            ):
                peer.missed_beats += 1
                peer.expired = peer.expired or peer.missed_beats >= peer.get_timeout_beats()
                continue
            was_alive = peer.expired and previous is not None and previous.incarnation == current.incarnation
            peer.backoff = min(2 * peer.backoff, MAX_BACKOFF) if was_alive else max(BACKOFF_DECAY * peer.backoff, 1)
            peer.missed_beats = 0
            peer.unreachable_beats += 1
            peer.expired = False
            peer.beats_since_takeover += 1
            if peer.beats_since_takeover >= ADOPTION_WINDOW_BEATS:
                peer.adoption_beats = 0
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
        live = sorted([self._name, *live_peers])
        # Two owners of one job that cannot exchange outputs stall it. The lower name takes the other's partitions.
        unreachable = {
            name
            for name, peer in self._peers.items()
            if name > self._name and peer.unreachable_beats >= UNREACHABLE_TIMEOUT_BEATS
        }
        for assignment in assignments.jobs:
            for index, ownership in enumerate(assignment.owners):
                leading_index = 0 if assignment.job.limits else index  # One scheduler counts a job's units.
                claimant = assignment.owners[leading_index].scheduler
                if claimant not in live:
                    claimant = live[(assignment.job.key + leading_index) % len(live)]
                elif claimant in unreachable and any(map(self.is_own, assignment.owners)):
                    claimant = self._name
                if claimant == self._name and not self.is_own(ownership):
                    yield Claim(assignment.job, index, ownership, assignments.generation)
