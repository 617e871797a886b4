"""The start-up decisions: exhaustively, with seeded bugs, and in the cases that the model does not have."""

import inspect
import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from forerun.store.ordering import startup
from forerun.store.ordering.position import Head, LegacyLog, PositionTracker, rank_heads
from forerun.store.ordering.startup import (
    Join,
    MemberReport,
    Propose,
    StartGeneration,
    Wait,
    Withdraw,
    decide_admission,
    decide_start,
    should_stop,
)
from tests.unit.store import startup_search
from tests.unit.store.startup_encoding import StateEncoder
from tests.unit.store.startup_model import Model, ViolationError, create_head, list_forked_models
from tests.unit.store.startup_reductions import is_converging, predict_proposals, reduce_cold_start, reduce_final_state
from tests.unit.store.startup_search import Search

STALL = (3, 1, 1, False, 0, True)
# Name -> the function, a piece of its source, the replacement, and the arguments of the smallest Model that notices.
SEEDED_BUGS = {
    "oldest copy wins": ("list_reported_tips", "list_tips(", "(lambda x: rank_heads(x)[-1:])(", (3, 1, 1)),
    "a majority starts alone": ("list_required_absent_stores", "if store not in excluded", "if False", (3, 1, 1)),
    "generation ignores promises": (
        "_decide_cold_start",
        "max(report.promised_generation for",
        "max(report.head.position.generation if report.head else 0 for",
        (3, 1, 0),
    ),
    "proposer waits for no support": (
        "decide_start",
        "if not isinstance(decision, StartGeneration):",
        "if True:",
        (3, 1, 0),
    ),
    "proposer waits for no flush": ("decide_start", "len(present) - len(failed)", "len(present)", (3, 1, 0)),
    "promise is forgotten": ("apply_inspection", "max(promise,", "max(0,", (3, 1, 0)),
    "old promise binds for ever": (
        "_decide_join",
        "generation = 0",
        "generation = own.promised_generation",
        (3, 1, 0, False, 3),
    ),
    "member never stops": ("should_stop", "if not can_restart(name, reports, excluded)", "if True", (3, 1, 0)),
    "voter is removed": ("decide_admission", "[*learners, name] if", "list(members) if", (3, 1, 0)),
    "current majority waits": ("list_required_absent_stores", "if _find_current_majority(reports)", "if False", STALL),
    "restarted store is current": ("apply_inspection", "is_current=is_current", "is_current=bool(head)", (3, 1, 1)),
}
FORK_BUGS = {
    "empty majority starts": ("_check_disks", "len(damaged) + len(empty) < majority", "len(empty) < len(present)"),
    "greatest generation wins": ("select_copy", "len(tips) <= 1", "True"),
    "ancestor votes": ("select_copy", "find_branch(head, tips)", "find_branch(head, tips) or tips[0]"),
    "every fork needs an operator": ("select_copy", "vote_count >= majority", "False"),
    "operator is ignored": ("select_copy", ", chosen]", "]"),
}


@pytest.fixture(autouse=True)
def clear_predictions():
    predict_proposals.cache_clear()  # They depend on the seeded bug.


@pytest.mark.parametrize("bounds", [(3, 1, 1), (3, 1, 1, True), (3, 1, 0, False, 3), STALL, (5, 0, 2), (5, 1, 0)])
def test_no_interleaving_loses_a_write_or_stops_the_stores(bounds):
    assert Search(Model(*bounds)).explore_states() > 1_000


@pytest.mark.parametrize("store_count", [3, 5])
def test_stores_with_any_disks_start_from_the_majority_branch_or_wait_for_an_operator(store_count):
    assert sum(Search(model).explore_states() for model in list_forked_models(store_count, 0)) > 1_000


def test_state_count_depends_neither_on_hashing_nor_on_the_process_count():
    command = [sys.executable, "-m", startup_search.__name__, "3", "1", "1", "--processes=2"]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[3], env=os.environ | {"PYTHONHASHSEED": "1"})
    assert int(output.split()[0]) == Search(Model(3, 1, 1)).explore_states()


def test_reduction_omits_no_state(monkeypatch):
    encoder, model = StateEncoder(), Model(3, 1, 0)

    def describe_state(state):
        """Between a cold start and a quorum, generations have other numbers in the reduced search."""
        if is_converging(state) or reduce_cold_start(state):
            return encoder.encode_state(model.collect_options(reduce_final_state(state)))
        stores = [(x.report and x.report.phase, type(x.decision), x.step, x.is_learner) for x in state.stores]
        return tuple(sorted(map(repr, stores)))

    def collect_representatives():
        search = Search(model)
        return search.explore_states(), set(map(describe_state, search.list_states()))

    reduced_count, representatives = collect_representatives()
    monkeypatch.setattr(startup_search, "reduce_final_state", lambda state: state)
    full_count, expected = collect_representatives()
    assert reduced_count < full_count
    assert len(expected - representatives) == 0


