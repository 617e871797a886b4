"""The simulated counterpart of forerun.scheduler.server."""

from copy import deepcopy
from itertools import filterfalse

from msgspec import msgpack

from forerun.job.format.manifest import AppendList
from forerun.job.format.reuse import REUSE_PLAN_FORMAT
from forerun.messages.peer import PeerHello, PeerMessage, Preempt, split_frames
from forerun.messages.status import GetStatus
from forerun.messages.worker import FromWorker
from forerun.net.reader_set import TIMER_RESOLUTION_S
from forerun.partition.components import StoredPartition
from forerun.partition.failures.sink_checks import CHECK_BATCH_ID
from forerun.partition.interfaces import Append
from forerun.partition.takeover.replay import collect_omitted_tasks
from forerun.scheduler.core import Scheduler
from forerun.scheduler.dormancy import select_dormant_partitions
from forerun.scheduler.introspection import build_status
from forerun.scheduler.ownership import HEARTBEAT_INTERVAL_S
from tests.simulation import internals
from tests.simulation.checkpoints import check_checkpoints
from tests.simulation.events import Process
from tests.simulation.jobs import list_blobs
from tests.simulation.scheduler_checks import SchedulerChecker
from tests.simulation.sink_checks import check_sent_batch
from tests.simulation.storage import SINK_NAME
from tests.simulation.violations import require

IDLE_INTERVAL_S = 2.0
RETRY_INTERVAL_S = 0.2

_decode_worker_frame = msgpack.Decoder(list[FromWorker]).decode
_decode_peer_frame = msgpack.Decoder(list[PeerMessage]).decode
_decode_append = msgpack.Decoder(Append).decode


