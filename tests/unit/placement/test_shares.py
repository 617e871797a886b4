import pytest
from hypothesis import given
from hypothesis import strategies as st

from forerun.net.peer_messages import Demand
from forerun.placement.shares import divide_slots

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
