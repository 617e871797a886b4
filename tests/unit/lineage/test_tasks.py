import numpy as np
import pytest

from forerun.lineage.tags import TASK_BITS
from forerun.lineage.tasks import PRODUCED, SUPERSEDED, TaskTable
from tests.simulation.jobs import Job, make_synthetic

TOP, LEFT, RIGHT, BOTTOM = range(4)


def build_table(inputs_by_vertex):
    lines = [make_synthetic(str(vertex), map(str, inputs)) for vertex, inputs in enumerate(inputs_by_vertex)]
    (graph,) = Job(lines, partitions=[0] * len(lines)).graphs
    return TaskTable(graph, np.zeros(len(lines), np.bool_), np.zeros(len(lines), np.int64))


def produce_outputs(table, vertices):
    for vertex in vertices:
        table.open_attempts([vertex])
        table.mark_produced([vertex])


def pass_audits(table, vertices, may_release=lambda _: True):
    """Return the vertices that the audits verify."""
    table.mark_audited(vertices)
    return table.advance_frontier(vertices, lambda frontier: list(filter(may_release, frontier)))


@pytest.fixture
def diamond():
    return build_table([[], [TOP], [TOP], [LEFT, RIGHT]])


def test_audited_attempt_is_released_only_after_its_whole_ancestry(diamond):
    produce_outputs(diamond, range(4))
    assert list(diamond.walk_tag(BOTTOM)) == [LEFT, RIGHT, TOP]
    assert pass_audits(diamond, [BOTTOM, LEFT]) == []
    assert pass_audits(diamond, [TOP]) == [TOP, LEFT]
    assert list(diamond.walk_tag(BOTTOM)) == [RIGHT]
    assert pass_audits(diamond, [RIGHT]) == [RIGHT, BOTTOM]
    assert diamond.live_count == 0


def test_refused_release_holds_back_the_descendants(diamond):
    produce_outputs(diamond, range(4))
    assert pass_audits(diamond, list(range(4)), may_release=lambda vertex: vertex != LEFT) == [TOP, RIGHT]
    assert pass_audits(diamond, [LEFT]) == [LEFT, BOTTOM]


def test_rollback_spares_ancestors_and_siblings_and_reruns_nothing_until_it_is_logged(diamond):
    produce_outputs(diamond, range(4))
    diamond.take_runnable()
    assert diamond.roll_back([LEFT]) == [LEFT, BOTTOM]
    assert list(diamond.states) == [PRODUCED, SUPERSEDED, PRODUCED, SUPERSEDED]
    assert diamond.take_runnable() == []
    diamond.reopen_tasks([LEFT, BOTTOM], 0)
    assert diamond.take_runnable() == [LEFT]
    produce_outputs(diamond, [LEFT, BOTTOM])
    assert list(diamond.attempt_numbers) == [1, 2, 1, 2]


def test_rollback_visits_a_running_join_once(diamond):
    produce_outputs(diamond, range(3))
    diamond.open_attempts([BOTTOM])
    assert diamond.roll_back([TOP]) == [TOP, LEFT, RIGHT, BOTTOM]
    assert (diamond.live_count, diamond.running_count) == (0, 0)


def test_rollback_reaches_adopted_consumers_of_an_attempt_without_an_output(diamond):
    for vertex in TOP, LEFT:
        diamond.adopt_attempt(vertex, 1 << TASK_BITS | vertex, b"")
    assert diamond.roll_back([TOP]) == [TOP, LEFT]
    assert list(diamond.missing_counts) == [0, 1, 1, 2]


def test_removed_input_is_missing_until_its_omission_is_confirmed(diamond):
    diamond.remove_edges([(BOTTOM, LEFT)])
    produce_outputs(diamond, [TOP, RIGHT, LEFT])
    assert BOTTOM not in diamond.take_runnable()
    diamond.confirm_omissions([BOTTOM])
    assert diamond.take_runnable() == [BOTTOM]
    assert list(diamond.get_inputs(BOTTOM)) == [RIGHT]


def test_chain_longer_than_the_recursion_limit_is_rolled_back_and_released():
    vertices = list(range(1500))
    table = build_table([[], *([vertex] for vertex in vertices[:-1])])
    produce_outputs(table, vertices)
    assert table.roll_back([0]) == vertices
    table.reopen_tasks(vertices, 0)
    produce_outputs(table, vertices)
    assert pass_audits(table, vertices) == vertices