def test_options_reach_the_same_states_as_delayed_decisions(monkeypatch):
    monkeypatch.setattr(startup_search, "reduce_final_state", lambda state: state)
    encoder = StateEncoder()

    def clear_choice(store):
        is_delayed = store.step == "begin" and not isinstance(store.decision, Propose)
        return store._replace(options=(), **({"decision": None, "step": ""} if is_delayed else {}))

    def collect_states():
        search = Search(Model(3, 1, 0))
        search.explore_states()
        states = (state._replace(stores=tuple(map(clear_choice, state.stores))) for state in search.list_states())
        return set(map(encoder.encode_state, states))

    actual = collect_states()
    monkeypatch.setattr(Model, "is_option", lambda model, decision: False)
    assert len(actual ^ collect_states()) == 0


def seed_bug(monkeypatch, name, original, replacement):
    source = inspect.getsource(getattr(startup, name))
    assert source.count(original) == 1
    definitions = {}
    exec(source.replace(original, replacement), vars(startup), definitions)
    monkeypatch.setattr(startup, name, definitions[name])


@pytest.mark.parametrize("bug", FORK_BUGS)
def test_forked_models_find_a_seeded_bug(monkeypatch, bug):
    seed_bug(monkeypatch, *FORK_BUGS[bug])
    with pytest.raises(ViolationError):
        for model in list_forked_models(3, 0):
            Search(model).explore_states()


@pytest.mark.parametrize("bug", SEEDED_BUGS)
def test_model_finds_a_seeded_bug(monkeypatch, bug):
    *edit, bounds = SEEDED_BUGS[bug]
    seed_bug(monkeypatch, *edit)
    with pytest.raises(ViolationError):
        Search(Model(*bounds)).explore_states()


def test_model_finds_that_a_majority_of_etcd_voters_is_not_enough():
    model = Model(3, 1, 1)
    model.count_required_flushes = lambda state, generation: len(state.list_voters(generation)) // 2 + 1
    with pytest.raises(ViolationError, match="lost an acknowledged write"):
        Search(model).explore_states()


def build_history(length, wrong_index=None):
    heads = [Head(1).start_generation(1, 1)]
    for index in range(length):
        heads.append(heads[-1].advance(bytes([index]), b"wrong" if index == wrong_index else b"", b""))
    return heads


