"""Checks histories against the promises in docs/guarantees.md: python -m tests.faults.checker HISTORY...

Expected results come from the sequential evaluator in check_ledger, which shares no code with the cluster.
"""

import sys
import tempfile
from collections import Counter, defaultdict, deque
from math import inf
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import asdict

from forerun.workloads import check_ledger
from tests.faults.history import SCHEDULERS, HistoryFile, Isolation, Operation
from tests.harness.support import write_job_file

PROMISE_BY_KIND = {
    "committed without its inputs": "P1",
    "committed before its audit": "P1",
    "audited on the same worker": "P1",
    "audited in the same failure domain": "P1",
    "corrupt attempt committed": "P1",
    "commit retracted": "P1",
    "file of an uncommitted task": "P1",
    "file missing": "P1",
    "unknown task": "P2",
    "wrong digest": "P2",
    "wrong file": "P2",
    "succeeded with an uncommitted task": "P2",
    "committed twice": "P3",
    "commit replaced": "P3",
    "committed after the job ended": "P3",
    "final state changed": "P3",
    "appended after the close": "P3",
    "ended before the close": "P4",
    "recorded job refused": "P4",
    "answered without a majority": "P4",
    "committed without a majority": "P4",
    "job did not finish": "P5",
}


class Violation(NamedTuple):
    promise: str
    kind: str
    job_id: str
    subject: str  # A task id, a path, a job state or an operation kind.


def find_violations(events):
    """Return the violations in a history that ends with a status and a read of every job that exists."""
    isolations = [event for event in events if isinstance(event, Isolation)]
    operations_by_job = defaultdict(list)
    for event in sorted(events, key=lambda event: event.started_at):
        if isinstance(event, Operation):
            operations_by_job[event.job_id].append(event)
    return sorted(
        Violation(PROMISE_BY_KIND[kind], kind, job_id, subject)
        for job_id, operations in operations_by_job.items()
        for kind, subject in set(_check_job(operations, isolations))
    )


def _check_job(operations, isolations):
    submission = next(operation for operation in operations if operation.kind == "submit")
    appends = [each for each in operations if each.kind == "append" and each.outcome != "refused"]
    lines = list({line["id"]: line for each in (submission, *appends) for line in each.tasks}.values())
    acknowledged = [submission, *(each for each in appends if each.outcome == "ok")]
    with tempfile.TemporaryDirectory() as directory:
        tasks = check_ledger.load_job(write_job_file(Path(directory, "job.jsonl"), lines))
    expected = check_ledger.Expectation.compute(tasks)
    reads = [operation for operation in operations if operation.records is not None]
    for read in reads:
        yield from _check_read(read, tasks, expected, submission.started_at)
    yield from _check_read_order(reads)
    yield from _check_files(operations, reads, lines, tasks, expected)
    yield from _check_job_end(operations, reads, {line["id"] for each in acknowledged for line in each.tasks})
    if submission.is_open:
        yield from _check_close(operations, appends)
    yield from _check_acknowledgement(operations)
    for isolation in isolations:
        yield from _check_isolation(isolation, operations)


def _get_task_ids(read):
    return {record.id for record in read.records}


def _check_read(read, tasks, expected, submitted_at):
    lines = ({name: value for name, value in asdict(record).items() if value is not None} for record in read.records)
    for kind, task_id in check_ledger.find_record_violations(expected, lines):
        if kind != check_ledger.NOT_COMMITTED:
            yield kind, task_id
    committed = _get_task_ids(read)
    for task_id in committed & tasks.keys():
        if not committed.issuperset(tasks[task_id].inputs):
            yield "committed without its inputs", task_id
        if read.ended_at < submitted_at + tasks[task_id].audit_delay_ms / 1000:
            yield "committed before its audit", task_id


def _check_read_order(reads):
    """All reads agree on each task's record, and a read includes every read that ended before it started."""
    record_counts = Counter(record.id for record in {record for read in reads for record in read.records})
    yield from (("commit replaced", task_id) for task_id, count in record_counts.items() if count > 1)
    pending = deque(sorted(reads, key=lambda read: read.ended_at))
    released = set()
    for read in reads:
        while pending[0].ended_at < read.started_at:
            released |= _get_task_ids(pending.popleft())
        if read.outcome == "ok":  # A killed export leaves only a prefix of its ledger.
            yield from (("commit retracted", task_id) for task_id in released - _get_task_ids(read))


