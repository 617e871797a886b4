"""Decides when a store's etcd member starts and stops, and whom it replaces. Performs no I/O.

A disk may be old, empty or damaged and the store cannot always tell, so a member never resumes its identity:

    inspecting -> stopped -------- Join --------> joining -> running -> inspecting
                   |   ^                             ^
           Propose v   | Withdraw                    |
                 proposing --- StartGeneration ------+

- If another store has a quorum, the member joins it as a new learner.
- Otherwise every member stops, and one store proposes a generation. Once every store supports that proposal and a
  majority has flushed its promise, the proposer starts the generation from the newest copy, and the others join it.
- A store that does not answer is left out only if the operator has excluded it, or if a majority is current: their
  processes remember what they flushed and promised, so their disks cannot be old.

tests/unit/store/startup_model.py explores these decisions exhaustively.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from itertools import combinations
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from forerun.sink.quorum import compute_majority
from forerun.store.ordering.branches import find_branch, list_tips
from forerun.store.ordering.position import Head, LegacyLog, rank_heads, select_newest_log

QUORUM_STALL_TIMEOUT_S = 15.0
MAJORITY_STALL_TIMEOUT_S = 90.0  # Longer, because the other stores may be joining, one at a time.
_RECOVERY_ADVICE = "restart the stores with the right disks, or see `forerun recover --dry-run`"

MemberPhase = Literal["inspecting", "stopped", "proposing", "joining", "running"]


class MemberReport(Struct, frozen=True):
    """A store's state, as it tells it to the others."""

    phase: MemberPhase
    head: Head | None = None  # Of the copy on disk, while the phase is "stopped" or "proposing".
    is_damaged: bool = False  # The disk holds records after head that cannot be read.
    promised_generation: int = 0  # Flushed, or else the generation of head or of this process's last member.
    proposal_id: int = 0  # Of the proposal that the store makes or supports.
    generation: int = 0  # The one that the store proposes, joins or runs.
    sink_id: int = 0  # Of the generation that the store joins or runs.
    has_quorum: bool = False  # etcd orders this store's commands, and the store applies them.
    failure_count: int = 0  # Starts since the store last served.
    may_bootstrap: bool = False
    etcd_version: int = 0  # The minor version. No store with a lesser one can join a generation that this one starts.
    legacy_log: LegacyLog | None = None  # From which head was read, unless the record file contains that.
    knows_promises: bool = False  # This process has promised or joined a generation, so no disk can hide a later one.
    is_current: bool = False  # This process has caught up with a generation, and the disk holds its last flush.


Reports = Mapping[str, MemberReport | None]  # Every store by name, this one included; None if it did not answer.


class Join(Struct, frozen=True):
    generation: int
    serving_stores: tuple[str, ...]  # They have a quorum in generation.
    sink_id: int


class Propose(Struct, frozen=True):
    generation: int


class Withdraw(Struct, frozen=True):
    """Abandon the proposal that this store makes or supports."""


class Support(Struct, frozen=True):
    """Flush a promise to join no generation before this one."""

    generation: int
    proposal_id: int


class StartGeneration(Struct, frozen=True):
    """Flush the copy of source as the start of generation, and start a new etcd cluster of one."""

    generation: int
    source: str
    head: Head | None  # Of that copy. None creates an empty sink.


class Wait(Struct, frozen=True):
    reason: str


StartDecision = Join | Propose | Withdraw | Support | StartGeneration | Wait


def decide_start(
    name: str, reports: Reports, excluded: Collection[str] = (), chosen: Head | None = None
) -> StartDecision:
    """Decide the next step of store name, which is stopped or proposing.

    The operator has declared excluded lost, and has accepted the loss of every write that the branch of chosen lacks.
    """
    present = _filter_present(reports)
    own = present[name]
    decision = _decide_join(own, reports, excluded) or _decide_cold_start(name, reports, excluded, chosen)
    if own.phase == "proposing" and not isinstance(decision, StartGeneration):
        return Withdraw()
    if not isinstance(decision, StartGeneration):
        return decision
    others = {store: report for store, report in present.items() if store != name}
    if undecided := [store for store, report in others.items() if report.proposal_id != own.proposal_id]:
        return Wait(f"waiting for {', '.join(undecided)} to support generation {own.generation}")
    # The proposer's own promise is the copy that it flushes.
    failed = [store for store, report in others.items() if report.promised_generation < own.generation]
    unbound = {store: replace(present[store], is_current=False) for store in failed}
    has_majority = len(present) - len(failed) >= compute_majority(len(reports))
    if not has_majority or list_required_absent_stores({**reports, **unbound}, excluded):
        return Wait(f"waiting for {', '.join(failed)} to flush the promise of generation {own.generation}")
    return decision


