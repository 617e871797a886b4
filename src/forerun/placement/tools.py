"""Pins the trees of each job with commands, and knows which workers may run them."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import islice
from math import inf

from forerun.job.format.schema import UNCONFINED_REMEDY
from forerun.messages.trees import FromWorkerTrees, HeldTrees, TreeListing, TreeProgress, Trees
from forerun.messages.worker import GetToolVersions, ToolVersions
from forerun.partition.failures.retries import Site
from forerun.partition.tools.checks import ToolChecks
from forerun.partition.tools.pins import JobPins
from forerun.placement.donors import Choices, Domains, Election
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.tree_holders import Peer, TreeHolders
from forerun.placement.tree_progress import ProgressTable
from forerun.sink.protocol import Pins, PinTools
from forerun.sink.records import Assignment, JobRecord, TreePin
from forerun.trees.versions import SYSTEM

QUERY_INTERVAL_S = 2.0  # For whatever a worker lacks, or has in another version.
MIN_INTERVAL_PER_WORKER_S = 0.0001  # Each exchange visits every worker, so it handles many answers at once.
MIN_INTERVAL_PER_MOUNT_S = 0.0002  # Likewise for each task mount, and a tenth more for each worker.
MAX_CHOICE_COUNT = 64
MAX_PROPOSED_TREE_COUNT = 256  # In one request.

Peers = Mapping[str, Peer]
MountClasses = Mapping[str, str]  # The mount that stands for another one in size classes. Any other stands for itself.


class JobTools:
    def __init__(self, job: JobRecord, checks: ToolChecks, outbox: WorkerOutbox, past_choices: Choices) -> None:
        self.job = job
        self.pins = JobPins()
        self.holders = TreeHolders(job.key, outbox.queue_message)
        self.has_news = True  # Workers, answers or pins have arrived since the last exchange.
        self.refusal = "" if checks.settings.confined else f"The job was submitted unconfined. {UNCONFINED_REMEDY}."
        self._common_names = list(checks.settings.mounts)  # The trees of all commands.
        self._task_mounts: list[str] = []
        self._refused_mounts: set[str] = set()
        self._mounts_version = 0  # Grows when those two change.
        self._mount_classes: tuple[int, MountClasses] = -1, {}  # With the version for which they were computed.
        self._outbox = outbox
        self._election = Election(job.key, outbox.queue_message, past_choices)
        self._absent_voters: Domains = {}  # At the last exchange.
        self._progress = ProgressTable()
        self._request: PinTools | None = None  # In flight.
        self._unproposed: dict[str, TreePin] = {}  # Chosen together with the trees of earlier requests.
        self._asked_files: dict[str, set[str]] = {}  # By worker, since the last interval began.
        self._awaited_workers: set[str] = set()  # They have yet to answer a GetToolVersions.
        self._repeat_counts: dict[str, int] = {}
        self._dispute_count = 0
        self._next_query_at = self._next_exchange_at = -inf

    @property
    def version(self) -> int:
        return self.pins.eligibility_version + self.holders.version + len(self._common_names) + self._mounts_version

    def require_system(self) -> None:
        if SYSTEM not in self._common_names:
            self._common_names.insert(0, SYSTEM)
            self.has_news = True

    def add_task_mounts(self, mounts: list[str]) -> None:
        """Each append may name further ones."""
        if added := sorted(set(mounts).difference(self._task_mounts)):
            self._task_mounts += added
            self._mounts_version += 1
            self.has_news = True

    def list_names(self, task_mounts: Collection[str] | None = None) -> list[str]:
        """Return the trees of a command with task_mounts, or else those of the whole job."""
        return [*self._common_names, *(self._task_mounts if task_mounts is None else task_mounts)]

    # Workers

    def is_usable(self, worker: str, task_mounts: Collection[str]) -> bool:
        pins, differing_files = self.pins.trees, self.pins.differing_files.get(worker, ())
        return not self.refusal and all(
            name in pins and name not in differing_files and self.holders.has_tree(worker, name, pins[name])
            for name in self.list_names(task_mounts)
        )

    def is_unable(self, worker: str, task_mounts: Collection[str]) -> bool:
        """Return whether worker is known to lack a pinned tree, rather than still obtaining it."""
        pins, differing_files = self.pins.trees, self.pins.differing_files.get(worker, ())
        names = pins.keys() & self.list_names(task_mounts)
        return any(name in differing_files or self.holders.get_error(worker, name, pins[name]) for name in names)

    def classify_mounts(self) -> MountClasses:
        """Merge the task mounts that no worker's is_usable or is_unable, and no refusal, can tell apart."""
        if self._mount_classes[0] != self.version and len(self._task_mounts) > 1:
            differing = {frozenset(each) for each in self.pins.differing_files.values()}
            groups = [self.pins.trees.keys(), self._refused_mounts, *differing]
            groups += self.holders.group_trees(self.pins.trees)
            signatures = zip(*[map(group.__contains__, self._task_mounts) for group in groups], strict=True)
            first_names: dict[tuple[bool, ...], str] = {}
            pairs = zip(self._task_mounts, signatures, strict=True)
            self._mount_classes = self.version, {name: first_names.setdefault(each, name) for name, each in pairs}
        return self._mount_classes[1]

    def update_refused_mounts(self, peers: Peers) -> None:
        names = self._election.refused_names - self.pins.trees.keys()
        voters = _map_voters(peers) if names else {}
        refused = {name for name in names if self._election.find_refusal(name, voters)}
        self._mounts_version += refused != self._refused_mounts
        self._refused_mounts = refused

    def is_last_holder(self, worker: str, list_workers: Callable[[], Iterable[str]]) -> bool:
        """Return whether worker has the last name among the holders of a pinned tree. Every scheduler agrees on it."""
        has_tree = self.holders.has_tree
        return any(
            has_tree(worker, *item) and not any(each > worker and has_tree(each, *item) for each in list_workers())
            for item in self.pins.trees.items()
        )

    def map_preparing_workers(self, peers: Peers) -> Domains:
        """Return the workers that may yet become usable for the job's commands."""
        voters = {} if self.refusal else _map_voters(peers)
        return {each: voters[each] for each in voters if not (self.is_usable(each, ()) or self.is_unable(each, ()))}

    def record_answer(self, site: Site, answer: FromWorkerTrees | ToolVersions) -> None:
        self.has_news |= not isinstance(answer, TreeProgress)
        match answer:
            case TreeProgress():
                self._progress.record_progress(site.worker, answer)
            case Trees():
                self._election.record_reports(site.worker, answer.reports)
            case TreeListing():
                self._election.record_listing(site.worker, answer)
            case HeldTrees():
                self.holders.record_holdings(site.worker, answer)
            case ToolVersions():
                self._awaited_workers.discard(site.worker)
                self.pins.record_versions(site, answer.versions)

    def forget_worker(self, worker: str) -> None:
        self._election.forget_worker(worker)
        self.holders.forget_worker(worker)
        self._progress.forget_worker(worker)
        self._awaited_workers.discard(worker)
        self.has_news = True

    # Exchanges

    def record_pins(self, request: PinTools, pins: Pins) -> None:
        if request is self._request:
            self._request, self.has_news = None, self.has_news or bool(request.trees)
            self.pins.add_pins(pins.trees, pins.files)
            if pins.earlier or any(self.pins.trees.get(name) != pin for name, pin in request.trees.items()):
                self._unproposed = {}  # Overlapping trees share their donors with those that have won.
            if pins.earlier:
                self._election.restart(pins.earlier)

    def exchange_messages(
        self,
        get_peers: Callable[[], Peers],
        expects_workers: Callable[[], bool],
        get_absent_voters: Callable[[], Domains],
        now: float,
    ) -> PinTools | None:
        """Query the workers, and return a request for the sink."""
        pins, is_due = self.pins, now >= self._next_query_at
        has_news = self.has_news or len(pins.disputes) > self._dispute_count
        if not (self.refusal or self._unproposed) and (is_due or has_news) and now >= self._next_exchange_at:
            peers = get_peers()
            mounts_s = len(self._task_mounts) * (1 + len(peers) / 10) * MIN_INTERVAL_PER_MOUNT_S
            self.has_news, self._next_exchange_at = False, now + len(peers) * MIN_INTERVAL_PER_WORKER_S + mounts_s
            self._next_query_at = now + QUERY_INTERVAL_S if is_due else self._next_query_at
            self.holders.send_requests(pins.trees, peers, is_due)
            self._query_files(peers, is_due)
            if self._request is None and (names := [name for name in self.list_names() if name not in pins.trees]):
                domains, self._absent_voters = _map_voters(peers), get_absent_voters()
                trees = self._election.choose_pins(
                    names, pins.trees, domains, expects_workers(), now, self._absent_voters
                )
                self._unproposed = dict(trees or {})
                if not trees:
                    self._election.request_reports(names, domains, is_due and trees is not None)
        if self._request is None and ((proposals := pins.take_proposals()) or self._unproposed):
            names = list(islice(self._unproposed, MAX_PROPOSED_TREE_COUNT))
            trees = {name: self._unproposed.pop(name) for name in names}
            self._request = PinTools(self.job, trees, proposals, bool(self._election.earlier_pins))
            return self._request
        return None

    def _query_files(self, peers: Peers, asks_again: bool) -> None:
        pins, self._dispute_count = self.pins, len(self.pins.disputes)
        if asks_again:
            self._asked_files = {}
        for worker in peers.keys() - self._awaited_workers if pins.disputes or pins.differing_files else ():
            files = {*pins.disputes, *pins.differing_files.get(worker, {}).values()}
            if files - self._asked_files.get(worker, set()):
                self._asked_files[worker] = files
                self._awaited_workers.add(worker)
                self._repeat_counts[worker] = repeat_count = self._repeat_counts.get(worker, -1) + 1
                self._outbox.queue_message(worker, GetToolVersions(self.job.key, sorted(files), repeat_count))

    # Descriptions

    def find_refusal(self, task_mounts: Collection[str], peers: Peers) -> str:
        """Return why a command with task_mounts cannot run on any worker, if no wait can change that."""
        names = [name for name in self.list_names(task_mounts) if name not in self.pins.trees]
        refusals = (self._election.find_refusal(name, _map_voters(peers)) for name in names)
        return self.refusal or next(filter(None, refusals), "")

    def describe_obstacles(self, task_mounts: Collection[str] | None, peers: Peers) -> Iterator[str]:
        """Say why workers cannot run a command with task_mounts, or else some command."""
        names = self.list_names(task_mounts)
        yield from self._progress.describe_progress(names, lambda worker, name: not self.is_usable(worker, [name]))
        for name in names:
            if pin := self.pins.trees.get(name):
                yield from self.holders.describe_errors(name, pin, peers)
            elif peers and not self.refusal:
                yield from self._election.describe_wait(name, {**self._absent_voters, **_map_voters(peers)})
        yield from self.pins.describe_differing_files(names)
        yield from map(self.pins.describe_dispute, self.pins.disputes if task_mounts is None else ())