def _check_files(operations, reads, lines, tasks, expected):
    consumed = {input_id for task in tasks.values() for input_id in task.inputs}
    lines = [line for line in lines if expected.digests[line["id"]] != check_ledger.SKIPPED_DIGEST]
    published = {
        f"{line['id']}/output": line["id"]
        for line in lines
        if line.get("publish", line["id"] not in consumed and not line.get("keep"))
    }
    for export in (operation for operation in operations if operation.files is not None):
        next_read = next((read for read in reads if read.outcome == "ok" and read.started_at > export.ended_at), None)
        committed = _get_task_ids(next_read) if next_read else expected.digests
        for path, digest in export.files.items():
            if path not in published or digest != expected.digests[published[path]].hex():
                yield "wrong file", path
            elif published[path] not in committed:
                yield "file of an uncommitted task", path
        for record in export.records or ():
            if (path := f"{record.id}/output") in published and path not in export.files:
                yield "file missing", path


def _check_job_end(operations, reads, task_ids):
    ends = [operation for operation in operations if operation.state not in (None, "running")]
    if not ends:
        if any(operation.outcome == "ok" for operation in operations):
            yield "job did not finish", "running"
        return
    end = min(ends, key=lambda operation: operation.ended_at)
    was_cancelled = any(operation.kind == "cancel" and operation.started_at < end.ended_at for operation in operations)
    if end.state != "succeeded" and not (end.state == "cancelled" and was_cancelled):
        yield "job did not finish", end.state
    for operation in operations:
        if operation.started_at > end.ended_at and operation.state not in (None, end.state):
            yield "final state changed", operation.state
    final_reads = [_get_task_ids(read) for read in reads if read.started_at > end.ended_at and read.outcome == "ok"]
    for committed in final_reads:
        yield from (("committed after the job ended", task_id) for task_id in committed - final_reads[0])
        if end.state == "succeeded":
            yield from (("succeeded with an uncommitted task", task_id) for task_id in task_ids - committed)


def _check_close(operations, appends):
    """Only a close lets the job succeed or fail. After it, only the repetition of an earlier append is accepted."""
    closes = [operation for operation in operations if operation.kind == "close"]
    for operation in operations:
        if operation.state in ("succeeded", "failed") and all(each.started_at > operation.ended_at for each in closes):
            yield "ended before the close", operation.state
    closed_at = min((each.ended_at for each in closes if each.outcome == "ok"), default=inf)
    earlier = [each.tasks for each in appends if each.started_at < closed_at]
    for append in appends:
        if append.outcome == "ok" and append.tasks not in earlier:
            yield "appended after the close", append.tasks[0]["id"]


def _check_acknowledgement(operations):
    """Once any reply has shown that the job exists, no operation on it is refused, but for a late, new append."""
    reply_times = [operation.ended_at for operation in operations if operation.outcome == "ok"]
    ends_at = min((each.started_at for each in operations if each.kind in ("close", "cancel")), default=inf)
    appended = [each.tasks for each in operations if each.kind == "append" and each.outcome == "ok"]
    for operation in operations:
        if operation.kind == "append" and operation.ended_at > ends_at and operation.tasks not in appended:
            continue
        if operation.outcome == "refused" and reply_times and operation.started_at > min(reply_times):
            yield "recorded job refused", operation.kind


def _check_isolation(isolation, operations):
    for operation in operations:
        if not isolation.started_at < operation.started_at <= operation.ended_at < isolation.ended_at:
            continue
        if operation.client in isolation.names and operation.outcome != "unknown":
            yield "answered without a majority", operation.kind
        if SCHEDULERS in isolation.names:
            for record in operation.records or ():
                if record.committed_at > isolation.started_at:  # The time at which the scheduler sent the batch.
                    yield "committed without a majority", record.id


def summarize_history(events):
    operations = [event for event in events if isinstance(event, Operation)]
    return {
        "jobs": len({operation.job_id for operation in operations}),
        "commits": len({(each.job_id, record.id) for each in operations for record in each.records or ()}),
        "files": len({(each.job_id, path) for each in operations for path in each.files or ()}),
        "isolations": len(events) - len(operations),
        **Counter(sorted(f"{operation.kind} {operation.outcome}" for operation in operations)),
    }


def main():
    events = [event for argument in sys.argv[1:] for event in HistoryFile(Path(argument)).read_events()]
    violations = find_violations(events)
    for violation in violations[:20]:
        print(*violation)
    print(f"violation_count={len(violations)}", summarize_history(events))
    return 1 if violations or not events else 0


if __name__ == "__main__":
    sys.exit(main())
