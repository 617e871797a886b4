"""The ToolTable of each job of one scheduler, and their exchanges with the workers and the sink."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from math import inf

from forerun.messages.worker import GetToolVersions, ToolVersions
from forerun.partition.failures.retries import Site
from forerun.partition.tools.table import ToolTable
from forerun.placement.outbox import WorkerOutbox
from forerun.sink.protocol import PinTools
from forerun.sink.records import Assignment, JobRecord

QUERY_INTERVAL_S = 2.0  # For the tools in which a worker differs, and for those of open ballots.
COUNT_INTERVAL_S = 0.1  # Between the counts of votes while answers are outstanding.


@dataclass
class _JobTools:
    job: JobRecord
    table: ToolTable
    request: PinTools | None = None  # In flight.
    awaited_workers: set[str] = field(default_factory=set)
    repeat_counts: dict[str, int] = field(default_factory=dict)  # By worker: the queries in a row that asked again.
    queried_tool_count: int = 0
    has_news: bool = True  # Workers or answers have arrived since the last exchange.
    counted_at: float = -inf
    next_query_at: float = -inf


class ToolRegistry:
    def __init__(self, outbox: WorkerOutbox) -> None:
        self._outbox = outbox
        self._jobs: dict[int, _JobTools] = {}
        self._removed_version = 0

    @property
    def version(self) -> int:
        """Grows whenever a result of is_usable may have changed."""
        return self._removed_version + sum([each.table.eligibility_version + 1 for each in self._jobs.values()])

    def get_table(self, job_key: int | None) -> ToolTable | None:
        return self._jobs[job_key].table if job_key in self._jobs else None

    def is_usable(self, worker: str, job_key: int | None, requirements: tuple[str, ...]) -> bool:
        table = self.get_table(job_key)
        return table is None or not (requirements or table.settings.mounts) or table.is_usable(worker, requirements)

    def track_job(self, assignment: Assignment, new_table: ToolTable) -> ToolTable:
        """Return the table of the job's current run, which is new_table if it has none yet."""
        job = assignment.job
        if job.key not in self._jobs or self._jobs[job.key].job.run != job.run:
            self.forget_job(job.key)
            self._jobs[job.key] = _JobTools(job, new_table)
        self._jobs[job.key].table.add_pins(assignment.mount_fingerprints)
        return self._jobs[job.key].table

    def forget_job(self, job_key: int) -> None:
        if entry := self._jobs.pop(job_key, None):
            self._removed_version += entry.table.eligibility_version + 2

    def forget_worker(self, worker: str, job_keys: Iterable[int] | None = None) -> None:
        """Have worker asked again, for those jobs or for all."""
        for entry in filter(None, map(self._jobs.get, self._jobs if job_keys is None else job_keys)):
            entry.table.forget_worker(worker)
            entry.awaited_workers.discard(worker)
            entry.has_news = True

    def record_versions(self, site: Site, answer: ToolVersions) -> None:
        if entry := self._jobs.get(answer.job_key):
            entry.table.record_versions(site.worker, site.domain, answer.versions)
            entry.awaited_workers.discard(site.worker)
            entry.has_news = True

    def record_pins(self, request: PinTools, pins: dict[str, bytes]) -> None:
        if (entry := self._jobs.get(request.job.key)) and entry.request is request:
            entry.request, entry.has_news = None, entry.has_news or entry.table.has_ballots
            entry.table.add_pins(pins)

    def exchange_messages(
        self, map_domains: Callable[[], Mapping[str, str]], can_fit: Callable[[int, str, int, int], bool], now: float
    ) -> Iterator[PinTools]:
        """Query workers, and yield the requests for the sink. map_domains returns those of the responsive workers."""
        for entry in self._jobs.values():
            table, is_due = entry.table, now >= entry.next_query_at
            has_news = entry.has_news and (not entry.awaited_workers or now >= entry.counted_at + COUNT_INTERVAL_S)
            if table.queried_tools and (is_due or has_news or len(table.queried_tools) > entry.queried_tool_count):
                self._query_workers(entry, domains := map_domains(), is_due and entry.queried_tool_count > 0)
                if entry.request is None:
                    table.count_votes(domains, partial(can_fit, entry.job.key), now)
                entry.queried_tool_count, entry.has_news, entry.counted_at = len(table.queried_tools), False, now
                entry.next_query_at = now + QUERY_INTERVAL_S if is_due else entry.next_query_at
            if entry.request is None and (proposals := table.take_proposals()):
                entry.request = PinTools(entry.job, proposals)
                yield entry.request

    def _query_workers(self, entry: _JobTools, workers: Iterable[str], asks_again: bool) -> None:
        table = entry.table
        open_tools, joint_tools = table.list_open_tools(), table.list_joint_tools()
        open_tools += [*table.list_nested_mounts(open_tools), *table.list_inner_paths(open_tools)]
        for name in workers:
            if name in entry.awaited_workers:
                continue
            worker, repeat_count = table.workers.get(name), 0
            tools = sorted(table.queried_tools.keys() - (worker.versions if worker else ()))
            if worker and asks_again:
                repeat_count = entry.repeat_counts.pop(name, 0)
                if doubted_tools := [*worker.differing_tools.values(), *open_tools]:
                    repeat_count = entry.repeat_counts[name] = repeat_count + 1
                    tools = sorted({*tools, *doubted_tools})
            if not joint_tools.issubset(worker.joint_tools if worker else ()):
                tools = sorted(joint_tools.union(tools))
            if tools:
                tools += table.nesting.list_alias_tools(tools)
                entry.awaited_workers.add(name)
                self._outbox.queue_message(name, GetToolVersions(entry.job.key, tools, repeat_count))