@pytest.mark.parametrize("store_count", [3, 5])
def test_copies_that_misapplied_an_acknowledged_command_never_win(store_count):
    correct = build_history(3)
    histories = [correct, *(build_history(4, wrong_index) for wrong_index in range(3))]
    ancestors = {head: history[: index + 1] for history in histories for index, head in enumerate(history)}
    for faulty_count in range(store_count // 2 + 1):
        for intact in itertools.combinations_with_replacement(correct, store_count - faulty_count):
            for faulty in itertools.combinations_with_replacement(ancestors, faulty_count):
                # A faulty store with a correct copy may have flushed any position before its disk was rolled back.
                flushed = [
                    *(ancestors[head] for head in intact),
                    *(correct if x in correct else ancestors[x] for x in faulty),
                ]
                acknowledged = [head for head in correct if 2 * sum(head in each for each in flushed) > store_count]
                assert acknowledged[-1] in ancestors[rank_heads([*faulty, *intact])[0]]


def test_position_is_durable_only_with_the_same_digest_on_a_majority():
    correct, wrong = ([head.position for head in build_history(3, index)] for index in (None, 1))
    pending = {position.revision: position for position in correct}
    tracker = PositionTracker("abcde")
    for name, position in zip("abcd", (correct[3], correct[3], wrong[3], correct[1]), strict=True):
        tracker.record_flush(name, position)
    assert tracker.find_durable_revision(correct[2].revision, pending) == 0
    assert tracker.find_durable_revision(correct[3].revision, pending) == correct[1].revision
    assert tracker.list_disputing_stores(correct[1].revision) == ["c"]


def test_empty_cluster_needs_bootstrap_and_no_damaged_disk():
    reports = dict.fromkeys("abc", MemberReport("stopped"))
    assert "--bootstrap" in decide_start("a", reports).reason
    reports["b"] = MemberReport("stopped", may_bootstrap=True)
    assert decide_start("a", reports) == Propose(1)
    reports["c"] = MemberReport("stopped", is_damaged=True)
    assert "c are damaged" in decide_start("a", reports).reason


def test_store_with_a_full_disk_supplies_the_newest_copy_to_another_proposer():
    old, new = create_head(1, b""), create_head(1, b"1")
    reports = {
        "a": MemberReport("stopped", new, promised_generation=1, proposal_id=7, failure_count=1),
        "b": MemberReport("proposing", old, promised_generation=1, proposal_id=7, generation=2),
        "c": MemberReport("stopped", old, promised_generation=2, proposal_id=7),
    }
    assert decide_start("b", reports) == StartGeneration(2, "a", new)


@pytest.mark.parametrize(
    "other_log",
    [LegacyLog(2, 9, 3), LegacyLog(2002, 2, 2), LegacyLog(3, 4, 4)],
    ids=["deposed leader", "interrupted recoveries", "lagging follower"],
)
def test_upgrade_starts_from_the_legacy_log_with_every_acknowledged_write(other_log):
    logs = {"a": other_log, "b": LegacyLog(3, 5, 3), "c": LegacyLog(2, 3, 3)}
    reports = {
        name: MemberReport("stopped", create_head(0, name.encode() * log.revision), legacy_log=log)
        for name, log in logs.items()
    }
    assert [name for name in logs if decide_start(name, reports) == Propose(1)] == ["b"]


def test_proposer_has_an_etcd_version_that_all_stores_or_else_a_majority_can_join():
    def list_proposers(versions, failure_counts):
        reports = {
            name: MemberReport("stopped", create_head(1, b""), failure_count=failure_count, etcd_version=version)
            for name, version, failure_count in zip("abc", versions, failure_counts, strict=True)
        }
        return [name for name in reports if isinstance(decide_start(name, reports), Propose)]

    assert list_proposers([5, 5, 4], [0, 0, 0]) == ["c"]
    assert list_proposers([5, 5, 4], [0, 0, 1]) == ["a"]
    assert list_proposers([5, 4, 4], [0, 2, 1]) == ["c"]


def test_exclusion_never_leaves_a_minority_and_sinks_are_never_mixed():
    report = MemberReport("stopped", create_head(1, b""), promised_generation=1)
    assert decide_start("a", {"a": report, "b": report, "c": None}, "c") == Propose(2)
    assert isinstance(decide_start("a", {"a": report, "b": None, "c": None}, "bc"), Wait)
    foreign = MemberReport("stopped", Head(2, records_hash=b"\1"))
    assert "different clusters" in decide_start("a", {"a": report, "b": report, "c": foreign}).reason


def test_restarted_store_joins_a_minority_only_if_no_majority_can_have_left_it():
    proposer = MemberReport("running", generation=2, sink_id=1, has_quorum=True, knows_promises=True, is_current=True)
    restarted = MemberReport("stopped", create_head(1, b""), promised_generation=2)

    def decide_step(own, third):
        return decide_start("b", {"a": proposer, "b": own, "c": third})

    for third in (None, MemberReport("inspecting"), replace(restarted, promised_generation=3)):
        assert isinstance(decide_step(restarted, third), Wait)
        assert isinstance(decide_step(replace(restarted, knows_promises=True), third), Join)
    assert isinstance(decide_step(restarted, restarted), Join)


def test_member_stops_at_once_if_a_majority_has_left_its_generation():
    proposer = MemberReport("running", generation=2, sink_id=1, has_quorum=True)
    stopped = MemberReport("stopped", create_head(1, b""), promised_generation=3)
    joining = MemberReport("joining", promised_generation=3, generation=2)
    for third, expected in [(stopped, True), (MemberReport("running", generation=3), True), (joining, False)]:
        assert should_stop("a", {"a": proposer, "b": stopped, "c": third}, (), ["a"], stalled_s=0) == expected


def test_store_withdraws_its_support_before_it_returns_to_an_earlier_generation():
    serving = dict.fromkeys("abc", MemberReport("running", generation=1, sink_id=1, has_quorum=True))
    supporter = MemberReport("stopped", create_head(1, b""), promised_generation=2, proposal_id=7, knows_promises=True)
    assert decide_start("d", {**serving, "d": supporter, "e": None}) == Withdraw()
    supporter = startup.apply_decision(supporter, Withdraw(), 0)
    assert isinstance(decide_start("d", {**serving, "d": supporter, "e": None}), Join)


def test_learner_is_removed_only_once_its_store_has_stopped_joining():
    members, joining = {"a": False, "b": True, "c": False}, MemberReport("joining", generation=1)
    assert decide_admission("c", 1, members, {"b": None, "c": joining}) == ["b", "c"]
    assert isinstance(decide_admission("c", 1, members, {"b": joining, "c": joining}), Wait)
    assert isinstance(decide_admission("c", 1, members, {"b": None, "c": MemberReport("running", generation=1)}), Wait)


def test_members_keep_running_while_no_restart_is_possible():
    for has_quorum in (False, True):
        running = MemberReport("running", generation=1, has_quorum=has_quorum)
        assert not should_stop("a", {"a": running, "b": running, **dict.fromkeys("cde")}, (), "abc", 1e9)


def test_slow_member_keeps_running_while_the_quorum_needs_its_vote():
    slow, serving = (MemberReport("running", generation=1, has_quorum=has_quorum) for has_quorum in (False, True))
    assert not should_stop("a", {"a": slow, "b": serving, "c": None}, (), "abc", 1e9)
    assert should_stop("a", {"a": slow, **dict.fromkeys("bcd", serving), "e": None}, (), "abcde", 1e9)
