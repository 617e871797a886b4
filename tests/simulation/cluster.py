"""A simulated cluster, the faults that it can suffer, and the checks at the end of a run."""

from dataclasses import dataclass
from random import Random

from forerun.scheduler.core import TICK_INTERVAL_S
from tests.simulation import internals
from tests.simulation.checkpoints import CheckpointStore
from tests.simulation.events import EventLoop
from tests.simulation.jobs import Job
from tests.simulation.network import Network
from tests.simulation.scheduler import SchedulerProcess
from tests.simulation.sink import Sink
from tests.simulation.storage import SINK_NAME
from tests.simulation.violations import ViolationError, require
from tests.simulation.worker import WorkerOptions, WorkerProcess

COMPLETION_TIMEOUT_S = 120.0  # Without a logged row or a failure that uses one of a bounded number of retries.
PROGRESS_COUNTS = "transient errors", "commits", "revocable rows", "used retries"
LEAK_TIMEOUT_S = 30.0
POLL_INTERVAL_S = 0.25


@dataclass(frozen=True)
class ClusterOptions:
    scheduler_count: int = 1
    workers: tuple[WorkerOptions, ...] = tuple(WorkerOptions(f"host-{index}") for index in range(4))
    network_delay_s: float = 0.0005
    sink_delay_s: float = 0.002
    tick_interval_s: float = TICK_INTERVAL_S
    step_delay_s: float = 0.0  # A step follows all the events of this interval.
    checkpoint_capacities: tuple[int, ...] = (1 << 50,) * 3  # The bytes that each store has for checkpoints.


