import pytest

from forerun.placement.loads import MAX_HORIZON_S, LoadTable


@pytest.mark.parametrize(("duration_s", "expected_s"), [(0.009, MAX_HORIZON_S), (0.1, 0.25), (2.0, 5.0)])
def test_transfers_set_the_horizon_unless_executions_are_far_shorter(duration_s, expected_s):
    loads = LoadTable()
    loads.mean_duration_s = duration_s
    loads.record_preparations(has_transfers=True, has_commands=False)
    loads.record_backlog(execution_count=100_000, slot_count=60, slots_per_worker=6)
    assert loads.horizon_s == pytest.approx(expected_s)
