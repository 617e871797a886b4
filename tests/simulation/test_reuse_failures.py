"""Deferred reused results and undecided failures must not wait for each other."""

import pytest

from tests.simulation.jobs import Behavior
from tests.simulation.test_reuse import make_lines, run_first_night, run_next_night

GRAPH = {
    "reference": [],
    "summary": ["reference"],
    "s1/call": [],
    "s2/call": ["summary"],
    "report": ["reference", "s1/call"],
}
LAYOUTS = pytest.mark.parametrize("partitions", [None, [0, 0, 1, 0, 0]], ids=["one partition", "two partitions"])


@LAYOUTS
def test_job_with_a_typo_in_one_step_ends(partitions):
    summary, typo = {"output_bytes": 32}, {"behavior": Behavior.ALWAYS_FAILS}
    cluster, first = run_first_night(make_lines(GRAPH, summary=summary))
    lines = make_lines(GRAPH, summary=summary, **{"s1/call": typo, "s2/call": typo})

    job, _ = run_next_night(cluster, [first], lines, expected_state="failed", partitions=partitions)

    assert job.get_failures().keys() == {"s1/call", "s2/call"}


@LAYOUTS
def test_data_error_is_omitted_while_the_rest_of_its_step_awaits_a_deferred_result(partitions):
    summary, bad = {"output_bytes": 32}, {"behavior": Behavior.ALWAYS_FAILS, "exit_status": 65}
    cluster, first = run_first_night(make_lines(GRAPH, summary=summary))
    lines = make_lines(GRAPH, summary=summary, **{"s1/call": bad, "s2/call": {"version": 1}})
    lines[-1]["max_failed_inputs"] = 1

    job, _ = run_next_night(cluster, [first], lines, expected_state="failed", partitions=partitions)

    assert job.get_failures().keys() == {"s1/call"}
    assert job["report"].committed_attempt