def apply_decision(report: MemberReport, decision: StartDecision, new_proposal_id: int) -> MemberReport:
    """Return the store's report from the moment at which it begins to act on decision."""
    joining = replace(report, phase="joining", head=None, proposal_id=0, failure_count=report.failure_count + 1)
    joining = replace(joining, knows_promises=True)
    match decision:
        case Join(generation, _, sink_id):
            return replace(joining, generation=generation, sink_id=sink_id)
        case StartGeneration(generation):
            return replace(joining, generation=generation)
        case Propose(generation):
            return replace(report, phase="proposing", generation=generation, proposal_id=new_proposal_id)
        case Withdraw():
            return replace(report, phase="stopped", generation=0, proposal_id=0)
        case Support(_, proposal_id):
            return replace(report, proposal_id=proposal_id)
    return report


def apply_promise(report: MemberReport, generation: int) -> MemberReport:
    return replace(report, promised_generation=generation, knows_promises=True)


def apply_stop(report: MemberReport) -> MemberReport:
    return MemberReport(
        "inspecting",
        promised_generation=report.generation if report.phase in ("joining", "running") else report.promised_generation,
        failure_count=report.failure_count,
        may_bootstrap=report.may_bootstrap,
        etcd_version=report.etcd_version,
        knows_promises=report.knows_promises,
        is_current=report.is_current,
    )


def apply_inspection(
    report: MemberReport, head: Head | None, is_damaged: bool, promise: int, is_current: bool
) -> MemberReport:
    """Return the report of a store that has found head, and a promise of that generation, on its disk."""
    generation = max(promise, report.promised_generation, head.position.generation if head else 0)
    return replace(
        report, phase="stopped", head=head, is_damaged=is_damaged, promised_generation=generation, is_current=is_current
    )


def _decide_join(own: MemberReport, reports: Reports, excluded: Collection[str]) -> Join | Withdraw | Wait | None:
    present = _filter_present(reports)
    running = {store: report for store, report in present.items() if report.has_quorum}
    if not running:
        return None
    generation = max(report.generation for report in running.values())
    serving_stores = tuple(store for store, report in running.items() if report.generation == generation)
    sink_id = running[serving_stores[0]].sink_id
    if own.head and own.head.is_used and own.head.sink_id != sink_id:
        return Wait(
            f"the data directories of this store and of {', '.join(serving_stores)} belong to different clusters"
        )
    if len(serving_stores) >= compute_majority(len(reports)):
        # A promise of a later generation is void: had that one started, no majority would run this.
        if own.proposal_id and own.promised_generation > generation:
            return Withdraw()  # With this store's support it could still start.
        promised_generation = 0
    elif own.knows_promises:
        promised_generation = own.promised_generation
    else:  # A majority may have left this generation behind, with a promise that this store's disk has lost.
        inspected = {store: report if report.phase != "inspecting" else None for store, report in present.items()}
        if absent := list_required_absent_stores({**reports, **inspected}, excluded):
            return Wait(describe_absence(absent))
        promised_generation = max(report.promised_generation for report in present.values())
    if generation < max(promised_generation, *(report.generation for report in present.values())):
        return Wait(f"waiting for {', '.join(serving_stores)} to leave the outdated generation {generation}")
    return Join(generation, serving_stores, sink_id)