class SchedulerProcess(Process):
    """Implements SchedulerEffects."""

    def __init__(self, cluster, name):
        super().__init__(cluster.loop, name)
        self._cluster = cluster
        self._network = cluster.network
        self._sink = cluster.sink
        self._incarnation = self.loop.rng.getrandbits(62) + 1
        self._wall_clock_offset_s = 1e6 + self.loop.rng.uniform(-5, 5)
        self.core = Scheduler(name, self._incarnation, cluster.scheduler_names, self)
        self.checker = SchedulerChecker(self.core, cluster)
        self.append_delay_s = 0  # Added to the time that an append takes to reach the sink.
        self._endpoints = {}  # By peer name, from its first message on.
        self._operations = {}  # Routines by partition key.
        self._timers = []
        self._assignments = self._sink.history[0]
        self._is_step_scheduled = False
        self._is_reading_assignments = False
        for peer in cluster.scheduler_names:
            self._dial_peer(peer)
        self._restart_timers()
        self._sink.watchers[name] = self._watch_assignments
        self._watch_assignments()

    def get_status(self):
        return build_status(self.core, GetStatus(include_workers=True, level_count=30))

    def start_sources(self, request):
        self.call_later(self._network.draw_delay(), self._deliver_event, self.core.start_sources, request)

    def _deliver_event(self, handler, *args, may_preempt=False):
        handler(*args)
        self.checker.check_event(may_preempt)
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self.call_later(self._cluster.options.step_delay_s, self._run_step)

    def _run_step(self):
        if self.core.partitions.takeovers:  # Checked apart from the launches that follow.
            self._deliver_event(self.core.complete_takeovers)
        self._deliver_event(self.core.run_step)
        self._is_step_scheduled = self.core.has_unfinished_step
        if self._is_step_scheduled:
            self.call_later(TIMER_RESOLUTION_S, self._run_step)

    # Connections

    def _dial_peer(self, name):
        if name in self._cluster.scheduler_names and name < self.name:
            self.start_routine(self._network.dial_node(self, name))

    def add_endpoint(self, endpoint):
        if endpoint.peer_name in self._cluster.scheduler_names:
            endpoint.send_frame([PeerHello(self.name)])

    def remove_endpoint(self, endpoint):
        name = endpoint.peer_name
        if self._endpoints.get(name) is endpoint:
            del self._endpoints[name]
            is_peer = name in self._cluster.scheduler_names
            self.checker.remove_worker(name)
            self._deliver_event(self.core.remove_peer if is_peer else self.core.remove_worker, name)
        self._dial_peer(name)

    def send_if_connected(self, name, message):
        if name in self._endpoints:
            self._endpoints[name].send_frame([message])

    def receive_frame(self, endpoint, frame):
        name, core = endpoint.peer_name, self.core
        is_peer = name in self._cluster.scheduler_names
        messages = _decode_peer_frame(frame) if is_peer else _decode_worker_frame(frame)
        self.loop.trace_event(self.name, "<-", name, messages)
        if self._endpoints.get(name) is not endpoint:
            hello = messages.pop(0)
            if previous := self._endpoints.get(name):
                previous.close()
                self._network.reset_connection(previous, self._network.draw_delay())
            self._deliver_event(*((core.add_peer, name) if is_peer else (core.add_worker, hello)))
            self._endpoints[name] = endpoint
            if not is_peer:
                self.checker.workers[name] = hello
        if is_peer:
            self._deliver_event(core.receive_from_peer, name, messages, may_preempt=Preempt in map(type, messages))
        else:
            min_count = core.stale_result_count + self.checker.record_received_frame(name, messages)
            self._deliver_event(core.receive_from_worker, name, messages)
            require(core.stale_result_count >= min_count, "stale result", "one from {} is not refused", name)

    # Timers and calls to the sink

    def _restart_timers(self):
        for timer in self._timers:
            timer.close()
        self._timers = [self.start_routine(self._run_ticks()), self.start_routine(self._exchange_heartbeats())]

    def _run_ticks(self):
        while True:
            self._deliver_event(self.core.run_tick, may_preempt=True)
            yield self._cluster.options.tick_interval_s if self._assignments.jobs else IDLE_INTERVAL_S

    def _exchange_heartbeats(self):
        while True:
            heartbeat = self.core.build_heartbeat()
            for heartbeats in (yield from self._try_request(self._sink.exchange_heartbeat, self.name, heartbeat)):
                self._deliver_event(self.core.apply_heartbeats, heartbeats)
            yield HEARTBEAT_INTERVAL_S if self._assignments.jobs else IDLE_INTERVAL_S

    def _try_request(self, operation, *args, extra_delay_s=0):
        """Returns [reply], or [] if the outcome is unknown. A request that was sent outlives its sender."""
        sink, replies = self._sink, []
        request_delay_s = sink.draw_delay() + extra_delay_s
        if self._network.is_connected(self.name, SINK_NAME) and sink.is_available:
            self.loop.call_later(request_delay_s, lambda: replies.append(operation(*args)))
        if sink.draw_fault():
            yield sink.draw_delay()
            return []
        yield request_delay_s + sink.draw_delay()
        return replies if self._network.is_connected(SINK_NAME, self.name) else []

    def _repeat_request(self, operation, *args, **options):
        while not (replies := (yield from self._try_request(operation, *args, **options))):
            yield RETRY_INTERVAL_S
        return replies[0]

    def _watch_assignments(self):
        if not self._is_reading_assignments:
            self._is_reading_assignments = True
            self.start_routine(self._read_assignments())

    def _read_assignments(self):
        while self._assignments.revision < self._sink.history[-1].revision:
            previous = self._assignments
            self._assignments = yield from self._repeat_request(self._sink.read_assignments, previous.revision)
            self.loop.trace_event(self.name, "reads revision", self._assignments.revision)
            self._deliver_event(self.core.apply_assignments, self._assignments)
            if self._assignments.jobs and not previous.jobs:
                self._restart_timers()
        self._is_reading_assignments = False

    def _start_operation(self, claim, routine):
        self._operations.setdefault(claim.key, []).append(self.start_routine(routine))

    def _claim_partitions(self, expected):
        yield from self._try_request(self._sink.claim_partitions, expected, self.name, self._incarnation)
        self._deliver_event(self.core.end_claims, expected)

    def _find_dormant_partitions(self, claims):
        job, record = self._sink.jobs[claims[0].job.key], claims[0].job
        summaries = yield from self._repeat_request(
            lambda: {each.partition: job.summaries[each.partition] for each in claims}
        )
        first_partitions = [each.manifest.first_partition for each in job.submissions[1 : record.append_count + 1]]
        appends = AppendList([], first_partitions, job.manifest.partition_starts[: record.partition_count + 1])
        dormant_indices = select_dormant_partitions(appends, summaries)
        self.loop.trace_event(self.name, "finds the dormant partitions", dormant_indices, "of job", record.key)
        self._sink.counts["dormant partitions"] += len(dormant_indices)
        self._deliver_event(self.core.start_loads, claims, dormant_indices)

    def _load_partition(self, claim):
        job, index = self._sink.jobs[claim.job.key], claim.partition
        logs, summaries = yield from self._repeat_request(lambda: (list(map(list, job.logs)), job.summaries.copy()))
        batches, counters = deepcopy((logs[index], summaries[index].counters))
        omitting = [log[entry] for log, each in zip(logs, summaries, strict=True) for entry in each.omitting_entries]
        omitted_tasks = collect_omitted_tasks(omitting if claim.job.run > 1 else [])
        plan = REUSE_PLAN_FORMAT.decode(job.reuse_plans[index]) if index in job.reuse_plans else None
        seed = self._sink.read_cost_seed(claim.job)
        stored = StoredPartition(
            job.find_manifest(index), job.graphs[index], batches, counters, omitted_tasks, plan, seed
        )
        stored = stored._replace(partition_starts=job.manifest.partition_starts[: claim.job.partition_count + 1])
        partition = self.core.partitions.build_partition(claim, stored)
        self._deliver_event(self._add_partition, claim, partition)

    def _add_partition(self, claim, partition):
        self.core.add_partition(partition)
        if internals.is_partition_loaded(self.core, partition):
            self.loop.trace_event(self.name, "loads partition", claim.key, "in epoch", claim.ownership.epoch)
            self.checker.add_partition(claim, partition)

    def _append_batch(self, claim, append):
        is_committed = yield from self._repeat_request(
            self._sink.append_batch, claim, append, extra_delay_s=self.append_delay_s
        )
        self.loop.trace_event(self.name, "learns the outcome of an append to", claim.key, is_committed)
        self._deliver_event(self.core.confirm_commit if is_committed else self.core.abandon_partition, claim)

    def _start_copy_batch(self, claim, batch_id, blobs, *options):
        attempts = self.checker.check_copy_batch(claim, blobs)
        self._start_operation(claim, self._copy_to_sink(claim, batch_id, attempts, blobs, *options))

    def _copy_to_sink(self, claim, batch_id, attempts, blobs, *options):
        yield self._sink.storage.compute_copy_duration_s(blobs)
        request = blobs, *options
        while not (outcome := (yield from self._repeat_request(self._sink.copy_to_sink, claim.job.key, *request))):
            yield RETRY_INTERVAL_S
        unavailable, refused, errors = outcome
        if batch_id == CHECK_BATCH_ID:
            refused = frozenset(filterfalse(self._sink.storage.has_blob, refused))
        self.loop.trace_event(self.name, "learns that a publication of", claim.key, "has the outcome", outcome)
        for attempt in attempts:
            attempt.is_unavailable |= not set(unavailable).isdisjoint(list_blobs(attempt.expected_output))
        self._deliver_event(self.core.end_copy_batch, claim, batch_id, unavailable, refused, errors)

    def _sync_checkpoints(self, claim, store_index, request):
        store = self._cluster.checkpoint_stores[store_index]
        replies = yield from self._try_request(
            store.sync_checkpoints, request, extra_delay_s=store.reserve_time(request)
        )
        self.loop.trace_event(self.name, "sent store", store_index, request, "and learns", replies)
        self._deliver_event(self.core.end_checkpoint_request, claim, store_index, replies[0] if replies else None)

    # SchedulerEffects

    def get_wall_time(self):
        return self.loop.now + self._wall_clock_offset_s

    def send_to_worker(self, worker, messages):
        self.checker.defer_check(self.checker.check_sent_frame, self._endpoints[worker], list(messages))
        return self._endpoints[worker].send_frame(messages)

    def is_sending(self, worker):
        return worker in self._endpoints and bool(self._endpoints[worker].peer.inbox)

    def send_to_peer(self, scheduler, messages):
        for frame in split_frames(messages):
            self._endpoints[scheduler].send_frame(frame)

    def claim_partitions(self, expected):
        self.start_routine(self._claim_partitions(expected))

    def find_dormant_partitions(self, claims):
        self.start_routine(self._find_dormant_partitions(claims))

    def load_partition(self, claim):
        self._start_operation(claim, self._load_partition(claim))

    def unload_partition(self, claim):
        self.loop.trace_event(self.name, "unloads partition", claim.key)
        self.checker.lineages.pop(claim.key, None)
        for routine in self._operations.pop(claim.key, ()):
            if not routine.gi_running:
                routine.close()

    def append_batch(self, claim, append):
        append = _decode_append(msgpack.encode(append))
        self.checker.defer_check(check_sent_batch, self._sink.jobs[claim.job.key], claim.ownership.epoch, append.batch)
        self._start_operation(claim, self._append_batch(claim, append))

    def copy_to_sink(self, claim, batch_id, blobs, retained_digests, is_required):
        self.checker.defer_check(self._start_copy_batch, claim, batch_id, blobs, retained_digests, is_required)

    def sync_checkpoints(self, claim, store_index, request):
        self.checker.defer_check(check_checkpoints, self._sink.jobs[claim.job.key], request)
        self._start_operation(claim, self._sync_checkpoints(claim, store_index, request))

    def has_bucket(self):
        return False

    def get_bucket_error(self, claim):
        return ""

    def count_stores(self):
        return len(self._cluster.checkpoint_stores)

    def pin_tools(self, request):
        def send_request():
            pins = yield from self._repeat_request(self._sink.pin_tools, request)
            self.core.confirm_pins(request, pins)

        self.start_routine(send_request())

    def put_worker_record(self, worker, record):
        self.start_routine(self._repeat_request(self._sink.put_worker_record, worker, record))
