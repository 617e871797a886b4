"""Injects random faults. Each one ends after its duration, except the loss of a node that the jobs can spare."""

from functools import partial
from math import inf

from forerun.messages.peer import Offer
from forerun.messages.worker import ErrorKind
from tests.simulation.jobs import BLOB_BYTES
from tests.simulation.storage import SINK_NAME
from tests.simulation.turnover import TURNOVER_MODES, Turnover

OWNER_ISOLATION_S = 4.0


def find_largest_pair(worker_options):
    """Return the names of the two workers on different hosts that can run the largest task, the smaller first."""
    ascending = sorted(worker_options, key=lambda name: worker_options[name].slots)
    largest_by_host = {worker_options[name].host: name for name in ascending}
    return sorted(largest_by_host.values(), key=ascending.index)[-2:]


class RandomFaults:
    def __init__(self, cluster):
        self.ends_at = 0.0
        self._cluster = cluster
        self._loop = cluster.loop
        self._rng = cluster.loop.rng

    def schedule_faults(self, fault_count, interval_s):
        """Start fault_count faults of a few kinds within interval_s."""
        rng, workers, schedulers = self._rng, list(self._cluster.worker_options), self._cluster.scheduler_names
        kinds = [
            partial(self._crash_nodes, workers),
            partial(self._crash_nodes, schedulers),
            partial(self._pause_node, workers),
            partial(self._pause_node, schedulers),
            partial(self._remove_node, rng.sample(schedulers, len(schedulers) - 1)),
            partial(
                self._remove_node,
                [name for name in workers if name not in find_largest_pair(self._cluster.worker_options)],
            ),
            self._reset_connections,
            self._cut_links,
            self._isolate_nodes,
            self._isolate_owner,
            self._slow_network,
            self._stop_sink,
            self._degrade_sink,
            self._fill_stores,
            self._lose_blobs,
            self._lose_blobs_repeatedly,
            self._fill_disk,
            self._drain_worker,
            self._cancel_job,
            self._stop_scheduler,
            self._offer_partition,
            self._damage_worker,
        ]
        for start_fault in rng.choices(rng.sample(kinds, rng.choice([1, 2, 4, len(kinds)])), k=fault_count):
            delay_s = rng.uniform(0, interval_s)
            duration_s = rng.uniform(0, rng.choices([0.1, 1, 5, 25], [30, 35, 33, 2])[0])
            self.ends_at = max(self.ends_at, self._loop.now + delay_s + duration_s)
            self._loop.call_later(delay_s, start_fault, duration_s)
        self._cluster.counts["faults"] += fault_count

    def schedule_turnover(self, rng, interval_s):
        """Replace every worker a few times within interval_s, while stores lose checkpoints or cannot be reached."""
        period_s = interval_s / rng.uniform(1, 4)
        Turnover(self._cluster, rng.choice(TURNOVER_MODES), period_s, interval_s)
        for store in rng.choices(self._cluster.checkpoint_stores, k=rng.choice([0, 1, 4])):
            self._loop.call_later(rng.uniform(0, interval_s), self._disturb_store, store, rng.uniform(0, period_s))
        self.ends_at = max(self.ends_at, self._loop.now + interval_s + period_s)
        self._cluster.counts["faults"] += 1

    def schedule_disk_losses(self, rng, interval_s):
        """At a few moments, any set of workers restarts with empty disks. The stores may lose all checkpoints too."""
        for _ in range(rng.choice([1, 1, 3])):
            self._loop.call_later(rng.uniform(0, interval_s), self._replace_disks, rng)
        self.ends_at = max(self.ends_at, self._loop.now + interval_s)
        self._cluster.counts["faults"] += 1

    def _replace_disks(self, rng):
        workers = self._cluster.list_workers()
        for worker in rng.sample(workers, rng.choice([len(workers), rng.randint(0, len(workers))])):
            self._cluster.restart_node(worker.name)
        for store in self._cluster.checkpoint_stores if rng.random() < 0.5 else ():
            store.drop_entries(list(store.entries))

    def _disturb_store(self, store, duration_s):
        store.drop_entries(list(store.entries)[: self._rng.choice([0, 1, None])])
        self._set_temporarily(store, "is_available", False, True, self._rng.choice([0, duration_s]))

    def _set_temporarily(self, target, attribute, value, normal_value, duration_s):
        self._loop.trace_event(type(target).__name__, attribute, "is", value, "for", duration_s)
        setattr(target, attribute, value)
        self._loop.call_later(duration_s, setattr, target, attribute, normal_value)

    def _choose_worker(self):
        return self._cluster.nodes[self._rng.choice(list(self._cluster.worker_options))]

    def _crash_nodes(self, names, duration_s):
        rng = self._rng
        for name in rng.sample(names, rng.choice([1, 1, rng.randint(1, len(names))])):
            self._cluster.kill_node(name, peer_delay_s=rng.choice([0.001, duration_s]))
            self._loop.call_later(
                rng.uniform(0, duration_s), self._cluster.start_node, name, rng.random() < 0.5, rng.random() < 0.5
            )

    def _remove_node(self, spare_names, duration_s):
        """Stop a node for good. If its peers never notice, that equals an endless pause."""
        if spare_names:
            self._cluster.kill_node(self._rng.choice(spare_names), self._rng.choice([0.001, duration_s, inf]))

    def _pause_node(self, names, duration_s):
        node = self._cluster.nodes[self._rng.choice(names)]
        node.pause()
        self._loop.call_later(duration_s, node.resume)

    def _reset_connections(self, duration_s):
        network, schedulers = self._cluster.network, set(self._cluster.scheduler_names)
        endpoints = list(network.endpoints)
        if self._rng.random() < 0.5:
            endpoints = [each for each in endpoints if {each.process.name, each.peer_name} <= schedulers] or endpoints
        for endpoint in self._rng.sample(endpoints, min(len(endpoints), self._rng.randint(1, 3))):
            network.reset_connection(endpoint, self._rng.choice([0, duration_s]))

    def _cut_links(self, duration_s):
        """Cut one direction of the links between one node and some others."""
        name, *others = self._rng.sample(
            [*self._cluster.nodes, SINK_NAME], self._rng.randint(2, len(self._cluster.nodes) + 1)
        )
        is_outbound = self._rng.random() < 0.5
        self._cluster.network.cut_links([(name, each) if is_outbound else (each, name) for each in others], duration_s)

    def _isolate_nodes(self, duration_s):
        names = list(self._cluster.nodes)
        self._cluster.isolate_nodes(self._rng.sample(names, self._rng.randint(1, len(names) - 1)), duration_s)

    def _isolate_owner(self, _duration_s):
        """Cut a scheduler off from the sink until it is replaced. It goes on working, and its peers hear it again."""
        name, network = self._rng.choice(self._cluster.scheduler_names), self._cluster.network
        network.cut_links([(name, SINK_NAME)], OWNER_ISOLATION_S)
        network.cut_links([(name, peer) for peer in self._cluster.scheduler_names], self._rng.uniform(1.5, 3))
        self.ends_at = max(self.ends_at, self._loop.now + OWNER_ISOLATION_S)

    def _slow_network(self, duration_s):
        normal_s = self._cluster.options.network_delay_s
        self._set_temporarily(self._cluster.network, "mean_delay_s", self._rng.uniform(0.02, 0.4), normal_s, duration_s)

    def _stop_sink(self, duration_s):
        self._set_temporarily(self._cluster.sink, "is_available", False, True, duration_s)

    def _degrade_sink(self, duration_s):
        self._set_temporarily(self._cluster.sink, "fault_rate", self._rng.uniform(0.1, 0.5), 0, duration_s)

    def _fill_stores(self, duration_s):
        """Another program takes nearly all their free space, and they delete what no log lists."""
        storage = self._cluster.sink.storage
        storage.delete_unlisted_blobs()
        byte_count = max(storage.available_bytes - self._rng.choice([0, 1, 2, 4]) * BLOB_BYTES, 0)
        storage.foreign_bytes += byte_count
        self._loop.call_later(duration_s, lambda: setattr(storage, "foreign_bytes", storage.foreign_bytes - byte_count))

    def _lose_blobs(self, _duration_s):
        """Blobs rot or vanish. The two are the same to a reader, because every read checks the digest."""
        loss_rate = self._rng.choice([0.3, 1])
        for worker in self._rng.choice([[self._choose_worker()], self._cluster.list_workers()]):
            self._cluster.lose_blobs(worker, loss_rate)

    def _lose_blobs_repeatedly(self, duration_s):
        for _ in range(8):
            self._loop.call_later(self._rng.uniform(0, duration_s), self._lose_blobs, 0)

    def _fill_disk(self, duration_s):
        self._set_temporarily(self._choose_worker().executor, "is_disk_full", True, False, duration_s)

    def _drain_worker(self, _duration_s):
        worker = self._choose_worker()
        worker.start_routine(
            worker.drain_executions(partial(self._cluster.restart_node, worker.name, self._rng.random() < 0.5))
        )

    def _damage_worker(self, duration_s):
        attribute, value = self._rng.choice(
            [
                ("is_unreachable", True),
                ("misreports_files", True),
                ("error_kind", ErrorKind.TASK_FAILED),
                ("error_kind", ErrorKind.TERMINATED),
            ]
        )
        normal_value = None if attribute == "error_kind" else False
        self._set_temporarily(self._choose_worker().executor, attribute, value, normal_value, duration_s)

    def _stop_scheduler(self, duration_s):
        name = self._rng.choice(self._cluster.scheduler_names)
        self._cluster.stop_scheduler(name)
        self._loop.call_later(duration_s, self._cluster.start_node, name)

    def _offer_partition(self, _duration_s):
        """Hand a partition over at any moment."""
        schedulers = [each for each in self._cluster.list_schedulers() if not each.is_paused]
        if len(schedulers) > 1:
            owner, target = self._rng.sample(schedulers, 2)
            if keys := list(owner.checker.lineages):
                owner.send_if_connected(target.name, Offer(self._rng.choice(keys)))

    def _cancel_job(self, duration_s):
        sink = self._cluster.sink
        if sink.jobs:
            job = self._rng.choice(list(sink.jobs.values()))
            sink.cancel_job(job)
            self._loop.call_later(self._rng.choice([0, duration_s]), sink.retry_job, job)
