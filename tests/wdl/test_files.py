"""The ways in which workflows name files: outputs equal miniwdl's, and the sink has nothing else."""

import pytest

from forerun import verify_ledger
from forerun.wdl import run_wdl
from tests.wdl.reference import read_paths, run_reference
from tests.wdl.test_workflows import write_wdl

# The WDL text, the number of jobs, and the names of the published files.
CASES = {
    "one_of_two_outputs": (
        """task make { command <<< echo 1 > a; echo 2 > b >>> output { File a = "a" File b = "b" } }
        workflow main { call make output { File a = make.a } }""",
        1,
        {"a"},
    ),
}


@pytest.mark.parametrize(("text", "job_count", "published_names"), CASES.values(), ids=CASES)
def test_outputs_equal_those_of_miniwdl(client, tmp_path, text, job_count, published_names):
    path = write_wdl(tmp_path, text)
    expected = run_reference(path, {}, tmp_path / "reference")

    result = run_wdl(path, {}, tmp_path, client=client, images=False)

    assert read_paths(result.outputs) == read_paths(expected)
    assert len(result.job_ids) == job_count
    assert {path.name for path in (result.directory / "calls").rglob("*") if path.is_file()} == published_names
    assert verify_ledger(result.directory / "ledger.jsonl", result.directory / "calls").passed
