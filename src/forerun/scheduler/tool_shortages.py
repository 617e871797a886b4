"""Fails the commands whose trees are refused, or which fewer than two failure domains can provide."""

from collections.abc import Iterable
from functools import cache
from itertools import chain, groupby, islice
from operator import attrgetter

from forerun.costs.waiting import compute_max_wait_s
from forerun.messages.worker import AUDIT, PRIMARY, RECOMPUTE, PartitionKey
from forerun.partition.introspection import estimate_verified_work_s, get_return_deadline
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.placement.dispatcher import MAX_UNFIT_COUNT
from forerun.placement.registry import Size
from forerun.placement.tables import PlacementTables
from forerun.placement.tools import JobTools, Peers
from forerun.text import MAX_NAME_COUNT

MIN_REDO_S = 30.0  # Even a job without results takes an operator this long to resume.

# By a class of tasks without enough workers, or by a disputed large file. The class has its tasks' own mounts,
# because those that are merged in a size class may have been lost at different times.
_StartTimes = dict[Size | str, float]

_get_mounts = attrgetter("requirements.mounts")


class ToolShortages:
    def __init__(self, tables: PlacementTables) -> None:
        self._tables = tables
        self._start_times: dict[PartitionKey, _StartTimes] = {}

    def check_partitions(self, reactors: Iterable[PartitionReactor], now: float) -> None:
        jobs = self._tables.registry.tools.jobs
        peers = self._tables.registry.map_command_workers() if jobs else {}
        for tools in jobs.values():
            tools.update_refused_mounts(peers)
        self._tables.selector.refresh_pools()
        self._start_times = {
            reactor.key: self._check_partition(reactor, jobs[reactor.key.job_key], peers, now)
            for reactor in reactors
            if reactor.tools.has_commands
        }

    def _check_partition(self, reactor: PartitionReactor, tools: JobTools, peers: Peers, now: float) -> _StartTimes:
        """Return when each of the partition's shortages began."""
        earlier, waiting = self._start_times.get(reactor.key, {}), self._tables.executions.waiting
        keys = [key for key in waiting.list_keys() if key.partition_key == reactor.key]
        start_times, own_sizes = _StartTimes(), dict[Size, set[Size]]({key.size: set() for key in keys})
        for each in earlier:
            if isinstance(each, Size):
                size = each._replace(mounts=waiting.merge_mounts(reactor.key.job_key, each.mounts))
                own_sizes.setdefault(size, set()).add(each)
        has_waited = cache(lambda start_time: self._has_waited(reactor, now - start_time))
        for size in sorted(own_sizes):
            is_refused, domain_count, expired_mounts = bool(tools.find_refusal(size.mounts, peers)), 0, set()
            if not is_refused and (domain_count := self._count_domains(reactor.key, tools, size, peers)) < 2:
                queued = chain.from_iterable(waiting.get_subqueue(key) for key in keys if key.size == size)
                for each in own_sizes[size] | {size._replace(mounts=each) for each in set(map(_get_mounts, queued))}:
                    start_times[each] = earlier.get(each, now)
                    if has_waited(start_times[each]):
                        expired_mounts.add(each.mounts)
            if not (is_refused or expired_mounts):
                continue
            # The absent holders of an output may also be the only workers that have the trees to recompute it.
            expects_holders = not is_refused and now < get_return_deadline(reactor) + MIN_REDO_S
            attempts: list[Attempt] = []
            for key in keys:
                is_deferred = (key.role > AUDIT and domain_count) or (key.role == RECOMPUTE and expects_holders)
                if key.size == size and not is_deferred:
                    attempts += [each for each in waiting.get_subqueue(key) if each.awaits_result(key.role)]
            for key in waiting.count_ready(reactor):
                if key.size == size:
                    attempts += (launched := reactor.launch_attempts(MAX_UNFIT_COUNT, now, key))
                    if not is_refused:
                        unexpired = [each for each in launched if _get_mounts(each) not in expired_mounts]
                        waiting.add_executions(unexpired, PRIMARY, "")
            attempts = [each for each in attempts if is_refused or _get_mounts(each) in expired_mounts]
            _fail_for_trees(reactor, attempts, tools, peers)
        for file in tools.pins.disputes:
            if len({each.domain for each in peers.values()}) < 2 or not tools.pins.is_deadlocked(file, peers):
                continue
            start_times[file] = earlier.get(file, now)
            if self._has_waited(reactor, now - start_times[file]):
                attempts = [attempt for attempt, files in reactor.tools.held_attempts.items() if file in files]
                _fail_attempts(reactor, attempts, tools.pins.describe_dispute(file))
        return start_times

    def _count_domains(self, key: PartitionKey, tools: JobTools, size: Size, peers: Peers) -> int:
        """Count those that may have the trees, up to 2. A task that lacks large enough workers waits instead."""
        if len(self._tables.selector.get_pools(key, size)[-1].domain_slots) > 1:
            return 2
        workers = self._tables.registry.workers
        fitting = [each for each, peer in peers.items() if not peer.is_draining and workers[each].size.can_fit(size)]
        if len({peers[each].domain for each in fitting}) < 2:
            return 2
        able = {each for each in peers if not tools.is_unable(each, size.mounts)}
        if any(not tools.is_usable(each, size.mounts) for each in able):
            return 2  # It is still hashing or building, and may then supply the others.
        return min(len({peers[each].domain for each in able.intersection(fitting)}), 2)

    def _has_waited(self, reactor: PartitionReactor, elapsed_s: float) -> bool:
        """To give up a version is to redo the verified results, if they are to come from one version."""
        if elapsed_s < MIN_REDO_S:
            return False
        work_s = estimate_verified_work_s(reactor) * reactor.claim.job.partition_count
        return elapsed_s >= compute_max_wait_s(work_s, MIN_REDO_S, self._tables.loads.count_idle_slots())


def _fail_for_trees(reactor: PartitionReactor, attempts: list[Attempt], tools: JobTools, peers: Peers) -> None:
    """The tasks of one size class may have different mounts, and each error names the task's own."""
    for mounts, run in groupby(attempts, _get_mounts):
        if not (message := tools.find_refusal(mounts, peers)):
            details = "\n".join(islice(tools.describe_obstacles(mounts, peers), MAX_NAME_COUNT))
            message = f"Fewer than two failure domains have the job's version of its tools.\n{details}"
        _fail_attempts(reactor, list(run), message)


def _fail_attempts(reactor: PartitionReactor, attempts: list[Attempt], message: str) -> None:
    for attempt in attempts:
        if attempt.phase != CLOSED:
            reactor.failures.fail_attempt(attempt, message)
