"""Merges the states of startup_model.py in which no fault remains. journal/cold-start.md says why each is sound."""

import math
from functools import cache, lru_cache

from msgspec.structs import replace

from forerun.store.ordering import startup
from forerun.store.ordering.startup import Join, MemberReport, Propose, StartGeneration, Support, Withdraw
from tests.unit.store.startup_model import State, Store, create_head, create_write, refuse_join

_OLD_GENERATION, _FINAL_GENERATION = 1, 2
_OLD_HEAD = create_head(_OLD_GENERATION, b"")
_OLD_REPORT = MemberReport("stopped", _OLD_HEAD, promised_generation=_OLD_GENERATION)


def reduce_final_state(state):
    """Return the representative of a state in which no fault remains."""
    return clear_history(state) if is_converging(state) else reduce_cold_start(state) or clear_outranked_disks(state)


def reduce_cold_start(state):
    """Return the representative of a state in which every store has inspected its disk and no member runs, or None.

    The reported copies can no longer change, so the real decision function is asked once which copy wins and which
    stores may propose. If that copy has every acknowledged write, only proposals and promises remain to explore.
    Every Join will be refused, and can at most make a proposer withdraw, which it therefore may do at any time.
    """
    if not all(map(_is_stopped, state.stores)):
        return None
    for index, store in enumerate(state.stores):
        if store.stopped_report:
            state = refuse_join(state, index)
    generations, heads = predict_proposals(tuple([_clear_proposal(store.report) for store in state.stores]))
    decisions = [decision for store in state.stores for decision in (store.decision, *store.options)]
    winners = {*filter(None, heads), *(each.head for each in decisions if isinstance(each, StartGeneration))}
    proposals = [each.generation for each in decisions if isinstance(each, Propose)]
    proposals += [store.report.generation for store in state.stores if store.report.generation]
    last_unused = min([*generations, *proposals], default=0) - 1  # Below every present or later proposal.
    if len(winners) != 1 or last_unused < max(state.logs)[0]:
        return None
    if not winners.pop().position.digest.startswith(state.acknowledged):
        return None
    if any(store.is_proposing and not head for store, head in zip(state.stores, heads, strict=True)):
        return None  # With equal copies, this outranked proposer would no longer withdraw.
    stores = [_renumber_store(store, last_unused) for store in state.stores]
    return State(tuple(stores), ((_OLD_GENERATION, 0, b""),), b"", 0, state.remaining_writes)


def _is_stopped(store):
    is_present = store.report and not store.is_paused
    return is_present and (store.stopped_report or store.report.phase in ("stopped", "proposing"))


@cache
def _clear_proposal(report):
    return replace(report, phase="stopped", generation=0, proposal_id=1)


@lru_cache(1 << 16)
def predict_proposals(stopped_reports):
    """Return the generations that stores would propose, and for each store the copy that it would start from."""
    generations, heads = [], [None] * len(stopped_reports)
    for index in range(len(stopped_reports)):
        reports = {"" if other == index else str(other): each for other, each in enumerate(stopped_reports)}
        if isinstance(decision := startup.decide_start("", reports), Propose):  # The empty name wins a tie.
            generations.append(decision.generation)
            reports = {name: replace(each, promised_generation=decision.generation) for name, each in reports.items()}
            reports[""] = startup.apply_decision(reports[""], decision, 1)
            heads[index] = startup.decide_start("", reports).head
    return generations, heads


@cache
def _renumber_store(store, last_unused):
    def renumber(generation):
        return max(generation - last_unused, 0) + _OLD_GENERATION

    def renumber_decision(decision):
        match decision:
            case Support(generation) | Propose(generation) if generation > last_unused:
                return replace(decision, generation=renumber(generation))
            case StartGeneration(generation):
                return replace(decision, generation=renumber(generation), head=_OLD_HEAD)
        return None

    report = replace(
        store.report,
        head=_OLD_HEAD,
        is_damaged=False,
        promised_generation=renumber(store.report.promised_generation),
        generation=store.report.generation and renumber(store.report.generation),
        failure_count=0,
        knows_promises=False,
        is_current=False,
    )
    decision, *options = map(renumber_decision, (store.decision, *store.options))
    options = tuple(filter(None, [*options, report.phase == "proposing" and Withdraw()]))
    return Store(
        report, _OLD_HEAD, report.promised_generation, False, options, decision, store.step if decision else ""
    )


