from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from forerun.messages.peer import Demand
from forerun.placement.shares import divide_slots, round_shares, select_slots

DEMANDS = st.builds(Demand, st.integers(0, 1000), st.dictionaries(st.integers(1, 3), st.integers(1, 10**8), min_size=1))


def test_every_job_weighs_the_same_whatever_its_size():
    demands = {"a": Demand(100, {1: 750_000}), "b": Demand(100, {1: 250_000}), "c": Demand(100, {2: 100})}
    assert divide_slots(demands, 80, {}) == pytest.approx({"a": 30, "b": 10, "c": 40})


def test_slots_that_a_scheduler_cannot_fill_go_to_the_others():
    demands = {"a": Demand(100, {1: 5}), "b": Demand(10, {2: 5}), "idle": Demand(0, {})}
    assert divide_slots(demands, 80, {}) == pytest.approx({"a": 70, "b": 10})


@given(st.dictionaries(st.sampled_from("abcd"), DEMANDS, min_size=1), st.integers(2, 2000))
def test_shares_add_up_and_do_not_depend_on_the_order_of_demands(demands, slot_count):
    shares = divide_slots(demands, slot_count, {})
    assert sum(shares.values()) == pytest.approx(slot_count)
    assert shares == divide_slots(dict(reversed(demands.items())), slot_count, {})


@given(st.lists(st.integers(1, 8), min_size=1, max_size=30), st.lists(st.floats(0.01, 100), min_size=1, max_size=6))
def test_schedulers_select_every_slot_once(slot_counts, weights):
    slots = {f"w{index}": count for index, count in enumerate(slot_counts)}
    counts = round_shares({f"s{index}": weight for index, weight in enumerate(weights)}, sum(slot_counts))
    selected = {name: Counter(select_slots(name, counts, slots)) for name in counts}
    assert {name: each.total() for name, each in selected.items()} == {name: counts[name] or 1 for name in counts}
    assert sum((selected[name] for name in counts if counts[name]), Counter()) == slots


def assign_workers(weights, workers):
    counts = round_shares(weights, len(workers))
    return {worker: name for name in counts for worker in select_slots(name, counts, dict.fromkeys(workers, 1))}


@pytest.mark.parametrize("change", ["lost scheduler", "doubled share", "lost workers"])
def test_most_workers_keep_their_scheduler(change):
    weights, workers = {f"s{index}": 1 for index in range(16)}, [f"w{index}" for index in range(300)]
    before = assign_workers(weights, workers)
    if change == "lost scheduler":
        weights["s9"] += weights.pop("s0")
    elif change == "doubled share":
        weights["s0"] *= 2
    else:
        del workers[:30]
    after = assign_workers(weights, workers)
    assert sum(after[worker] != before[worker] for worker in workers) < 0.2 * len(workers)
