"""Encodes the states of startup_model.py as short keys. States that no later step can tell apart share a key."""

from array import array

from msgspec.structs import replace

from forerun.store.ordering.startup import Support
from tests.unit.store.startup_model import State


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
    decision, *options = (
        Support(each.generation, 0) if isinstance(each, Support) and each.proposal_id not in proposal_ids else each
        for each in (store.decision, *store.options)
    )
    store = store._replace(decision=decision, options=tuple(sorted(set(options), key=repr)))
    report, stopped_report = (
        replace(each, proposal_id=0) if each and each.proposal_id not in proposal_ids else each
        for each in (store.report, store.stopped_report)
    )
    if report and report.phase in ("joining", "running"):
        report = replace(report, promised_generation=0, is_damaged=False, failure_count=0)
    return store._replace(report=report, stopped_report=stopped_report)