def clear_outranked_disks(state):
    """Make the copies and promises alike that an intact disk outranks, unless their generation is still in use.

    With no fault left, a store that has started with an intact disk takes part in every later cold start. In a fork,
    which needs two writes, outranked copies still vote.
    """
    if state.remaining_writes + len({write for _, _, writes in state.logs for write in writes}) > 1:
        return state
    positions, promises, generations = zip(*map(_summarize_store, state.stores), strict=True)
    if not (newest := max(positions)):
        return state
    last_unused = min(max(promises), min(generations) - 1)
    return State(tuple([_clear_outranked_disk(store, newest, last_unused) for store in state.stores]), *state[1:])


@cache
def _summarize_store(store):
    """Return the position and promise on a started store's intact disk, and the least generation that store uses."""
    items = store.report, store.decision, *store.options
    generation = min(getattr(item, "generation", 0) or math.inf for item in items)
    if store.is_faulty or store.is_starting or store.is_paused or not store.head:
        return (), 0, generation
    position, report = store.head.position, store.stopped_report or store.report
    promise = min(store.promise, report.promised_generation) if report.head else store.promise
    return (position.generation, position.revision), max(position.generation, promise), generation


@cache
def _clear_outranked_disk(store, newest, last_unused):
    def clear_head(head):
        position = (head.position.generation, head.position.revision) if head else (_OLD_GENERATION, 0)
        is_outranked = position < newest and position[0] <= last_unused and position[1] <= newest[1]
        return _OLD_HEAD if is_outranked and (head or store.is_faulty) else head

    def clear_report(report):
        if not report or report.phase not in ("stopped", "proposing"):
            return report
        promise = max(report.promised_generation, last_unused)
        return replace(report, head=clear_head(report.head), is_damaged=False, promised_generation=promise)

    reports = {"report": clear_report(store.report), "stopped_report": clear_report(store.stopped_report)}
    return store._replace(
        head=store.head and clear_head(store.head), promise=max(store.promise, last_unused), **reports
    )


def is_converging(state):
    """Return whether the newest generation has a quorum, and every store is up and acts for no other generation."""
    generation = max(state.logs)[0]
    for store in state.stores:
        if not store.report or store.report.phase == "proposing" or store.report.generation not in (0, generation):
            return False
        promise = max(state.max_promise if store.is_faulty else store.promise, store.report.promised_generation)
        if (
            store.is_paused
            or promise > generation
            or {store.decision, *store.options} - {None, Join(generation, (), 1)}
        ):
            return False
    return state.has_quorum(generation)


def clear_history(state):
    """Renumber the generation of a converging state, and make all older copies and promises alike.

    Only a cold start tells them apart. The search applies this once no fault remains, and asserts that each successor
    is converging too, which proves that no cold start follows.
    """
    generation, _, writes = max(state.logs)
    writes = b"".join(create_write(_FINAL_GENERATION, write & 15) for write in writes)
    stores = []
    for store in state.stores:
        is_current = store.report.is_current and store.head and store.head.position.generation == generation
        is_current = is_current and store.report.phase == "running"
        report = replace(store.report, generation=_FINAL_GENERATION, is_current=is_current)
        is_member = store.member_generation == generation
        stores.append(
            store._replace(
                report=report if store.report.generation else _OLD_REPORT,
                head=create_head(_FINAL_GENERATION, writes[: store.head.position.revision])
                if is_current
                else _OLD_HEAD,
                promise=0,
                is_faulty=False,
                options=store.options and (Join(_FINAL_GENERATION, (), 1),),
                decision=store.decision and Join(_FINAL_GENERATION, (), 1),
                stopped_report=store.stopped_report and _OLD_REPORT,
                member_generation=_FINAL_GENERATION if is_member else 0,
            )
        )
    acknowledged = writes[: len(state.acknowledged)]
    return State(tuple(stores), ((_FINAL_GENERATION, 0, writes),), acknowledged, 0, state.remaining_writes)
