"""The scheduler-wide objects that every partition uses."""

from forerun.net.peer_messages import EdgeMessage, Envelope, PeerMessage
from forerun.scheduler.backlog import Backlog
from forerun.scheduler.effects import Claim, SchedulerEffects
from forerun.scheduler.workers import WorkerPool
from forerun.sink.records import Ownership


class SchedulerContext:
    def __init__(self, effects: SchedulerEffects) -> None:
        self.effects = effects
        self.pool = WorkerPool(effects)
        self.backlog = Backlog(self.pool)
        self.peer_outboxes: dict[str, list[PeerMessage]] = {}  # By scheduler name, this scheduler's included.

    def post_message(self, scheduler: str, message: PeerMessage) -> None:
        self.peer_outboxes.setdefault(scheduler, []).append(message)

    def post_to_partition(self, sender: Claim, receiver: int, owner: Ownership, body: EdgeMessage) -> Envelope:
        assert owner.scheduler is not None
        envelope = Envelope(sender.job.key, sender.partition, sender.ownership.epoch, receiver, owner.epoch, body)
        self.post_message(owner.scheduler, envelope)
        return envelope
