"""One scheduler's copy of a job's table of pins, and the versions that the workers have.

The sink owns the table, and the first proposal for a tool wins. A *ballot* decides what this scheduler proposes for
tools that are used together: the combination that most failure domains have, if two do.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from math import inf
from operator import itemgetter
from typing import NamedTuple

from forerun.job.format.paths import normalize_mount
from forerun.job.format.spec import JobSettings
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.partition.tools.nesting import MountNesting
from forerun.text import join_names
from forerun.tools.installation import decode_page, is_installed, name_page
from forerun.tools.names import (
    ABSENT,
    HOST_KINDS,
    INSTALLATION,
    describe_tool,
    get_requirement,
    is_generated,
    is_mount,
    name_pin,
)

AGREEMENT_DELAY_S = 2.0  # How long two agreeing domains wait for the other workers, which may outnumber them.
MAX_PIN_REQUEST_BYTES = 256 << 10
_ENTRY_OVERHEAD_BYTES = 8
_REMEDY = "Restore it, or run `forerun retry --accept-changed-mounts`."

SizePredicate = Callable[[str, int, int], bool]  # Whether a worker is large enough for a task's cpus and memory_mb.


@dataclass
class WorkerTools:
    """What one worker has reported last, in an answer or with an execution."""

    name: str
    domain: str
    versions: dict[str, bytes] = field(default_factory=dict)
    differing_tools: dict[str, str] = field(default_factory=dict)  # By get_requirement.
    joint_tools: set[str] = field(default_factory=set)  # Those of versions that it had together with INSTALLATION.
    is_failing: bool = False  # Its last execution in the job ended in an error.

    def has_answered(self, tools: Iterable[str], joint_tools: Iterable[str]) -> bool:
        return all(tool in self.versions for tool in tools) and self.joint_tools.issuperset(joint_tools)


@dataclass
class _Ballot:
    present_tools: Collection[str]  # A worker that lacks one of these has no vote.
    sizes: dict[int, int] = field(default_factory=dict)  # By cpus: the largest memory_mb of a task with these tools.
    agreed_at: float = inf
    is_deadlocked: bool = False  # Every worker has answered, and no two domains agree.


class _Rank(NamedTuple):
    """Neither an empty mount point, nor a version of too small workers, nor a broken one wins by its numbers."""

    has_content: bool = False
    auditable_size_count: int = 0  # The task sizes that fit its workers in two domains.
    runnable_size_count: int = 0  # Those that fit any.
    working_domain_count: int = 0
    domain_count: int = 0


class ToolTable:
    """The job's partitions on this scheduler share it. placement/tools.py sends its queries and proposals."""

    def __init__(self, settings: JobSettings) -> None:
        self.settings = settings
        self.pins: dict[str, bytes] = {}  # Those that this scheduler has needed.
        self.mount_pins: dict[str, bytes] = {}  # A part of pins. It is replaced, never changed.
        self.workers: dict[str, WorkerTools] = {}
        self.queried_tools: dict[str, None] = {}  # Every worker is asked for its version of these.
        self.disputed_tools: set[str] = set()  # The keys of all differing_tools.
        self.pin_version = self.eligibility_version = 0  # They grow when pins, or results of is_usable, change.
        self.nesting = MountNesting(settings.task_mounts)
        self._ballots: dict[tuple[str, ...], _Ballot] = {}
        self._proposals: list[dict[str, bytes | None]] = []
        self._proposed_worker_pins: dict[str, str] = {}  # The worker of each.
        self._source_tools: set[str] = set()  # The host's other tools in the executions that used generated ones.
        self._page_count = 0  # See tools/installation.py.
        self._paged_tools: list[str] = []  # Those of the first _page_count pages.
        for mounts in (settings.mounts, *([path] for path in sorted(settings.task_mounts, key=normalize_mount))):
            self.open_ballot(mounts, mounts)

    # Pins

    def add_pins(self, pins: Mapping[str, bytes]) -> None:
        if new_tools := [tool for tool in pins if tool not in self.pins]:
            self.pins.update(pins)
            self.pin_version += 1
            if mounts := {tool: pins[tool] for tool in new_tools if is_mount(tool)}:
                self.mount_pins = self.mount_pins | mounts
                self.eligibility_version += 1
            self._read_pages()
            if any(tool in self.queried_tools or tool == INSTALLATION for tool in new_tools):
                self._ballots = {tools: each for tools, each in self._ballots.items() if self.list_unpinned(tools)}
                self._compare_workers(self.workers.values())
            else:
                names = dict.fromkeys(filter(None, map(self._proposed_worker_pins.get, new_tools)))
                self._compare_workers(filter(None, map(self.workers.get, names)))

    def _read_pages(self) -> None:
        while INSTALLATION not in self.pins and (page := self.pins.get(name_page(self._page_count))):
            self._page_count += 1
            self._paged_tools += (tools := decode_page(page))
            self.queried_tools.update(dict.fromkeys(tools))
            self.propose_pins(dict.fromkeys([*self.list_unpinned(tools), name_page(self._page_count)]))

    def list_unpinned(self, tools: Iterable[str]) -> list[str]:
        return [tool for tool in tools if tool not in self.pins]

    def find_conflicts(self, worker: str, versions: Mapping[str, bytes]) -> dict[str, bytes]:
        pins = self.pins
        unmatched = {tool: version for tool, version in versions.items() if pins.get(tool) != version}
        return {tool: each for tool, each in unmatched.items() if pins.get(name_pin(tool, worker), each) != each}

    def pin_generated_tools(self, worker: str, versions: Mapping[str, bytes]) -> list[str]:
        """Propose worker's own pins among an execution's versions, and have the others asked. Return awaited pins."""
        if tools := list(filter(is_generated, self.list_unpinned(versions))):
            self.queried_tools.update(dict.fromkeys(tools))
            self._source_tools.update(
                tool for tool in versions.keys() - tools if tool.startswith((*HOST_KINDS, INSTALLATION))
            )
        return self._propose_worker_pins(worker, tools, versions)

    def _propose_worker_pins(self, worker: str, tools: Iterable[str], versions: Mapping[str, bytes]) -> list[str]:
        pins = {name_pin(tool, worker): versions[tool] for tool in tools}
        for pin in (unpinned := self.list_unpinned(pins)):
            if pin not in self._proposed_worker_pins:
                self._proposed_worker_pins[pin] = worker
                self.propose_pins({pin: pins[pin]})
        return unpinned

    def open_ballot(self, tools: Iterable[str], present_tools: Collection[str]) -> None:
        """Have tools pinned, unless they are already, perhaps by another scheduler."""
        if (key := tuple(sorted(tools))) not in self._ballots and (unpinned := self.list_unpinned(key)):
            self._ballots[key] = _Ballot(present_tools)
            self.queried_tools.update(dict.fromkeys(key))
            self.propose_pins(dict.fromkeys(unpinned))
            if INSTALLATION in unpinned:
                self.propose_pins(dict.fromkeys([INSTALLATION, name_page(self._page_count)]))

    def add_task_size(self, tools: Iterable[str], cpus: int, memory_mb: int) -> None:
        """Have an open ballot on tools prefer the versions with which a task of that size can run."""
        if ballot := self._ballots.get(tuple(sorted(tools))):
            ballot.sizes[cpus] = max(memory_mb, ballot.sizes.get(cpus, 0))

    def propose_pins(self, versions: Mapping[str, bytes | None]) -> None:
        """Queue a proposal for protocol.PinTools, in parts if it exceeds one request. Each repeats INSTALLATION."""
        byte_count: float = inf
        for tool, version in versions.items():
            if byte_count > MAX_PIN_REQUEST_BYTES:
                self._proposals.append({INSTALLATION: versions[INSTALLATION]} if INSTALLATION in versions else {})
                byte_count = 0
            self._proposals[-1][tool] = version
            byte_count += _count_bytes({tool: version})

    def take_proposals(self) -> list[dict[str, bytes | None]]:
        count = byte_count = 0
        while count < len(self._proposals) and byte_count < MAX_PIN_REQUEST_BYTES:
            byte_count += _count_bytes(self._proposals[count])
            count += 1
        proposals, self._proposals = self._proposals[:count], self._proposals[count:]
        return proposals

    @property
    def has_ballots(self) -> bool:
        return bool(self._ballots)

    def list_open_tools(self) -> list[str]:
        return self.list_unpinned(dict.fromkeys(tool for tools in self._ballots for tool in tools))

    def list_nested_mounts(self, tools: Iterable[str]) -> list[str]:
        """Return the tasks' mounts that contain one of tools or lie in one. The outermost is pinned first."""
        return [other for tool in tools for other in self.nesting.nested_mounts.get(tool, ())]

    def list_inner_paths(self, tools: Iterable[str]) -> list[str]:
        """Return the paths at which one of tools lies in another mount, or another in it."""
        return [path for tool in tools for path in self.nesting.inner_paths.get(tool, ())]

    def list_joint_tools(self) -> set[str]:
        """Return the tools that a worker must report in one answer in order to vote."""
        return {tool for tools in self._ballots for tool in self._list_joint_tools(tools)}

    def _list_joint_tools(self, tools: Collection[str]) -> list[str]:
        """Return INSTALLATION and the tools that a ballot on tools must compare with it, if there are any."""
        if INSTALLATION in self.pins:
            compared_tools = self.list_unpinned(filter(is_installed, tools))
        else:
            compared_tools = self._paged_tools if INSTALLATION in tools else []
        return [INSTALLATION, *compared_tools] if compared_tools else []

    def _propose_winner(self, versions: dict[str, bytes]) -> None:
        if INSTALLATION in self.pins:
            self.propose_pins(versions | {INSTALLATION: self.pins[INSTALLATION]})
        elif INSTALLATION not in versions:
            self.propose_pins(versions)
        elif not self.list_unpinned(self._paged_tools):  # The next count proposes the other tools.
            self.propose_pins({INSTALLATION: versions[INSTALLATION], name_page(self._page_count): ABSENT})

    def list_deadlocked_tools(self) -> set[str]:
        """Return the unpinned tools that wait for neither a worker's answer nor the sink's."""
        pending_tools = {tool for tools, ballot in self._ballots.items() if not ballot.is_deadlocked for tool in tools}
        return set(self.list_open_tools()) - pending_tools

    def count_votes(self, domains: Mapping[str, str], can_fit: SizePredicate, now: float) -> None:
        """Propose the winner of each ballot that is decided. domains has the responsive workers."""
        undecided_tools = set[str]()
        for tools, ballot in self._ballots.items():
            votes: defaultdict[tuple[bytes, ...], dict[str, WorkerTools]] = defaultdict(dict)
            silent_domains, joint_tools = set(), self._list_joint_tools(tools)
            nested_mounts, asked_tools = self.list_nested_mounts(tools), [*tools, *self.list_inner_paths(tools)]
            requirements = [*self.settings.mounts, *map(get_requirement, tools), *joint_tools]
            if not undecided_tools.isdisjoint(nested_mounts):
                continue
            excluded_workers = set(self._list_nested_conflicts(tools, domains))
            for name, domain in domains.items():
                if name in excluded_workers:
                    continue
                if (worker := self.workers.get(name)) is None or not worker.has_answered(asked_tools, joint_tools):
                    silent_domains.add(domain)
                elif all(map(worker.versions.get, ballot.present_tools)) and self._matches_pins(name, requirements):
                    votes[tuple(worker.versions[tool] for tool in tools)][name] = worker
            ranks = {key: _rank_votes(key, voters, ballot.sizes, can_fit) for key, voters in votes.items()}
            winner, rank = max(ranks.items(), key=itemgetter(1), default=((), _Rank()))
            ballot.is_deadlocked = rank.domain_count < 2 and not silent_domains
            undecided_tools.update(() if ballot.is_deadlocked else tools)
            if rank.domain_count > 1:
                ballot.agreed_at = min(ballot.agreed_at, now)
                has_majority = 2 * rank.domain_count > len(set(domains.values()))
                is_decided = has_majority and rank.auditable_size_count == len(ballot.sizes)
                is_decided |= now >= ballot.agreed_at + AGREEMENT_DELAY_S
                if not silent_domains or (is_decided and rank.has_content):
                    self._propose_winner(dict(zip(tools, winner, strict=True)))
            if self.list_unpinned(
                self.settings.mounts
            ):  # Their ballot is the first, and decides who votes in the rest.
                return

    def _list_nested_conflicts(self, tools: Iterable[str], names: Collection[str]) -> Iterator[str]:
        """Yield those of the workers in names whose vote on tools could pin a second version of an inner mount."""
        for tool in tools:
            for mount in filter(self.pins.get, self.nesting.nested_mounts.get(tool, ())):
                if mount in self.nesting.outer_mounts.get(tool, ()):
                    yield from self._list_conflicts_with_outer_pin(tool, mount, names)
                if tool in self.nesting.outer_mounts.get(mount, ()):
                    yield from self._list_conflicts_with_inner_pin(mount, tool, names)

    def _list_conflicts_with_outer_pin(self, inner: str, outer: str, names: Collection[str]) -> Iterator[str]:
        """A missing or empty directory is no version. So the pin binds only if a worker with it has an inner path."""
        matching_workers = {name for name in names if self._matches_pins(name, [outer])}
        pinned_versions = set[bytes | None]()
        for group in self.nesting.group_workers(outer, names):
            paths = self.nesting.list_inner_paths(inner, outer, group)
            pinned_versions |= self._list_contents(group & matching_workers, paths)
        for name in set(names) - matching_workers if pinned_versions else ():
            is_nested = self.nesting.list_inner_paths(inner, outer, [name])
            if is_nested and self._list_contents([name], [inner]) - pinned_versions:
                yield name

    def _list_conflicts_with_inner_pin(self, inner: str, outer: str, names: Collection[str]) -> Iterator[str]:
        for group in self.nesting.group_workers(outer, names):
            matching_workers = (name for name in group if self._matches_pins(name, [inner]))
            paths = self.nesting.list_inner_paths(inner, outer, matching_workers)
            for name in group:
                if (versions := self._list_contents([name], paths)) and versions.isdisjoint([None, self.pins[inner]]):
                    yield name

    def _list_contents(self, names: Iterable[str], paths: Collection[str]) -> set[bytes | None]:
        """Return those workers' versions of paths, unless missing or empty. None stands for an outstanding answer."""
        answers = (self.workers[name].versions if name in self.workers else {} for name in names)
        return {each.get(path) for each in answers for path in paths} - {ABSENT, EMPTY_FINGERPRINT}

    # Workers

    def is_usable(self, worker: str, requirements: Iterable[str]) -> bool:
        """Return whether worker may run a task with requirements besides the job's mounts.

        It must be known to have each mount, but a program only must not be known to differ.
        """
        versions = self.workers[worker].versions if worker in self.workers else {}
        requirements = [*self.settings.mounts, *requirements]
        has_mounts = all(tool in self.pins and tool in versions for tool in requirements if is_mount(tool))
        return has_mounts and self._matches_pins(worker, requirements)

    def may_be_usable(self, worker: str, requirements: Collection[str]) -> bool:
        """Like is_usable, but also true while the worker is still reading one of the mounts."""
        mounts = set(filter(is_mount, [*self.settings.mounts, *requirements]))
        has_answered = worker in self.workers and mounts <= self.workers[worker].versions.keys()
        return not has_answered or self.is_usable(worker, requirements)

    def has_differences(self, worker: str) -> bool:
        return worker in self.workers and bool(self.workers[worker].differing_tools)

    def find_unseen_conflicts(self, name: str, versions: Mapping[str, bytes]) -> dict[str, bytes]:
        """Return the installed tools in which the INSTALLATION of versions is known to differ from the pins."""
        worker = self.workers.get(name)
        if INSTALLATION not in versions or not worker or worker.versions.get(INSTALLATION) != versions[INSTALLATION]:
            return {}
        tools = worker.joint_tools.intersection(worker.differing_tools)
        return {tool: worker.versions[tool] for tool in tools if is_installed(tool)}

    def record_versions(self, name: str, domain: str, versions: Mapping[str, bytes]) -> None:
        worker = self.workers.setdefault(name, WorkerTools(name, domain))
        self.eligibility_version += any(is_mount(tool) and tool not in worker.versions for tool in versions)
        changed_tools = {tool for tool, version in versions.items() if worker.versions.get(tool) != version}
        worker.joint_tools -= worker.joint_tools if INSTALLATION in changed_tools else changed_tools
        worker.joint_tools.update(versions if INSTALLATION in versions else ())
        worker.versions.update(versions)
        if self.nesting.record_aliases(name, versions):
            self.queried_tools.update(dict.fromkeys(self.list_inner_paths(self.list_open_tools())))
            self._ballots = dict(sorted(self._ballots.items(), key=lambda item: self._count_outer_mounts(item[0])))
        had_source_tools = self._matches_pins(name, self._source_tools)
        self._compare_workers([worker])
        if self._matches_pins(name, self._source_tools):  # Otherwise their installation or repair may generate files.
            self._propose_worker_pins(name, filter(is_generated, self.list_unpinned(versions)), versions)
            for tool in () if had_source_tools else filter(is_generated, worker.versions.keys() - versions.keys()):
                if name_pin(tool, name) not in self._proposed_worker_pins:
                    del worker.versions[tool]  # It predates the repair, so the worker is asked again.

    def set_outcome(self, name: str, domain: str, is_error: bool) -> None:
        if is_error or name in self.workers:
            worker = self.workers.get(name) or self.workers.setdefault(name, WorkerTools(name, domain))
            worker.is_failing = is_error

    def forget_worker(self, name: str) -> None:
        if worker := self.workers.pop(name, None):
            worker.versions.clear()
            self._compare_workers([worker])
            self.eligibility_version += 1

    def _count_outer_mounts(self, tools: tuple[str, ...]) -> int:
        """The ballot on the job's mounts has none, so that it stays the first."""
        return sum(len(self.nesting.outer_mounts.get(tool, ())) for tool in tools if tool not in self.settings.mounts)

    def _matches_pins(self, worker: str, requirements: Iterable[str]) -> bool:
        return worker not in self.workers or self.workers[worker].differing_tools.keys().isdisjoint(requirements)

    def _compare_workers(self, workers: Iterable[WorkerTools]) -> None:
        has_changed = False
        for worker in workers:
            conflicts = self.find_conflicts(worker.name, worker.versions)
            differing_tools = {get_requirement(tool): tool for tool in conflicts}
            has_changed |= differing_tools != worker.differing_tools
            worker.differing_tools = differing_tools
        if has_changed:
            self.disputed_tools = {tool for each in self.workers.values() for tool in each.differing_tools}
            self.eligibility_version += 1

    # Descriptions

    def describe_differences(self, requirements: Collection[str] | None = None) -> Iterator[str]:
        """Name the workers that differ in those tools from the pins, or from each other. None stands for all tools."""
        names: defaultdict[tuple[str, bool], list[str]] = defaultdict(list)
        requirements = requirements and {*requirements, *self._list_joint_tools(requirements)}
        for name, worker in self.workers.items():
            if requirements is None or not self._matches_pins(name, requirements):
                for tool in worker.differing_tools.values():
                    names[tool, worker.versions[tool] == ABSENT].append(name)
        described_workers = set[tuple[str, ...]]()  # One upgrade changes many files. The first stands for the others.
        for (tool, is_absent), workers in sorted(names.items(), key=lambda item: _rank_tool(item[0][0], requirements)):
            if tool.startswith(HOST_KINDS) and tuple(workers) in described_workers:
                continue
            described_workers.update([tuple(workers)] if tool.startswith(HOST_KINDS) else [])
            if is_absent:
                yield f"The {describe_tool(tool)} is missing on {join_names(workers)}; its tasks run elsewhere."
            elif self.pins.get(tool) == ABSENT:
                yield (
                    f"The {describe_tool(tool)} is on {join_names(workers)}, but the job has pinned its absence, so "
                    "its tasks do not run there. Install it on every worker, and run "
                    "`forerun retry --accept-changed-mounts`."
                )
            else:
                yield (
                    f"The {describe_tool(tool)} differs from the job's pinned version on {join_names(workers)}, so "
                    f"its tasks do not run there. {_REMEDY}"
                )
        for tool in sorted(self.list_deadlocked_tools()):
            versions = {name: each.versions[tool] for name, each in self.workers.items() if tool in each.versions}
            distinct_versions = set(versions.values()) - ({ABSENT} if is_mount(tool) or requirements is None else set())
            if len(distinct_versions) > 1 and (requirements is None or get_requirement(tool) in requirements):
                yield f"The {describe_tool(tool)} differs between {join_names(versions)}; two domains must agree."

    def describe_unpinned_mounts(self) -> Iterator[str]:
        for path in filter(is_mount, self.list_open_tools()):
            yield f"Tasks wait until two failure domains agree on the content of the mount {path}."
            if lacking := [name for name, each in self.workers.items() if each.versions.get(path) == ABSENT]:
                yield f"The mount {path} is missing on {join_names(lacking)}, so its tasks do not run there."


def _rank_votes(
    versions: tuple[bytes, ...], voters: Mapping[str, WorkerTools], sizes: Mapping[int, int], can_fit: SizePredicate
) -> _Rank:
    capable_counts = [
        len({each.domain for name, each in voters.items() if can_fit(name, *size)}) for size in sizes.items()
    ]
    has_content, domain_count = EMPTY_FINGERPRINT not in versions, len({each.domain for each in voters.values()})
    working_domains = {each.domain for each in voters.values() if not each.is_failing}
    return _Rank(
        has_content,
        sum(count > 1 for count in capable_counts),
        sum(count > 0 for count in capable_counts),
        0 if has_content and domain_count < 2 else len(working_domains),
        domain_count,
    )


def _rank_tool(tool: str, requirements: Collection[str] | None) -> tuple[bool, bool, str]:
    """The tools of the task in question come first, and then programs."""
    return get_requirement(tool) not in (requirements or ()), "bin/" not in tool, tool


def _count_bytes(versions: Mapping[str, bytes | None]) -> int:
    return sum(len(tool.encode()) + len(each or b"") + _ENTRY_OVERHEAD_BYTES for tool, each in versions.items())