def select_copy(reports: Reports, chosen: Head | None = None) -> Head | Wait | None:
    """Return the copy from which the stopped stores start a generation, or None if they create an empty sink."""
    present, majority = _filter_present(reports), compute_majority(len(reports))
    heads = {store: report.head for store, report in present.items() if report.head}
    sink_ids = {store: head.sink_id for store, head in heads.items() if head.is_used}
    if len(set(sink_ids.values())) > 1:
        return Wait(f"the data directories of {', '.join(sink_ids)} belong to different clusters")
    tips = list_reported_tips(reports)
    current_heads = [heads[store] for store in _find_current_majority(reports)]
    for base in filter(None, [*rank_heads(current_heads)[:1], chosen]):
        if descendants := [tip for tip in tips if tip.contains_changes(base)]:
            return descendants[0]
    if wait := _check_disks(present, majority):
        return wait
    if len(tips) <= 1:
        return next(iter(tips), None)
    votes = {store: tip for store, head in heads.items() if (tip := find_branch(head, tips))}
    for tip, vote_count in Counter(votes.values()).items():
        if vote_count >= majority:
            return tip
    return Wait(f"the histories of {', '.join(votes)} have forked, and no branch has a majority; {_RECOVERY_ADVICE}")


def list_reported_tips(reports: Reports) -> list[Head]:
    present = _filter_present(reports).values()
    logs = [report.legacy_log for report in present if report.legacy_log]
    newest_log = select_newest_log(logs) if logs else None
    return list_tips([report.head for report in present if report.head and report.legacy_log in (None, newest_log)])


def _check_disks(present: Mapping[str, MemberReport], majority: int) -> Wait | None:
    """Wait if the empty and damaged disks could have held every copy of an acknowledged write."""
    damaged = [store for store, report in present.items() if report.is_damaged]
    empty = [store for store, report in present.items() if not report.head and not report.is_damaged]
    if len(damaged) + len(empty) < majority:
        return None
    if damaged:
        return Wait(f"the records of {', '.join(damaged)} are damaged, and too few are intact; {_RECOVERY_ADVICE}")
    is_new_sink = not any(report.head and report.head.is_used for report in present.values())
    if is_new_sink and any(report.may_bootstrap for report in present.values()):
        return None
    if len(empty) == len(present):
        return Wait("no store holds records; check the data directories, or create a new cluster with --bootstrap")
    return Wait(f"{', '.join(empty)} hold no records, and the other copies may be old; {_RECOVERY_ADVICE}")


def _decide_cold_start(name: str, reports: Reports, excluded: Collection[str], chosen: Head | None) -> StartDecision:
    """Return StartGeneration for a proposal that is still valid, whether or not the other stores support it yet."""
    present = _filter_present(reports)
    if absent := list_required_absent_stores(reports, excluded):
        return Wait(describe_absence(absent))
    if active := [store for store, report in present.items() if report.phase not in ("stopped", "proposing")]:
        return Wait(f"waiting for {', '.join(active)} to reach a quorum or to report a position")
    if isinstance(newest := select_copy(reports, chosen), Wait):
        return newest
    ranking = _rank_proposers(present, newest, compute_majority(len(reports)))
    own, proposer = present[name], present[ranking[0]]
    last_generation = max(report.promised_generation for report in present.values())
    if name != ranking[0]:
        if proposer.phase == "proposing" and proposer.generation >= max(own.promised_generation + 1, last_generation):
            return Support(proposer.generation, proposer.proposal_id)
        return Wait(f"waiting for {ranking[0]} to start the next generation")
    if own.phase == "stopped":
        return Propose(last_generation + 1)
    for report in present.values():
        if report.promised_generation >= own.generation and report.proposal_id != own.proposal_id:
            return Withdraw()
    return StartGeneration(own.generation, next(store for store in ranking if present[store].head == newest), newest)


def _rank_proposers(reports: Mapping[str, MemberReport], newest: Head | None, majority: int) -> list[str]:
    """Any store can start the generation, so one that cannot start etcd does not block the others."""
    max_version = sorted(report.etcd_version for report in reports.values())[-majority]

    def get_rank(store: str) -> tuple[bool, int, int, bool, str]:
        report = reports[store]
        return (
            report.etcd_version > max_version,
            report.failure_count,
            report.etcd_version,
            report.head != newest,
            store,
        )

    return sorted(reports, key=get_rank)


