"""Encodes the states of startup_model.py as short keys. States that no later step can tell apart share a key."""

import math
from array import array
from dataclasses import replace as replace_fields
from functools import cache

from msgspec.structs import replace

from forerun.store.ordering.startup import Join, MemberReport, Support
from tests.unit.store.startup_model import State, create_head

_OLD_GENERATION, _FINAL_GENERATION = 1, 2


class UnknownValueError(Exception):
    """A state has a part that the frozen encoder has not numbered."""


class StateEncoder:
    def __init__(self):
        self.is_frozen = False  # Set in a forked process, whose new numbers its parent would not know.
        self._values = []
        self._sort_keys = []  # The order of stores depends on their content, not on the order of the search.
        self._numbers = {}
        self._store_numbers = {}

    def encode_state(self, state):
        generations = {store.member_generation for store in state.stores if store.is_member_running}
        proposal_ids = tuple(
            store.report.proposal_id for store in state.stores if store.report and store.report.phase == "proposing"
        )
        numbers = []
        for store in state.stores:
            arguments = store, store.member_generation in generations, proposal_ids
            if (number := self._store_numbers.get(arguments)) is None:
                number = self._store_numbers[arguments] = self._get_number(clear_dead_fields(*arguments))
            numbers.append(number)
        numbers.sort(key=self._sort_keys.__getitem__)
        return array("H", [self._get_number(state[1:]), *numbers]).tobytes()

    def decode_state(self, key):
        shared_fields, *stores = map(self._values.__getitem__, array("H", key))
        return State(tuple(stores), *shared_fields)

    def _get_number(self, value):
        if value not in self._numbers:
            if self.is_frozen:
                raise UnknownValueError
            self._numbers[value] = len(self._values)
            self._values.append(value)
            self._sort_keys.append(repr(value))
        return self._numbers[value]


def clear_dead_fields(store, is_generation_running, proposal_ids):
    """A member never resumes and a proposal id is never reused, so nothing reads those of the past."""
    if not is_generation_running:
        store = store._replace(member_generation=0, is_learner=False)
    if store.head and store.promise <= store.head.position.generation:
        store = store._replace(promise=0)
    if isinstance(store.decision, Support) and store.decision.proposal_id not in proposal_ids:
        store = store._replace(decision=replace_fields(store.decision, proposal_id=0))
    if (report := store.report) and report.proposal_id not in proposal_ids:
        report = replace(report, proposal_id=0)
    if report and report.phase in ("joining", "running"):
        report = replace(report, promised_generation=0, is_damaged=False, failure_count=0)
    return store._replace(report=report)


def reduce_final_state(state):
    """Return the representative of a state in which no fault remains."""
    return clear_history(state) if is_converging(state) else clear_outranked_disks(state)


def clear_outranked_disks(state):
    """Make the copies and promises alike that an intact disk outranks, unless their generation is still in use.

    With no fault left, a store that has started with an intact disk takes part in every later cold start.
    """
    positions, promises, generations = zip(*map(_summarize_store, state.stores), strict=True)
    if not (newest := max(positions)):
        return state
    last_unused = min(max(promises), min(generations) - 1)
    return State(tuple([_clear_outranked_disk(store, newest, last_unused) for store in state.stores]), *state[1:])


@cache
def _summarize_store(store):
    """Return the position and promise on a started store's intact disk, and the least generation that store uses."""
    generation = min(getattr(item, "generation", 0) or math.inf for item in (store.report, store.decision))
    if store.is_faulty or store.is_starting:
        return (), 0, generation
    position = store.head.position
    return (position.generation, position.revision), max(position.generation, store.promise), generation


@cache
def _clear_outranked_disk(store, newest, last_unused):
    def clear_head(head):
        position = (head.position.generation, head.position.revision) if head else (_OLD_GENERATION, 0)
        return create_head(_OLD_GENERATION, b"") if position < newest and position[0] <= last_unused else head

    if (report := store.report) and report.phase in ("stopped", "proposing"):
        promise = max(report.promised_generation, last_unused)
        report = replace(report, head=clear_head(report.head), is_damaged=False, promised_generation=promise)
    head = store.head and clear_head(store.head)
    return store._replace(report=report, head=head, promise=max(store.promise, last_unused))


def is_converging(state):
    """Return whether the newest generation has a quorum, and every store is up and acts for no other generation."""
    generation = max(state.logs)[0]
    for store in state.stores:
        if not store.report or store.report.phase == "proposing" or store.report.generation not in (0, generation):
            return False
        promise = state.max_promise if store.is_faulty else store.promise
        if promise > generation or (store.decision and store.decision != Join(generation, (), 1)):
            return False
    return state.has_quorum(generation)


def clear_history(state):
    """Renumber the generation of a converging state, and make all older copies and promises alike.

    Only a cold start tells them apart. The search applies this once no fault remains, and asserts that each successor
    is converging too, which proves that no cold start follows.
    """
    generation, _, writes = max(state.logs)
    old_head = create_head(_OLD_GENERATION, b"")
    stores = []
    for store in state.stores:
        if store.report.generation:
            report = replace(store.report, generation=_FINAL_GENERATION)
        else:
            report = MemberReport("stopped", old_head, promised_generation=_OLD_GENERATION)
        is_current = store.head and store.head.position.generation == generation
        is_member = store.member_generation == generation
        stores.append(
            store._replace(
                report=report,
                head=create_head(_FINAL_GENERATION, store.head.position.digest) if is_current else old_head,
                promise=0,
                is_faulty=False,
                decision=store.decision and Join(_FINAL_GENERATION, (), 1),
                member_generation=_FINAL_GENERATION if is_member else 0,
            )
        )
    return state._replace(stores=tuple(stores), logs=((_FINAL_GENERATION, 0, writes),), max_promise=0)
