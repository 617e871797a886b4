"""The workers that one scheduler knows: membership, failure domains, capacity, health and eligibility."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from forerun.messages.worker import Hello, Ping, Pong
from forerun.net.clocks import RemoteClock
from forerun.partition.failures.retries import CapableWorker, Kernel, Site
from forerun.partition.state.steps import StepVerdicts
from forerun.placement.domains import assign_domains
from forerun.placement.donors import ANSWER_TIMEOUT_S, Domains
from forerun.placement.health import WorkerHealth
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.tools import ToolRegistry
from forerun.placement.tree_holders import Peer
from forerun.resources import Resources, list_lacking
from forerun.sink.protocol import PinTools

logger = logging.getLogger(__name__)

# Liveness counts checks instead of seconds, so that a pause of the scheduler itself expires no worker.
LIVENESS_INTERVAL_S = 0.25
BUSY_PING_CHECKS = 2
SUSPECT_CHECKS = 5
PERIODIC_PING_CHECKS = 20
TIMEOUT_CHECKS = 10
MAX_TIMEOUT_CHECKS = 80

RECONNECTION_S = 1.2  # Workers redial within this time, so after an outage the first one announces the others.
MEMBERSHIP_EXPIRY_S = 3600.0
FIRST_BACKOFF_S = 0.5
MAX_BACKOFF_S = 16.0
REPEATED_FAULT_WINDOW_S = 60.0  # A fault within this time after a backoff doubles it.


class Size(NamedTuple):
    """What a worker has, or the least that it must have for a class of tasks."""

    slots: int
    memory_mb: int
    mounts: tuple[str, ...] = ()  # Those that the tasks need beyond their job's.
    resources: Resources = ()
    limited: Resources = ()  # What the tasks take of their job's limits.

    @classmethod
    def from_hello(cls, hello: Hello) -> "Size":
        return cls(hello.slots, hello.memory_mb, (), tuple(sorted(hello.resources.items())))

    def can_fit(self, size: "Size") -> bool:
        has_units = not (size.resources and list_lacking(size.resources, dict(self.resources)))
        return self.slots >= size.slots and self.memory_mb >= size.memory_mb and has_units


class Worker:
    """A worker under one name, over all its connections and processes."""

    def __init__(self, hello: Hello, site: Site) -> None:
        self.name = hello.name
        self.hello = hello
        self.site = site
        self.size = Size.from_hello(hello)
        self.is_connected = False
        self.is_responsive = False  # Implies is_connected.
        self.is_draining = False
        self.drained_at = -inf  # When it last disconnected in a drain.
        self.confinement_error = ""  # Why it cannot run commands.
        self.absent_since = inf
        self.returned_at = -inf  # When its latest absence ended.
        self.absence_s = 0.0  # How long that was known to last.
        self.silent_checks = 0
        self.timeout_checks = TIMEOUT_CHECKS
        self.fault = ""  # Why it gets no executions until backoff_until.
        self.backoff_s = 0.0
        self.backoff_until = -inf
        self.awaits_disk_share = False  # As in Pong.
        self.answered_at = -inf  # When the latest answered Ping was sent.
        self.clock = RemoteClock()


class WorkerRegistry:
    def __init__(self, outbox: WorkerOutbox, get_time: Callable[[], float], get_wall_time: Callable[[], float]) -> None:
        self.workers: dict[str, Worker] = {}  # Disconnected ones included, until they expire.
        self.by_blob_address: dict[str, Worker] = {}
        self.health = WorkerHealth()
        self.tools = ToolRegistry(outbox)
        self._version = 0
        self.responsive_count = 0
        self.created_at = get_time()
        self.outage_ended_at = -inf  # When the first worker connected, or returned after all had been absent.
        self.last_error_domains: set[str] = set()  # Their latest outcome was an error.
        self._outbox = outbox
        self._get_time = get_time
        self._get_wall_time = get_wall_time
        self._domains: dict[str, str] = {}  # The latest, by kernel id and by hostname.
        self._are_domains_outdated = False
        self._kernels: WeakValueDictionary[str, Kernel] = WeakValueDictionary()  # Each lasts as long as its results.
        self._newest_kernel_at = -inf  # The latest Kernel.connected_at.
        self.reconnecting_until = -inf
        self._has_had_outage = False
        self._check_count = 0
        self._verdict_counts: defaultdict[str, int] = defaultdict(int)  # Not yet passed to `health`.
        self._ignores_verdicts = False

    @property
    def version(self) -> int:
        """Grows whenever is_eligible or the quarantines may have changed."""
        return self._version + self.tools.version

    def is_eligible(self, worker: Worker, job_key: int | None = None, size: Size | None = None) -> bool:
        """Return whether worker may get executions of that job and size. Quarantine only ranks it last."""
        return (
            worker.is_responsive
            and not (worker.is_draining or worker.fault)
            and (size is None or worker.size.can_fit(size))
            and self._has_tools(worker, job_key, size.mounts if size else ())
        )

    def _has_tools(self, worker: Worker, job_key: int | None, task_mounts: tuple[str, ...]) -> bool:
        tools = self.tools.jobs.get(job_key)
        return not tools or (not worker.confinement_error and tools.is_usable(worker.name, task_mounts))

    def is_capable(self, worker: Worker, job_key: int, size: Size) -> bool:
        """Like is_eligible, but also while worker is absent, draining, in a backoff or still obtaining trees."""
        tools = self.tools.jobs.get(job_key)
        is_unable = tools and (worker.confinement_error or tools.is_unable(worker.name, size.mounts))
        return not is_unable and worker.size.can_fit(size)

    def list_eligible(self, job_key: int | None = None, size: Size | None = None) -> list[Worker]:
        return [worker for worker in self.workers.values() if self.is_eligible(worker, job_key, size)]

    def list_prospective(self, job_key: int, size: Size) -> list[Worker]:
        """Like list_eligible, but with the workers that are still obtaining the job's trees."""
        return [worker for worker in self.list_eligible() if self.is_capable(worker, job_key, size)]

    def list_healthy(self, job_key: int | None = None) -> list[Worker]:
        """Like list_eligible, but without the quarantined workers."""
        return [worker for worker in self.list_eligible(job_key) if worker.name not in self.health.quarantined]

    def list_capable(self, job_key: int, size: Size) -> list[CapableWorker]:
        """Like list_eligible, but with the workers that are absent, draining or in a backoff."""
        now = self._get_time()
        return [
            CapableWorker(
                worker.site,
                self.is_eligible(worker, job_key, size) and worker.name not in self.health.quarantined,
                inf if worker.is_responsive else now - worker.absent_since,
            )
            for worker in self.workers.values()
            if self.is_capable(worker, job_key, size)
        ]

    def list_resource_names(self) -> frozenset[str]:
        return frozenset(name for worker in self.workers.values() for name in worker.hello.resources)

    def list_connected(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if worker.is_connected]

    def map_responsive_domains(self) -> dict[str, str]:
        return {name: worker.site.domain for name, worker in self.workers.items() if worker.is_responsive}

    def map_command_workers(self) -> dict[str, Peer]:
        return {
            name: Peer(worker.site.domain, worker.hello.blob_address, worker.is_draining)
            for name, worker in self.workers.items()
            if worker.is_responsive and not worker.confinement_error
        }

    def map_absent_voters(self) -> Domains:
        """Return the workers that fell silent without a drain. An election waits for them as for a slow answer."""
        min_time = self._get_time() - ANSWER_TIMEOUT_S
        return {
            name: worker.site.domain
            for name, worker in self.workers.items()
            if min_time < worker.absent_since < inf and not (worker.is_draining or worker.confinement_error)
        }

    def exchange_tool_messages(self) -> list[PinTools]:
        """Query the workers about every job's trees, and return the requests for the sink."""
        arguments = self.map_command_workers, self.is_reconnecting, self.map_absent_voters, self._get_time()
        return list(filter(None, [tools.exchange_messages(*arguments) for tools in self.tools.jobs.values()]))

    def has_last_tree_copy(self, name: str) -> bool:
        peers = self.map_command_workers()
        return any(tools.holders.is_needed(name, tools.pins.trees, peers) for tools in self.tools.jobs.values())

    def is_reconnecting(self) -> bool:
        """Return whether no worker responds, or the first one has only just returned."""
        return not self.responsive_count or self._get_time() < self.reconnecting_until

    def is_recovering(self) -> bool:
        """Like is_reconnecting, but not while the workers connect for the first time."""
        return self.is_reconnecting() and self._has_had_outage

    # Membership

    def connect_worker(self, hello: Hello) -> Worker:
        kernel = self._kernels.setdefault(hello.kernel_id, Kernel(self._get_time())) if hello.kernel_id else None
        if kernel:
            self._newest_kernel_at = max(self._newest_kernel_at, kernel.connected_at)
        site = Site(hello.name, hello.host, hello.host, kernel)
        worker = self.workers.setdefault(hello.name, Worker(hello, site))
        self._forget_address(worker)
        worker.hello, worker.site, worker.size = hello, site, Size.from_hello(hello)
        worker.is_connected, worker.is_draining, worker.clock = True, False, RemoteClock()
        worker.confinement_error = ""
        self.by_blob_address[hello.blob_address] = worker
        self._mark_present(worker)
        self._outbox.open_connection(worker.name)
        self._outbox.queue_message(worker.name, Ping(self._get_time()))
        self.tools.forget_worker(worker.name)
        return worker

    def _update_domains(self) -> None:
        """Only responsive workers join two machines, so that domains split again."""
        self._are_domains_outdated = False
        present = [worker.hello for worker in self.workers.values() if worker.is_responsive]
        for name, domain in assign_domains(present, self._domains).items():
            self._set_domain(self.workers[name], domain)

    def _assign_own_domain(self, worker: Worker) -> bool:
        """Do _update_domains for a worker that has appeared, if that can affect no other. Returns whether it did."""
        machine = worker.hello.host, worker.hello.kernel_id
        names = {*machine} - {""}
        related = [
            each
            for each in self.workers.values()
            if each.hello.host in names or each.hello.kernel_id in names or each.site.domain in names
            if each.is_responsive and each is not worker
        ]
        has_same_machine = all((each.hello.host, each.hello.kernel_id) == machine for each in related)
        if is_simple := has_same_machine and bool(related or self._domains.keys().isdisjoint(names)):
            self._set_domain(worker, related[0].site.domain if related else worker.hello.host)
        return is_simple

    def _set_domain(self, worker: Worker, domain: str) -> None:
        if worker.site.kernel:
            self._domains[worker.hello.kernel_id] = self._domains[worker.hello.host] = domain
        if domain != worker.site.domain:
            worker.site = replace(worker.site, domain=domain)
            self._version += 1

    def disconnect_worker(self, worker: Worker) -> None:
        worker.is_connected = False
        if worker.is_draining:
            worker.drained_at = self._get_time()
        self._outbox.close_connection(worker.name)
        self._mark_absent(worker)
        self.tools.forget_worker(worker.name)

    def start_drain(self, worker: Worker) -> None:
        worker.is_draining = True
        self._version += 1

    def record_confinement(self, worker: Worker, error: str) -> None:
        worker.confinement_error = error
        self.tools.forget_worker(worker.name)
        self._version += 1

    def _mark_present(self, worker: Worker) -> None:
        now = self._get_time()
        if not self.responsive_count:
            self.reconnecting_until = now + RECONNECTION_S
            if worker.absent_since < inf or not self._has_had_outage:
                self.outage_ended_at = now
        worker.absence_s = max(now - worker.absent_since, 0)
        worker.returned_at = now if worker.absent_since < inf else -inf
        worker.is_responsive, worker.absent_since, worker.silent_checks = True, inf, 0
        self.responsive_count += 1
        self._version += 1
        if worker.site.kernel:
            worker.site.kernel.add_worker(worker.hello.host)
        if self._kernels and (self._are_domains_outdated or not self._assign_own_domain(worker)):
            self._update_domains()

    def _mark_absent(self, worker: Worker) -> None:
        if worker.is_responsive:
            worker.is_responsive, worker.absent_since = False, self._get_time()
            self.responsive_count -= 1
            self._has_had_outage |= not self.responsive_count
            self._version += 1
            if worker.site.kernel:
                worker.site.kernel.remove_worker()
                self._are_domains_outdated = True

    def _forget_address(self, worker: Worker) -> None:
        if self.by_blob_address.get(worker.hello.blob_address) is worker:
            del self.by_blob_address[worker.hello.blob_address]

    def expire_workers(self) -> list[Worker]:
        deadline = self._get_time() - MEMBERSHIP_EXPIRY_S
        expired = [each for each in self.workers.values() if each.absent_since < deadline and not each.is_connected]
        for worker in expired:
            self._forget_address(self.workers.pop(worker.name))
        if expired:
            names = {name for each in self.workers.values() for name in (each.hello.kernel_id, each.hello.host)}
            self._domains = {name: domain for name, domain in self._domains.items() if name in names}
            self._version += 1
        return expired

    # Liveness

    def record_contact(self, worker: Worker) -> bool:
        """Returns whether the worker had timed out."""
        worker.silent_checks = 0
        if worker.is_responsive:
            return False
        logger.info("worker %s responds again", worker.name)
        worker.timeout_checks = min(2 * worker.timeout_checks, MAX_TIMEOUT_CHECKS)
        self._mark_present(worker)
        return True

    def record_pong(self, worker: Worker, pong: Pong) -> None:
        worker.awaits_disk_share, worker.answered_at = pong.awaits_disk_share, pong.sent_at
        worker.clock.record_round_trip(pong.sent_at, pong.worker_time, self._get_time())
        worker.timeout_checks = max(worker.timeout_checks - 1, TIMEOUT_CHECKS)
        if worker.site.kernel:
            worker.site.kernel.record_answered_ping(pong.sent_at)

    def check_liveness(self, is_busy: Callable[[str], bool]) -> None:
        """Ping silent workers, and time out those that stay silent. Call every LIVENESS_INTERVAL_S."""
        self._check_count += 1
        now, ping = self._get_time(), Ping(self._get_time())
        responsive = [worker for worker in self.workers.values() if worker.is_responsive]
        # An idle worker may be cut off together with a busy one, and must not be given that one's duplicates.
        has_suspect = any([worker.silent_checks == SUSPECT_CHECKS for worker in responsive])  # noqa: C419
        for index, worker in enumerate(responsive):
            if worker.fault and worker.backoff_until <= now:
                worker.fault = ""
                self._version += 1
            is_ping_due = (self._check_count + index) % PERIODIC_PING_CHECKS == 0
            if kernel := worker.site.kernel:  # Site.has_overlapped needs the answer.
                is_ping_due |= kernel.running_at < self._newest_kernel_at
            if worker.silent_checks or has_suspect or is_ping_due or is_busy(worker.name):
                worker.silent_checks += 1
            if worker.silent_checks == BUSY_PING_CHECKS or is_ping_due:
                self._outbox.queue_message(worker.name, ping)
        timed_out = [worker for worker in responsive if worker.silent_checks > worker.timeout_checks]
        if timed_out:
            suspects = (each for each in responsive if SUSPECT_CHECKS < each.silent_checks <= each.timeout_checks)
            timed_out += [worker for worker in suspects if not is_busy(worker.name)]
        for worker in timed_out:
            logger.warning("worker %s did not respond in %d checks", worker.name, worker.silent_checks)
            self._mark_absent(worker)
        if self._are_domains_outdated:
            self._update_domains()

    # Faults

    def back_off(self, worker: Worker, fault: str) -> None:
        """Assign nothing to a worker for a while. fault completes the sentence "It is not used because"."""
        now = self._get_time()
        if not worker.fault:
            logger.warning("worker %s is not used for a while because %s", worker.name, fault)
            is_repeated = now < worker.backoff_until + REPEATED_FAULT_WINDOW_S
            worker.backoff_s = min(2 * worker.backoff_s, MAX_BACKOFF_S) if is_repeated else FIRST_BACKOFF_S
            worker.fault, worker.backoff_until = fault, now + worker.backoff_s
            self._version += 1

    def record_outcome(self, worker: Worker, is_error: bool) -> None:
        if is_error:
            self.last_error_domains.add(worker.site.domain)
        else:
            self.last_error_domains.discard(worker.site.domain)

    @contextmanager
    def ignore_verdicts(self) -> Iterator[None]:
        """Pass neither verdicts nor mismatches to `health` inside the block."""
        self._ignores_verdicts = True
        try:
            yield
        finally:
            self._ignores_verdicts = False

    def record_verdicts(self, attempts: list[Any]) -> None:
        if self._ignores_verdicts:
            return
        counts = self._verdict_counts
        for attempt in attempts:
            counts[attempt.worker.worker] += 1
            counts[attempt.auditor.worker] += 1

    def record_mismatch(self, worker: Site, auditor: Site, step: StepVerdicts) -> None:
        if self._ignores_verdicts:
            return
        self._report_verdicts()
        self.health.record_mismatch(worker.worker, auditor.worker, step)

    def _report_verdicts(self) -> None:
        for name, count in self._verdict_counts.items():
            self.health.record_verdicts(name, count)
        self._verdict_counts.clear()

    def update_quarantines(self, stored_records: dict[str, bytes]) -> dict[str, bytes | None]:
        """Returns the worker records that the sink should hold."""
        self._report_verdicts()
        previous = self.health.quarantined.copy()
        responsive_names = {name for name, worker in self.workers.items() if worker.is_responsive}
        changes = self.health.update_quarantines(self._get_wall_time(), responsive_names, stored_records)
        self._version += self.health.quarantined != previous
        return changes
