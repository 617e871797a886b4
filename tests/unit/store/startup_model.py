"""The states and transitions of the stores' start-up, with crashes and with old, empty or damaged disks.

The decisions are the real ones of forerun.store.ordering.startup. Disks and etcd are modelled: a generation's log is a
string of write ids, and it grows while a majority of its voters runs. A decision is made on the reports of one instant,
and each of its steps follows arbitrarily later, or never. Stores are interchangeable, so a state is a multiset of them.
A bad disk has no fixed content: until it is repaired, each inspection may find any copy on it.

No other store can observe when a decision was made. A store therefore collects every decision that it could have made
since its last step, and selects one only when it begins to act. One state then stands for all combinations of them.
"""

import itertools
import math
from functools import cache, lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from forerun.store.ordering import startup
from forerun.store.ordering.position import Head, Position
from forerun.store.ordering.startup import Join, MemberReport, Propose, StartGeneration, Support, Wait

MAX_GENERATION = 12
_CACHE_SIZE = 1 << 17
_IDLE_FIELDS = {"options": (), "decision": None, "step": "", "stopped_report": None, "is_member_running": False}


class ViolationError(AssertionError):
    pass


class Store(NamedTuple):
    report: MemberReport | None = None  # None while the store is down.
    head: Head | None = None
    promise: int = 0
    is_faulty: bool = False  # Its disk has lost something, and has not been repaired yet.
    options: tuple = ()  # The decisions that the store could have made since its last step, except Propose.
    decision: object = None
    step: str = ""  # The next step of decision.
    stopped_report: MemberReport | None = None  # Until a Join is admitted. A refusal restores it, as StartPlanner does.
    member_generation: int = 0  # The etcd cluster that lists a member for this store.
    is_learner: bool = False
    is_member_running: bool = False
    is_paused: bool = False  # Or cut off: it answers nobody, and later continues where it was.

    @property
    def is_starting(self):
        return self.report is None or self.report.phase == "inspecting"

    @property
    def is_deciding(self):
        is_stopped = self.report is not None and self.report.phase in ("stopped", "proposing")
        return is_stopped and self.decision is None and not self.is_paused

    @property
    def is_proposing(self):
        return isinstance(self.decision, Propose) or (self.report is not None and self.report.phase == "proposing")


class State(NamedTuple):
    stores: tuple[Store, ...]
    logs: tuple[tuple[int, int, bytes], ...]  # (generation, its first length, write ids), in the order of their start.
    acknowledged: bytes
    max_promise: int
    remaining_writes: int

    def replace_store(self, index, **fields):
        stores = list(self.stores)
        stores[index] = stores[index]._replace(**fields)
        return State(tuple(stores), *self[1:])

    def get_log(self, generation):
        return next(writes for each, _, writes in self.logs if each == generation)

    def list_voters(self, generation):
        return [
            i
            for i, store in enumerate(self.stores)
            if (store.member_generation, store.is_learner) == (generation, False)
        ]

    def has_quorum(self, generation):
        voters = self.list_voters(generation)
        return 2 * sum(self.stores[i].is_member_running and not self.stores[i].is_paused for i in voters) > len(voters)


def create_write(generation, number):
    return bytes([generation << 4 | number])


@cache
def create_head(generation, writes):
    ancestry = {1: 0} | {write >> 4: index + 1 for index, write in enumerate(writes)}
    position = Position(generation, len(writes), writes)
    return Head(1, position, b"\1" + writes, generation_id=generation, ancestry=tuple(ancestry.items()))