class Cluster:
    """Every check runs while the cluster does, and raises ViolationError."""

    def __init__(self, options, seed=0, is_tracing=False):
        self.options = options
        self.loop = EventLoop(Random(seed), is_tracing)
        self.network = Network(self.loop, options.network_delay_s)
        self.sink = Sink(self.loop, options.sink_delay_s, self._can_stores_fetch_blob)
        self.counts = self.sink.counts
        self.checkpoint_stores = [CheckpointStore(self, size) for size in options.checkpoint_capacities]
        self.nodes = self.network.processes
        self.scheduler_names = [f"scheduler-{index}" for index in range(options.scheduler_count)]
        self.worker_options = {f"worker-{index}": each for index, each in enumerate(options.workers)}
        self.longest_execution_s = 0  # Set if one execution can take a large part of COMPLETION_TIMEOUT_S.
        self.executions = {}  # Every ObservedExecution, by id.
        self.early_jobs = {}  # By job id: those whose sources were started early, submitted or not.
        self.workers_with_lost_blobs = set()
        self.workers_with_full_disks = set()
        self.workers_without_sources = set()  # Their hosts have not mounted the shared filesystem.
        self.drained_workers = set()
        self.cached_blobs = set()  # (worker name, digest) of the blobs that ended jobs have left.
        self._blob_servers = {}  # The latest worker at each blob address.
        for name in *self.scheduler_names, *self.worker_options:
            self.start_node(name)

    def list_schedulers(self):
        return [self.nodes[name] for name in self.scheduler_names if self.nodes[name].is_alive]

    def list_workers(self):
        return [self.nodes[name] for name in self.worker_options if self.nodes[name].is_alive]

    def can_reach_blobs(self, reader, address):
        server = self._blob_servers[address]
        is_connected = self.network.is_connected(reader, server.name) and self.network.is_connected(server.name, reader)
        return is_connected and server.is_alive and not (server.is_paused or server.executor.is_unreachable)

    def list_reachable_servers(self, reader, addresses):
        return [self._blob_servers[each] for each in addresses if self.can_reach_blobs(reader, each)]

    def can_fetch_blob(self, reader, digest, sources):
        servers = self.list_reachable_servers(reader, sources)
        return any(digest in each.executor.blobs or (each.name, digest) in self.cached_blobs for each in servers)

    def can_fetch_checkpoint(self, digest):
        return any(store.is_available and digest in store.keys_by_digest for store in self.checkpoint_stores)

    def _can_stores_fetch_blob(self, digest, sources):
        return self.can_fetch_blob(SINK_NAME, digest, sources) or self.can_fetch_checkpoint(digest)

    def submit_job(self, lines, **options):
        job = Job(lines, **options)
        self.sink.submit_job(job)
        return job

    def find_early_job(self, worker_name, request):
        return self.early_jobs[internals.get_early_job_id(self.nodes[worker_name].slots, request.job_key)]

    # Faults

    def start_node(self, name, reuse_address=True, keeps_cache=False):
        """Start a node unless it is running."""
        previous = self.nodes.get(name)
        if previous and previous.is_alive:
            return
        self.loop.trace_event(name, "starts")
        self.network.expire_connections(previous)
        if name in self.scheduler_names:
            self.nodes[name] = SchedulerProcess(self, name)
        else:
            new_address = f"{self.worker_options[name].address_host or name}:{len(self._blob_servers)}"
            address = previous.hello.blob_address if previous and reuse_address else new_address
            worker = WorkerProcess(self, name, self.worker_options[name], address)
            if previous and keeps_cache:
                worker.executor.keep_cache(previous.executor)
            elif previous:
                self.workers_with_lost_blobs.add(name)
            self.nodes[name] = self._blob_servers[address] = worker

    def add_worker(self, options):
        """Start a worker under a new name, and return that."""
        self.worker_options[name := f"worker-{len(self.worker_options)}"] = options
        self.start_node(name)
        return name

    def kill_node(self, name, peer_delay_s=0.001):
        """Kill a node. Its peers notice that their connections are closed after peer_delay_s."""
        self.network.kill_process(self.nodes[name], peer_delay_s)

    def cut_power(self, name):
        """Kill a node. A worker also loses the blobs that its disk has not written."""
        self.kill_node(name)
        if name in self.worker_options:
            self.nodes[name].executor.lose_unflushed_blobs()
            self.workers_with_lost_blobs.add(name)

    def restart_node(self, name, keeps_cache=False):
        self.kill_node(name)
        self.start_node(name, keeps_cache=keeps_cache)

    def stop_scheduler(self, name):
        """Stop a scheduler as SIGTERM does."""
        if self.nodes[name].is_alive:
            self.nodes[name].core.announce_departure()
            self.kill_node(name, peer_delay_s=4 * self.network.mean_delay_s)

    def lose_blobs(self, worker, loss_rate=1):
        self.loop.trace_event(worker.name, "loses blobs at rate", loss_rate)
        worker.executor.blobs = {each for each in sorted(worker.executor.blobs) if self.loop.rng.random() > loss_rate}
        self.workers_with_lost_blobs.add(worker.name)

    def isolate_nodes(self, names, duration_s):
        """Cut both directions of every link between names and the other nodes, the sink included."""
        others = [name for name in (*self.nodes, SINK_NAME) if name not in names]
        links = [link for name in names for other in others for link in ((name, other), (other, name))]
        self.network.cut_links(links, duration_s)

    # Running

    def run_for(self, duration_s):
        self.loop.run_until(bool, duration_s)

    def run_until(self, predicate, timeout_s=COMPLETION_TIMEOUT_S):
        require(self.loop.run_until(predicate, timeout_s), "P5", "the condition is false after {} s", timeout_s)

    def wait_for_jobs(self):
        """Run until every job has ended."""
        progress, deadline = None, 0
        while running := [job for job in self.sink.jobs.values() if job.is_running]:
            if progress != (current := [self.counts[name] for name in PROGRESS_COUNTS]):
                progress, deadline = current, self.loop.now + COMPLETION_TIMEOUT_S + self.longest_execution_s
            if self.loop.now > deadline:
                raise ViolationError("P5", self._describe_stall(running))
            self.run_for(POLL_INTERVAL_S)

    def _describe_stall(self, jobs):
        tasks = [
            (job.record.key, task, f"{len(task.attempts)} attempts")
            for job in jobs
            for task in job.tasks
            if not task.committed_attempt and all(each.committed_attempt for each in task.inputs)
        ]
        wait_reasons = {
            (scheduler.name, status.job_key, status.partition): status.wait_reasons
            for scheduler in self.list_schedulers()
            for status in scheduler.get_status().partitions
        }
        return f"no progress for {COMPLETION_TIMEOUT_S} s; the next tasks are {tasks}; the reasons are {wait_reasons}"

    def finish_jobs(self):
        """Run until every job has ended and no node holds anything of them."""
        self.wait_for_jobs()
        self.wait_for_cleanup(self._find_node_leaks)

    def wait_for_cleanup(self, find_leaks):
        deadline = self.loop.now + LEAK_TIMEOUT_S
        while leaks := {holder: leak for holder, leak in find_leaks() if leak}:
            require(self.loop.now < deadline, "leak", "{}", leaks)
            self.run_for(POLL_INTERVAL_S)

    def _find_node_leaks(self):
        live_workers = {worker.name for worker in self.list_workers() if not worker.is_paused}
        for scheduler in self.list_schedulers():
            yield scheduler.name, internals.find_scheduler_leaks(scheduler.core, live_workers)
        for worker in self.list_workers():
            yield worker.name, internals.find_worker_leaks(worker.slots, worker.hello)
            yield f"holds of {worker.name}", [hold for hold in worker.executor.holds if not self._awaits_retry(hold)]

    def _awaits_retry(self, hold):
        """A failed job's outputs stay for its retry. Those that no row has go unless a fault intervenes."""
        if (job := self.sink.jobs.get(hold[0])) is None:
            return False
        return job.record.state != "succeeded" and (job.tasks[hold[2]].logged_attempt or self.counts["faults"])
