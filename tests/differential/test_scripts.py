"""Each script gives the same files under forerun as under plain bash, or fails with a message that names the cause."""

import json
import re
import stat
from hashlib import sha256

import pytest

from forerun import verify_ledger
from tests.differential import plain_bash
from tests.differential.cases import MODES, load_cases
from tests.harness.programs import require_programs

MAX_LITERAL_BYTES = 2000


def list_outputs(directory, outputs):
    """Yield the paths in directory that the `outputs` field of a task selects."""
    for output in outputs:
        if isinstance(output, str):
            yield directory / output
        elif "pattern" in output:
            yield from plain_bash.expand_pattern(output["pattern"], directory)
        elif (directory / output["path"]).exists():
            yield directory / output["path"]


def describe_files(root, paths):
    """Map each file and empty directory under paths to a comparable description. Symbolic links are followed."""
    descriptions = {}
    for path in paths:
        name = str(path.relative_to(root))
        if path.is_dir():
            descriptions |= describe_files(root, path.iterdir()) or {name: "empty directory"}
        elif path.is_file():
            content = path.read_bytes()
            if len(content) > MAX_LITERAL_BYTES:
                content = f"{len(content)} bytes with SHA-256 {sha256(content).hexdigest()}"
            descriptions[name] = ("executable", content) if path.stat().st_mode & stat.S_IXUSR else content
        else:
            descriptions[name] = "neither a file nor a directory"
    return descriptions


def read_failures(directory):
    return {each["id"]: each["message"] for each in json.loads((directory / "report.json").read_bytes())["failures"]}


def find_difference(case, plain_directory, mode_directory):
    """Return how forerun's outcome in mode_directory violates the expectation of case, or None."""
    script, failures = case.script, read_failures(mode_directory)
    for producer in case.tasks[:-1]:
        if producer["id"] in failures:
            return f"the producer failed: {failures[producer['id']]}"
    exported_directory = mode_directory / "results" / case.id
    actual = describe_files(exported_directory, exported_directory.glob("*"))
    if case.id in failures:
        # The message quotes the command, whose text must not satisfy the pattern.
        message = failures[case.id].replace(case.tasks[-1]["command"].strip(), "...")
        pattern = script.error or script.allowed_error
        if pattern is None or not re.search(pattern, message):
            return f"failed, and the expected error is {pattern!r}: {message}"
        return f"failed, but released {actual}" if actual else None
    if script.error is not None:
        return f"released {actual}, but the expected error is {script.error!r}"
    expected = describe_files(plain_directory, list_outputs(plain_directory, script.outputs))
    if names := sorted(name for name in expected | actual if expected.get(name) != actual.get(name)):
        return "\n".join(f"released {name!r} as {actual.get(name)!r}, not {expected.get(name)!r}" for name in names)
    if script.inspection is not None:
        expected_text = plain_bash.run_inspection(script.inspection, plain_directory)
        actual_text = plain_bash.run_inspection(script.inspection, exported_directory)
        if actual_text != expected_text:
            return f"the inspection printed {actual_text}, not {expected_text}"
    return None


@pytest.mark.parametrize(
    "case", [pytest.param(case, id=case.id, marks=require_programs(*case.list_programs())) for case in load_cases()]
)
def test_script_agrees_with_plain_bash(case, job_directory, plain_root):
    if not case.script.leaves_daemon:
        process = plain_bash.run_case(case, job_directory, plain_root)
        assert (process.returncode != 0) == (case.script.error is not None), f"plain bash: {process.stderr}"
    plain_directory = plain_bash.get_working_directory(plain_root, case.id)
    differences = {mode: find_difference(case, plain_directory, job_directory / mode) for mode in case.modes}
    if any(differences.values()):
        pytest.fail("\n".join(f"{mode}: {text}" for mode, text in differences.items() if text), pytrace=False)


@pytest.mark.parametrize("mode", MODES)
def test_every_task_ends_and_the_export_passes_verification(mode, job_directory):
    directory = job_directory / mode
    report = json.loads((directory / "report.json").read_bytes())
    assert report["committed_count"] + report["failed_count"] == report["task_count"]
    verification = verify_ledger(directory / "ledger.jsonl", directory / "results", partial=True)
    assert verification.passed, verification.differences