class Model:
    """A fault is a crash of one store or of all, a spurious stop or a rival proposal. Disks fail at no extra cost.

    With exclusion, the operator has excluded every store that is down, and no disk fails. stale_promise is a
    generation that an old disk may have promised in interrupted starts before the initial state. With stall, no store
    has restarted in the initial state, but every member has stopped; a pause of one store is then a fault too.
    """

    chosen_head = None

    def __init__(self, store_count, fault_count, write_count, exclusion=False, stale_promise=0, stall=False):
        self.names = [str(index) for index in range(store_count)]
        self._list_decisions = lru_cache(_CACHE_SIZE)(self._list_decisions)
        self._decide_by_rank = lru_cache(_CACHE_SIZE)(self._decide_by_rank)
        self.fault_count = fault_count
        self.excluded = self.names if exclusion else []
        self.max_faulty_count = 0 if exclusion else store_count // 2
        self.has_pauses = stall
        head = create_head(1, b"")
        report = MemberReport("stopped", head, promised_generation=1, knows_promises=True, is_current=True)
        stores = (Store(report if stall else None, head),) * store_count
        self.initial_state = State(stores, ((1, 0, b""),), b"", stale_promise, write_count)

    def count_required_flushes(self, state, generation):
        return len(self.names) // 2 + 1

    def list_transitions(self, state):
        """Yield the label, whether recovery may rely on it, and the successor of each fault-free transition."""
        reports, indices = self._collect_reports(state), list_distinct_indices(state)
        # A current majority must serve again without the absent stores.
        absent = [i for i in indices if reports[self.names[i]] is None] if is_current_majority_idle(state) else []
        steps = [step for index in indices if index not in absent for step in self._list_steps(state, reports, index)]
        if not steps and not is_serving(state):  # Only timeouts remain.
            idle = state._replace(stores=tuple(store._replace(options=()) for store in state.stores))
            steps = [
                ("time out", stop_member(idle, i)) for i in indices if self._should_stop(idle, reports, i, math.inf)
            ]
        yield from ((label, True, successor) for label, successor in steps)
        events = itertools.chain(
            *(self._list_steps(state, reports, index) for index in absent),
            self._list_stale_steps(state, reports, indices),
            self._list_writes(state),
            self._list_disk_faults(state, indices),
        )
        yield from ((label, False, successor) for label, successor in events)

    def is_final(self, state):
        """Return whether all stores serve, or are right to wait for an operator."""
        reports = [store.report for store in state.stores]
        if self.chosen_head or has_current_majority(state) or not all(store.is_deciding for store in state.stores):
            return is_serving(state)
        return select_writes([report.head for report in reports]) is None

    def is_option(self, decision):
        """Propose is recorded at once, because it fixes which of the interchangeable stores wins a tie."""
        return not isinstance(decision, Propose)

    def collect_options(self, state):
        """Return state with the decisions that each store could make now added to its options."""
        if not any(store.is_deciding for store in state.stores):
            return state
        stores = list(state.stores)
        for index, decisions in enumerate(self._get_decisions(state, self._collect_reports(state))):
            options = stores[index].options
            if added := [each for each in decisions if each not in options and self.is_option(each)]:
                stores[index] = stores[index]._replace(options=(*options, *added))
        return State(tuple(stores), *state[1:])

    def _get_decisions(self, state, reports):
        flags = tuple([(store.is_deciding, store.is_proposing) for store in state.stores])
        return self._list_decisions(tuple(reports.values()), flags)

    def _list_decisions(self, report_values, flags):
        """Return the decisions other than Wait that each store could make, with the proposers in any order."""
        reports = dict(zip(self.names, report_values, strict=True))
        orders = list(itertools.permutations(index for index, (_, is_proposing) in enumerate(flags) if is_proposing))
        decisions = [
            dict.fromkeys(self._decide(reports, index, order) for order in orders if is_deciding)
            for index, (is_deciding, _) in enumerate(flags)
        ]
        return [[decision for decision in each if not isinstance(decision, Wait)] for each in decisions]

    def _collect_reports(self, state):
        reports = {name: None if x.is_paused else x.report for name, x in zip(self.names, state.stores, strict=True)}
        for name, report in reports.items():
            if report and report.phase == "running" and state.has_quorum(report.generation):
                reports[name] = replace(report, has_quorum=True)
        return reports

    def _decide(self, reports, index, first_indices=()):
        """Names break ties, and the state does not say which store is which: first_indices rank first, then index."""
        order = list(dict.fromkeys([*first_indices, index, *range(len(self.names))]))
        return self._decide_by_rank(tuple(reports[self.names[each]] for each in order), order.index(index))

    def _decide_by_rank(self, reports, index):
        reports = dict(zip(self.names, reports, strict=True))
        decision = startup.decide_start(self.names[index], reports, self.excluded, self.chosen_head)
        if isinstance(decision, Join):
            return Join(decision.generation, (), 1)
        return (
            StartGeneration(decision.generation, "", decision.head)
            if isinstance(decision, StartGeneration)
            else decision
        )

    def _list_steps(self, state, reports, index):
        store = state.stores[index]
        if store.is_paused:
            yield "resume", state.replace_store(index, is_paused=False)
        elif store.is_starting:
            yield "start", state.replace_store(index, report=inspect_disk(store, store.head))
        elif store.decision:
            yield f"{store.step} {type(store.decision).__name__}", self._take_step(state, reports, index)
        elif store.report.phase != "running":
            for decision in self._get_decisions(state, reports)[index]:
                yield f"decide {type(decision).__name__}", self._record_decision(state, reports, index, decision)
        elif self._should_stop(state, reports, index, 0):
            yield "stop", stop_member(state, index)
        elif state.has_quorum(generation := store.report.generation):
            head = create_head(generation, state.get_log(generation))
            if store.head != head or not store.report.is_current:
                yield "flush", self._flush_copy(state, index, head)

    def _list_stale_steps(self, state, reports, indices):
        for index in indices:
            for decision in () if state.stores[index].is_paused else state.stores[index].options:
                if decision not in self._get_decisions(state, reports)[index]:
                    yield f"stale {type(decision).__name__}", self._record_decision(state, reports, index, decision)

    def _record_decision(self, state, reports, index, decision):
        state = state.replace_store(index, options=(), decision=decision, step="begin")
        return self._take_step(state, reports, index) if self.is_option(decision) else state

    def _should_stop(self, state, reports, index, stalled_s):
        if (report := reports[self.names[index]]) is None:
            return False
        serving = [name for name, x in reports.items() if x and x.has_quorum and x.generation == report.generation]
        if self.names[index] in serving and 2 * len(serving) > len(self.names):
            return False  # A store that reaches a majority does not ask.
        voters = [self.names[voter] for voter in state.list_voters(report.generation)]
        return report.phase == "running" and startup.should_stop(
            self.names[index], reports, self.excluded, voters, stalled_s
        )

    def _take_step(self, state, reports, index):
        store = state.stores[index]
        done = {"decision": None, "step": ""}
        match store.decision, store.step:
            case _, "begin":
                used_ids = {
                    getattr(item, "proposal_id", 0) for each in state.stores for item in (each.report, each.decision)
                }
                proposal_id = next(number for number in itertools.count(1) if number not in used_ids)
                report = startup.apply_decision(store.report, store.decision, proposal_id)
                if isinstance(store.decision, Join):
                    return state.replace_store(index, report=report, step="write", stopped_report=store.report)
                has_effect = isinstance(store.decision, Support | StartGeneration)
                return state.replace_store(index, report=report, **({"step": "write"} if has_effect else done))
            case Support(generation), _:
                if generation > MAX_GENERATION:
                    raise ViolationError("proposals keep outbidding one another")
                report = startup.apply_promise(store.report, generation)
                state = state._replace(max_promise=max(state.max_promise, generation))
                return state.replace_store(index, report=report, promise=generation, **done)
            case StartGeneration(generation, _, head), "write":
                writes = head.position.digest
                # A paused proposer may start a generation that is already outdated. No majority may then flush it.
                is_outdated = self.has_pauses and generation <= max(state.logs)[0]
                if not (is_outdated or writes.startswith(state.acknowledged)):
                    raise ViolationError(f"generation {generation} lost an acknowledged write")
                if any(each == generation for each, _, _ in state.logs):
                    raise ViolationError(f"generation {generation} was started twice")
                state = state._replace(logs=(*state.logs, (generation, len(writes), writes)))
                return self._flush_copy(state.replace_store(index, step="run"), index, create_head(generation, writes))
            case Join(generation), _ if not state.has_quorum(generation):
                return refuse_join(state, index) if store.stopped_report else stop_member(state, index)
            case Join(generation), "write":
                return self._remove_members(state, reports, index, generation)
            case Join(generation), "add learner":
                if any(each.is_learner and each.member_generation == generation for each in state.stores):
                    return refuse_join(state, index)
                learner = {"member_generation": generation, "is_learner": True}
                return state.replace_store(index, step="run", stopped_report=None, **learner)
        report = replace(store.report, phase="running", sink_id=1)
        member = {"member_generation": report.generation, "is_learner": False, "is_member_running": True}
        return state.replace_store(index, report=report, **member, **done)

    def _remove_members(self, state, reports, index, generation):
        members = {
            name: store.is_learner
            for name, store in zip(self.names, state.stores, strict=True)
            if store.member_generation == generation
        }
        removals = startup.decide_admission(self.names[index], generation, members, reports)
        if isinstance(removals, Wait):
            return refuse_join(state, index)
        for removed in map(self.names.index, removals):
            if state.stores[removed].is_member_running:
                raise ViolationError("a running voter was removed")
            if state.stores[removed].step == "run":  # It was paused, and its promotion will fail.
                state = stop_member(state, removed)
            state = state.replace_store(removed, member_generation=0, is_learner=False)
        return state.replace_store(index, step="add learner")

    def _flush_copy(self, state, index, head):
        report = replace(state.stores[index].report, is_current=True)
        state = state.replace_store(index, report=report, head=head, is_faulty=False)
        generation = head.position.generation
        positions = [store.head.position for store in state.stores if store.head and not store.is_faulty]
        logs = sorted((position.digest for position in positions if position.generation == generation), key=len)
        if len(logs) < (count := self.count_required_flushes(state, generation)):
            return state
        if not state.get_log(generation).startswith(state.acknowledged):
            raise ViolationError(f"a majority has flushed generation {generation}, which lost an acknowledged write")
        shorter, longer = sorted((state.acknowledged, logs[-count]), key=len)
        if not longer.startswith(shorter) or not all(
            log.startswith(longer) for each, _, log in state.logs if each > generation
        ):
            raise ViolationError(f"generation {generation} lost an acknowledged write, or is outdated")
        return state._replace(acknowledged=longer)

    def _list_writes(self, state):
        for index, (generation, first_length, writes) in enumerate(state.logs):
            if state.remaining_writes and state.has_quorum(generation):
                log = generation, first_length, writes + create_write(generation, state.remaining_writes)
                logs = (*state.logs[:index], log, *state.logs[index + 1 :])
                yield "append", state._replace(logs=logs, remaining_writes=state.remaining_writes - 1)

    def _list_disk_faults(self, state, indices):
        """A store that is down may return with any copy that ever existed, whether or not it had that copy itself."""
        faulty_count = sum(store.is_faulty for store in state.stores)
        for index in indices:
            store = state.stores[index]
            if store.is_starting and not store.is_paused and faulty_count - store.is_faulty < self.max_faulty_count:
                heads = [
                    create_head(generation, writes[:length])
                    for generation, first_length, writes in state.logs
                    for length in range(first_length, len(writes) + 1)
                ]
                promises = sorted({0, store.promise, state.max_promise})
                contents = [(None, True), *((head, False) for head in (None, *heads))]
                for (head, is_damaged), promise in itertools.product(contents, promises):
                    report = inspect_disk(store._replace(promise=promise), head, is_damaged)
                    disk = {"head": None, "promise": promise, "is_faulty": True}
                    yield "start with a bad disk", state.replace_store(index, report=report, **disk)

    def list_faults(self, state):
        """Yield the label and the successor of each transition that costs a fault."""
        reports, indices = self._collect_reports(state), list_distinct_indices(state)
        down = _IDLE_FIELDS | {"report": None, "is_paused": False}
        yield "power loss", state._replace(stores=tuple(store._replace(**down) for store in state.stores))
        for index in indices:
            if (store := state.stores[index]).report is None:
                continue
            yield "crash", state.replace_store(index, **down)
            if store.is_paused:
                continue
            if self.has_pauses:
                yield "pause", state.replace_store(index, is_paused=True)
            yield "fail to start", stop_member(state, index, failure_count=1)
            if store.report.phase == "stopped" and not store.decision:
                decision = self._decide(reports, index)
                if isinstance(decision, Propose):
                    yield "rival", self._record_decision(state, reports, index, decision)


