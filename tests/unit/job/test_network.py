"""The task field `network`."""

import pytest

from forerun import InvalidInputError, Job
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.job.format.graph import NETWORK_FLAG
from forerun.job.format.spec import decode_spec


def decode_tasks(job):
    """Return the spec of each task, and whether the task has NETWORK_FLAG."""
    graph = decode_graph(job.blobs[job.manifest.graph_digests[0]])
    specs = [graph.specs[start:end] for start, end in zip(graph.spec_offsets, graph.spec_offsets[1:], strict=False)]
    return [(decode_spec(spec), bool(flags & NETWORK_FLAG)) for spec, flags in zip(specs, graph.flags, strict=True)]


@pytest.mark.parametrize("fields", [{}, {"files": {"reads": "reads"}}, {"mounts": ["/opt"], "entrypoint": True}])
def test_only_the_declaring_task_has_the_network(tmp_path, fields):
    (tmp_path / "reads").touch()
    expected = {"a": False, "b": True, "c": False}
    tasks = [{"id": task_id, "command": "true", "network": value, **fields} for task_id, value in expected.items()]
    decoded = decode_tasks(compile_tasks(tasks, base_directory=tmp_path))
    assert {spec.id: spec.network for spec, _ in decoded} == expected
    assert {spec.id: has_flag for spec, has_flag in decoded} == expected


def test_only_a_true_value_changes_the_content_digest():
    absent, false, true = (
        compile_tasks([{"id": "a", "command": "true", **fields}]).manifest.content_digest
        for fields in ({}, {"network": False}, {"network": True})
    )
    assert absent == false != true


def test_synthetic_task_cannot_have_the_network():
    with pytest.raises(InvalidInputError, match="a synthetic task cannot have `network`"):
        compile_tasks([{"id": "a", "synthetic": {}, "network": True}])


def test_builder_keyword_is_the_field_unless_the_command_has_that_placeholder():
    job = Job()
    job.add_command("download", "curl {url}", url="x", network=True)
    job.add_command("plot", "plot {network}", network="genes")
    decoded = {spec.command: has_flag for spec, has_flag in decode_tasks(job.compile())}
    assert decoded == {"curl x": True, "plot genes": False}
    with pytest.raises(InvalidInputError, match="network: expected True or False; found 'genes'"):
        job.add_command("typo", "plot {net}", network="genes")