class ToolRegistry:
    def __init__(self, outbox: WorkerOutbox) -> None:
        self.jobs: dict[int | None, JobTools] = {}  # By key. Only those with commands in this scheduler's partitions.
        self.past_choices = Choices(MAX_CHOICE_COUNT)
        self._outbox = outbox
        self._removed_version = 0

    @property
    def version(self) -> int:
        """Grows whenever a job, or a result of its is_usable, may have changed."""
        return self._removed_version + sum([each.version + 1 for each in self.jobs.values()])

    def classify_mounts(self) -> dict[int, MountClasses]:
        """Return the classes by job key."""
        return {tools.job.key: classes for tools in self.jobs.values() if (classes := tools.classify_mounts())}

    def track_partition(self, assignment: Assignment, checks: ToolChecks) -> None:
        job = assignment.job
        if job.key not in self.jobs or self.jobs[job.key].job.run != job.run:
            self.forget_job(job.key)
            self.jobs[job.key] = JobTools(job, checks, self._outbox, self.past_choices)
        tools = self.jobs[job.key]
        tools.add_task_mounts(checks.settings.task_mounts)
        if checks.needs_system:
            tools.require_system()
        tools.has_news |= assignment.trees.keys() != tools.pins.trees.keys()
        tools.pins.add_pins(assignment.trees, {})
        checks.attach_pins(tools.pins)

    def forget_job(self, job_key: int) -> None:
        if tools := self.jobs.pop(job_key, None):
            self._removed_version += tools.version + 2

    def forget_worker(self, worker: str, job_key: int | None = None) -> None:
        """Have worker asked again, for that job or for all."""
        for tools in filter(None, self.jobs.values() if job_key is None else [self.jobs.get(job_key)]):
            tools.forget_worker(worker)

    def record_pins(self, request: PinTools, pins: Pins) -> None:
        if tools := self.jobs.get(request.job.key):
            tools.record_pins(request, pins)

    def record_answer(self, site: Site, answer: FromWorkerTrees | ToolVersions) -> None:
        jobs = self.jobs.values() if isinstance(answer, TreeListing | TreeProgress) else [self.jobs.get(answer.job_key)]
        for tools in filter(None, jobs):
            tools.record_answer(site, answer)


def _map_voters(peers: Peers) -> Domains:
    return {worker: peer.domain for worker, peer in peers.items() if not peer.is_draining}