class ForkedModel(Model):
    """The history has forked before the initial state, and each store has any of HEADS, whichever it had before.

    Generation 3 began from the start of generation 2. If the disks need an operator, the stores must never
    start, or with chosen_head must start from that branch.
    """

    LOGS = ((1, 0, b""), (2, 0, create_write(2, 0)), (3, 0, create_write(3, 0)))
    HEADS = (None, *(create_head(generation, x) for generation, _, writes in LOGS[1:] for x in (b"", writes)))

    def __init__(self, heads, fault_count, chosen_head=None):
        super().__init__(len(heads), fault_count, 0)
        self.max_faulty_count, self.chosen_head = 0, chosen_head
        logs = self.LOGS[: max((head.position.generation for head in heads if head), default=1)]
        writes = chosen_head.position.digest if chosen_head else select_writes(heads)
        acknowledged = create_write(1, 0) if writes is None else writes  # No copy has the former.
        self.initial_state = State(tuple(Store(head=head) for head in heads), logs, acknowledged, 0, 0)


def list_forked_models(store_count, fault_count):
    for heads in itertools.combinations_with_replacement(ForkedModel.HEADS, store_count):
        yield ForkedModel(heads, fault_count)
        if select_writes(heads) is None:
            tips = list_longest_writes(heads)
            yield from (ForkedModel(heads, fault_count, x) for x in set(heads) if x and x.position.digest in tips)


