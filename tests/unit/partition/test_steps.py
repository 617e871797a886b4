"""The grouping of tasks into steps, and the attribution of errors by the evidence of a step."""

import pytest

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.messages.worker import PRIMARY, ErrorKind
from forerun.partition.failures.attribution import CapableWorker, attribute_errors
from forerun.partition.failures.retries import Site, TaskHistory
from forerun.partition.state.specs import SpecTable
from forerun.partition.state.steps import Step, StepTable


def list_steps(lines):
    compiled = compile_tasks([{"synthetic": {}, **line} for line in lines])
    graph = decode_graph(compiled.blobs[compiled.manifest.graph_digests[0]])
    table, specs, steps = StepTable(graph), SpecTable(graph), {}
    for vertex in range(graph.task_count):
        steps.setdefault(table.get_step(vertex), []).append(specs.read_task_id(vertex))
    return sorted(map(sorted, steps.values()))


@pytest.mark.parametrize("prefix", ["s", "é" * 12, "long/" * 50])
def test_ids_that_differ_only_in_digits_form_a_step(prefix):
    steps = [sorted(f"{prefix}{10**power}/{name}" for power in range(8)) for name in ("qc", "trim")]
    assert list_steps([{"id": task_id} for step in steps for task_id in step]) == steps


def test_samples_without_numbers_are_grouped_by_level_and_resources():
    names = ["alice", "bob", "carol", "dave"]
    lines = [{"id": f"{name}/align", "memory_mb": 8000} for name in names]
    lines += [{"id": f"{name}/call", "inputs": [f"{name}/align"]} for name in names]
    lines += [{"id": f"{name}/qc"} for name in names]
    assert list_steps(lines) == [[f"{name}/{step}" for name in names] for step in ("align", "call", "qc")]


@pytest.mark.parametrize(
    ("passing", "other_tools", "absent", "faulty", "expected"),
    [
        pytest.param("ab", "", "", "", ("cd", False), id="siblings pass where it failed"),
        pytest.param("cd", "", "", "", ("cd", False), id="siblings pass only elsewhere"),
        pytest.param("ab", "d", "", "", ("d", False), id="a host has other programs"),
        pytest.param("", "", "", "", ("cd", False), id="all hosts are alike"),
        pytest.param("", "d", "cd", "", ("", False), id="the host with other programs is gone"),
        pytest.param("ab", "d", "cd", "", ("", True), id="it is gone, but siblings pass"),
        pytest.param("cd", "", "cd", "ab", ("", False), id="only hosts that failed correct siblings remain"),
    ],
)
def test_attribution_of_errors_on_two_of_four_hosts(passing, other_tools, absent, faulty, expected):
    history, step = TaskHistory(), Step([])
    for name in "ab":
        history.record_machine(Site(name, name), b"usual")
        history.record_error(1, PRIMARY, Site(name, name), ErrorKind.TASK_FAILED, is_inconclusive=False)
    step.retries.verdict_counts.update(dict.fromkeys(passing, 1))
    step.add_faulty_domains(set(faulty))
    workers = [CapableWorker(Site(each, each), each not in absent, 600 if each in absent else None) for each in "abcd"]
    tools = {name: b"other" if name in other_tools else b"usual" for name in "abcd"}

    assert attribute_errors(history, step, workers, tools, is_omissible=True) == (set(expected[0]), expected[1])
