"""`run_if` names one file. A pattern would match nothing, and skip every sample."""

import pytest

from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks


def compile_gate(output, path):
    gate = {"id": "qc", "command": "true", "outputs": [output]}
    return compile_tasks([gate, {"id": "call", "command": "true", "run_if": {"input": "qc", "exists": path}}])


@pytest.mark.parametrize(
    ("output", "path"),
    [
        ({"pattern": "*.ok", "optional": True}, "*.ok"),
        ({"pattern": "*.ok", "optional": True}, "s?.ok"),
        ({"pattern": "**"}, "s[12].ok"),
        ("reports", "reports/*.ok"),
    ],
)
def test_pattern_is_refused(output, path):
    with pytest.raises(InvalidInputError, match="cannot be a pattern"):
        compile_gate(output, path)


@pytest.mark.parametrize(
    ("output", "path"), [({"pattern": "*.ok"}, "s1.ok"), ({"path": "s[1].ok", "optional": True}, "s[1].ok")]
)
def test_literal_name_is_accepted(output, path):
    assert compile_gate(output, path).manifest.task_count == 2