def list_longest_writes(heads):
    logs = {head.position.digest for head in heads if head}
    return [log for log in logs if not any(other != log and other.startswith(log) for other in logs)]


def select_writes(heads):
    """Return the writes that restarted stores must start from, or None if they must wait. Uses no Head.ancestry."""
    majority, tips = len(heads) // 2 + 1, list_longest_writes(heads)
    if heads.count(None) >= majority:
        return None
    if len(tips) == 1:
        return tips[0]
    votes = []
    for position in (head.position for head in heads if head):
        descendants = [tip for tip in tips if tip.startswith(position.digest)]
        own = [tip for tip in descendants if any(write >> 4 >= position.generation for write in tip)]
        votes.append(own or descendants)
    return next((tip for tip in tips if votes.count([tip]) >= majority), None)


def list_distinct_indices(state):
    """Equal stores are adjacent and identical in a decoded state."""
    return [index for index, store in enumerate(state.stores) if not index or store is not state.stores[index - 1]]


def inspect_disk(store, head, is_damaged=False):
    report = store.report or MemberReport("inspecting")
    return startup.apply_inspection(report, head, is_damaged, store.promise, report.is_current)


def refuse_join(state, index):
    return state.replace_store(index, report=state.stores[index].stopped_report, **_IDLE_FIELDS)


def stop_member(state, index, failure_count=0):
    store = state.stores[index]
    report = replace(startup.apply_stop(store.report), failure_count=failure_count)
    if not store.is_faulty:
        report = inspect_disk(store._replace(report=report), store.head)
    return state.replace_store(index, report=report, **_IDLE_FIELDS)


def has_current_majority(state):
    return 2 * sum(bool(x.report and x.report.is_current and not x.is_paused) for x in state.stores) > len(state.stores)


def is_current_majority_idle(state):
    generation = max(state.logs)[0]
    running = [x for x in state.stores if x.is_member_running and x.member_generation == generation and not x.is_paused]
    return 2 * len(running) <= len(state.stores) and has_current_majority(state)


def is_serving(state):
    generation, _, writes = max(state.logs)
    head = create_head(generation, writes)
    return all(store.is_member_running and store.head == head and not store.is_faulty for store in state.stores)