def should_stop(
    name: str, reports: Reports, excluded: Collection[str], voters: Collection[str], stalled_s: float
) -> bool:
    """Decide whether the running member of store name, which cannot serve, stops so that it can start again.

    stalled_s is for how long it could not serve while can_restart held. Stopping is always safe, but a running member
    resumes sooner and with fewer stores.
    """
    own = reports[name]
    assert own is not None
    if not can_restart(name, reports, excluded):
        return False
    if any(report and report.has_quorum and report.generation > own.generation for report in reports.values()):
        return True
    promises = [apply_stop(report).promised_generation for report in _filter_present(reports).values()]
    if sum(promise > own.generation for promise in promises) >= compute_majority(len(reports)):
        return True
    stalled_s /= max(own.failure_count, 1)  # Each start gets longer, in case the records take that long to copy.
    if own.has_quorum:
        return stalled_s >= MAJORITY_STALL_TIMEOUT_S
    active = {store for store, report in reports.items() if is_active(report, own.generation)}
    if len(active - {name}) < compute_majority(len(voters)) and list_required_absent_stores(reports, excluded):
        return False  # The others would lose their quorum with this vote, and no cold start could follow.
    is_quorum_possible = len(active.intersection(voters)) >= compute_majority(len(voters))
    has_any_quorum = any(report and report.has_quorum for report in reports.values())
    return stalled_s >= QUORUM_STALL_TIMEOUT_S or not (is_quorum_possible or has_any_quorum)


def can_restart(name: str, reports: Reports, excluded: Collection[str]) -> bool:
    """Return whether the member of store name could gain from stopping, given the stores that answer."""
    own = reports[name]
    assert own is not None
    min_generation = own.generation + 1 if own.has_quorum else own.generation
    can_join = any(each and each.has_quorum and each.generation >= min_generation for each in reports.values())
    return can_join or not list_required_absent_stores(reports, excluded)


def describe_stall(name: str, reports: Reports) -> str:
    """Return why the running member of store name cannot serve."""
    if (own := reports[name]) and own.has_quorum:
        missing = [store for store, report in reports.items() if not (report and report.has_quorum)]
        return f"no majority of stores has flushed the records; waiting for {', '.join(missing) or 'their disks'}"
    if can_restart(name, reports, ()):
        return "the etcd member has no quorum"
    return describe_absence(list_required_absent_stores(reports, ()))


def decide_admission(name: str, generation: int, members: Mapping[str, bool], reports: Reports) -> list[str] | Wait:
    """Return the stores whose members must be removed, in order, before a learner is added for store name.

    members maps each store that has a member in generation to whether that member is a learner. reports needs to cover
    only name and the learners.
    """
    report = reports[name]
    if report is None or (report.phase, report.generation) != ("joining", generation):
        return Wait(f"{name} is not joining generation {generation}")  # A delayed request must not remove a voter.
    # etcd admits one learner at a time, so that of a store that crashed while joining would block the others.
    learners = [store for store, is_learner in members.items() if is_learner and store != name]
    if joining := [store for store in learners if is_active(reports[store], generation)]:
        return Wait(f"{', '.join(joining)} is joining")
    return [*learners, name] if name in members else learners


def is_active(report: MemberReport | None, generation: int) -> bool:
    return report is not None and report.phase in ("joining", "running") and report.generation == generation


def _filter_present(reports: Reports) -> dict[str, MemberReport]:
    return {store: report for store, report in reports.items() if report is not None}


def _find_current_majority(reports: Reports) -> list[str]:
    """Return the current stores if they are a majority, in which case one of them has every acknowledged write.

    Of two that executed a command differently, only an absent store might tell which was right.
    """
    current = {store: report.head for store, report in reports.items() if report and report.is_current}
    has_conflict = any(head.conflicts_with(other) for head, other in combinations(filter(None, current.values()), 2))
    return list(current) if len(current) >= compute_majority(len(reports)) and not has_conflict else []


def describe_absence(stores: list[str]) -> str:
    return (
        f"no quorum; waiting for {', '.join(stores)}, which may hold the newest records "
        "(for a store that is permanently lost, see `forerun recover --help`)"
    )


def list_required_absent_stores(reports: Reports, excluded: Collection[str]) -> list[str]:
    absent = [store for store, report in reports.items() if report is None]
    if len(reports) - len(absent) < compute_majority(len(reports)):
        return absent  # They could be running as a cluster of their own, whatever the operator believes.
    return [] if _find_current_majority(reports) else [store for store in absent if store not in excluded]
