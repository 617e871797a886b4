from types import SimpleNamespace

import pytest

from forerun.client.failures import describe_cause, select_failures
from forerun.client.report import Failure, FailureCause
from forerun.worker.command.failure import format_failure


def create_failure(group, step, stderr, exit_status=1):
    result = SimpleNamespace(exit_status=exit_status, stdout_text="", stderr_text=stderr)
    message, task_id = format_failure("the command failed", f"tool {group}", result), f"{group}/{step}"
    return Failure(task_id, 3, "worker-1", message, group, 0, describe_cause(message, task_id, group))


@pytest.mark.parametrize(
    ("stderr", "expected_end"),
    [
        ("", ""),
        ("reading\ncannot open /data/al.bam at offset 0x1f00\ncleaning up\n", ": cannot open /data/*.bam at offset *"),
        ("java.io.IOException: also bad\n\tat Reader.fail(Reader.java:12)\n", ": java.io.IOException: also bad"),
        ("50%\r100%\rdone at 12:00:07", ": done at *"),
    ],
)
def test_cause_is_the_last_error_line_without_names_and_numbers(stderr, expected_end):
    assert create_failure("al", "call", stderr).cause == f"the command failed (exit status 1){expected_end}"


def test_failures_are_searched_and_ordered_by_the_frequency_of_their_causes():
    rare = create_failure("bob", "qc", "Contaminated", 2)
    common = [create_failure(name, f"call/chr{index}", f"{name} is truncated") for index, name in enumerate("xyz")]

    selection = select_failures([rare, *common], "")

    assert selection.failures == [*common, rare]
    assert selection.causes[0] == FailureCause(
        "the command failed (exit status 1): * is truncated", 3, {"call/chr*": 3}
    )
    assert select_failures([rare, *common], "CONTAMIN").failures == [rare]
    assert select_failures([rare, *common], "y/call").failures == [common[1]]
