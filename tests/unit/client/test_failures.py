from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from forerun.client.reading.catalog import JobCatalog
from forerun.client.status.failures import FailureLog, describe_cause, select_failures
from forerun.client.status.report import Failure, FailureCause
from forerun.job.compile.compiler import compile_tasks
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure
from forerun.worker.command.failure import format_failure
from tests.harness.coroutines import run_async


def create_failure(group, step, stderr, exit_status=1):
    result = SimpleNamespace(exit_status=exit_status, stdout_text="", stderr_text=stderr)
    message, task_id = format_failure("the command failed", f"tool {group}", result), f"{group}/{step}"
    return Failure(task_id, 3, "worker-1", message, group, 0, describe_cause(message, task_id, group), "call/chr*")


@pytest.mark.parametrize(
    ("stderr", "expected_end"),
    [
        ("", ""),
        ("reading\ncannot open /data/al.bam at offset 0x1f00\ncleaning up\n", ": cannot open /data/*.bam at offset *"),
        ("java.io.IOException: also bad\n\tat Reader.fail(Reader.java:12)\n", ": java.io.IOException: also bad"),
        (
            "\x1b[01;31m\x1b[KERROR\x1b[m\x1b(B: \x1b]8;;file:///al\x1b\\no index\x1b]8;;\a\n\x1b[0m\n",
            ": ERROR: no index",
        ),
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


@run_async
async def test_failure_log_reads_only_failure_batches_unless_an_entry_has_version_1():
    compiled = compile_tasks([{"id": f"t{index}", "synthetic": {}} for index in range(6)])
    batches = {index: CommitBatch(2 if index else 1, failures=[TaskFailure(index, 1, "", "")]) for index in range(6)}
    entries = [LogEntry("unreadable", None, str(index)) for index in range(5)] + [LogEntry("5", None)]
    sink = SimpleNamespace(
        read_blob=AsyncMock(side_effect=compiled.blobs.get),
        read_log_entries=AsyncMock(side_effect=lambda job, starts: {0: entries[starts[0] : log_length]}),
        read_batches=AsyncMock(side_effect=lambda digests: [batches[int(digest)] for digest in digests]),
    )
    job = SimpleNamespace(partition_count=1, task_count=6, manifest_digest=compiled.manifest_digest)
    log = FailureLog(sink, JobCatalog(sink, job, [compiled.manifest]), run=2)

    log_length = 5
    assert list(await log.read_failures([PartitionSummary(failed_count=4)], max_count=2)) == [1, 2]
    assert list(await log.read_failures([PartitionSummary(failed_count=4)])) == [1, 2, 3, 4]
    log_length = 6
    assert (await log.read_failures([PartitionSummary(failed_count=5)]))[5].id == "t5"
