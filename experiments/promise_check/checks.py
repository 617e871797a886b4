"""Checks a recorded history. Each check yields (promise, description) for every violation."""

import itertools
import json
from collections import Counter
from dataclasses import dataclass

from .jobs import compute_digest

# -9 is the harness's own SIGKILL. `cancel` and `retry` exit 2 if the job's state does not allow them.
ALLOWED_EXIT_STATUSES = {
    "cluster": {0},
    "cluster_status": {0, 3},
    "submit": {0, 3, -9},
    "conflict": {2, 3},
    "probe": {3},
    "results": {0, 3},
    "status": {0, 3},
    "cancel": {0, 2, 3},
    "retry": {0, 2, 3},
    "delete": {0, 3},
    "status_after_delete": {0, 2},
    "logs": {0},
    "follow": {0, 1, 3, -9},
    "final": {0},
    "backup": {0, 3, -9},
    "final_backup": {0},
    "restore": {0},
    "restored": {0},
}


@dataclass
class SinkRead:
    start: float
    end: float
    lines: list
    is_complete: bool  # The read returned the whole sink at one revision.


def parse_read(event):
    if event["kind"] == "export":
        text, is_complete = event["ledger"], event["name"] != "follow"
    else:
        text, is_complete = event["stdout"], event["exit_status"] == 0
    return SinkRead(event["start"], event["end"], text.split("\n")[:-1], is_complete)


def check_record(record, expected_records, submit_start, reused_ids):
    task_id = record["id"]
    expected = expected_records.get(task_id)
    if expected is None:
        yield "P1", f"{task_id} is committed, but it or an ancestor cannot pass an audit"
        return
    omitted = expected["omitted_inputs"]
    input_digests = b"".join(
        bytes(32) if name in omitted else bytes.fromhex(expected_records[name]["digest"]) for name in expected["inputs"]
    )
    expected_fields = {
        "digest": expected["digest"],
        "inputs": expected["inputs"],
        "omitted_inputs": omitted or None,
        "input_digest": compute_digest(input_digests),
        "files": expected["files"] if expected["is_command"] else None,
        "published": expected["published"] or None,
    }
    for field, value in expected_fields.items():
        if record.get(field) != value:
            yield "P2", f"{task_id} has {field}={record.get(field)}, expected {value}"
    if record["worker"] == record["auditor"] or record["worker_domain"] == record["auditor_domain"]:
        yield "invariant 9", f"{task_id} was audited by its own worker or failure domain"
    if record["attempt"] <= expected["corrupt_attempts"]:
        yield "P1", f"{task_id} committed its corrupt attempt {record['attempt']}"
    delay_s = max((each for name, each in expected["delays_s"].items() if name not in reused_ids), default=0)
    if record["committed_at"] < submit_start + delay_s:
        yield "P1", f"{task_id} committed before an audit delay in its ancestry had passed"


def check_reads(reads, expected_records, submit_start):
    records = {line: json.loads(line) for line in {line for read in reads for line in read.lines}}
    reused_ids = {record["id"] for record in records.values() if "reused_from" in record}
    for record in records.values():
        yield from check_record(record, expected_records, submit_start, reused_ids)
    for task_id, record_count in Counter(record["id"] for record in records.values()).items():
        if record_count > 1:
            yield "P3", f"{task_id} has {record_count} different commit records"
    for read in reads:
        seen_ids = set()
        for record in map(records.get, read.lines):
            if record["id"] in seen_ids:
                yield "P3", f"{record['id']} appears twice in the read at {read.start}"
            if not seen_ids.issuperset(set(record["inputs"]).difference(record.get("omitted_inputs", ()))):
                yield "P1", f"{record['id']} appears without or before an input in the read at {read.start}"
            seen_ids.add(record["id"])
    for earlier, later in itertools.permutations(reads, 2):
        if later.is_complete and earlier.end < later.start and not set(earlier.lines) <= set(later.lines):
            yield "P1", f"the read at {later.start} lacks records of the read at {earlier.start}"


def check_exported_files(export, expected_records):
    published = {name: record for name, record in expected_records.items() if record["published"]}
    digests = {f"{name}/{path}": digest for name in published for path, digest in published[name]["files"].items()}
    for path, digest in export["files"].items():
        if digests.get(path) != digest:
            yield "P1", f"exported file {path} has wrong bytes or is not published"
    for task_id in (json.loads(line)["id"] for line in parse_read(export).lines):
        for path in published.get(task_id, {}).get("files", []):
            if f"{task_id}/{path}" not in export["files"]:
                yield "export", f"the {export['name']} ledger lists {task_id}, but {path} is missing"


def check_cancellations(events, reads):
    for cancel in (event for event in events if event["kind"] == "cancel" and event["exit_status"] == 0):
        retry_starts = [event["start"] for event in events if event["kind"] == "retry"]
        end = min((start for start in retry_starts if start > cancel["end"]), default=float("inf"))
        counts = {len(read.lines) for read in reads if read.is_complete and cancel["end"] < read.start < read.end < end}
        if len(counts) > 1:
            yield "cancel", f"the sink grew after cancel returned: {sorted(counts)} records"


def check_reports(events, reads, expected):
    for event in (event for event in events if event["kind"] == "status" and event["exit_status"] == 0):
        report = json.loads(event["stdout"])
        lower = max((len(read.lines) for read in reads if read.end < event["start"]), default=0)
        later_counts = [len(read.lines) for read in reads if read.is_complete and read.start > event["end"]]
        upper = min(later_counts, default=expected["task_count"])
        if not lower <= report["committed_count"] <= upper:
            yield "report", f"committed_count={report['committed_count']}, expected {lower} to {upper}"
        if report["input_mismatch_count"]:
            yield "invariant 3", f"input_mismatch_count={report['input_mismatch_count']}"
        for failure in report["failures"]:
            if failure["id"] != "failing":
                yield "P5", f"a task that can succeed has failed: {failure}"


def check_last_report(status, expected):
    report = json.loads(status["stdout"])
    expected_state = "failed" if expected["failing_ids"] else "succeeded"
    if report["state"] != expected_state:
        yield "P5", f"expected state {expected_state}: {report}"
    if [failure["id"] for failure in report["failures"]] != expected["failing_ids"]:
        yield "report", f"failures={report['failures']}, expected {expected['failing_ids']}"
    if report["committed_count"] != len(expected["records"]):
        yield "P2", f"committed_count={report['committed_count']}, expected {len(expected['records'])}"


def check_final_state(events, expected):
    final = {event["kind"]: event for event in events if event.get("is_final")}
    if "follow" not in final or final["status"]["exit_status"] != 0:
        yield "P4", "the job is not readable after the faults stopped"
        return
    if violations := list(check_last_report(final["status"], expected)):
        yield from violations
        return
    if (exit_status := final["follow"]["exit_status"]) != bool(expected["failing_ids"]):
        yield "exit status", f"results --follow exited {exit_status} with failures {expected['failing_ids']}"
    last_exports = {event["name"]: event for event in events if event["kind"] == "export"}
    for name, export in last_exports.items():
        line_count = len(parse_read(export).lines)
        if line_count != len(expected["records"]):
            yield "P2", f"the {name} ledger has {line_count} records, expected {len(expected['records'])}"


def check_job(events, expected):
    submit_start = min(event["start"] for event in events if event["kind"] == "submit")
    reads = [parse_read(event) for event in events if event["kind"] in ("results", "export")]
    yield from check_reads(reads, expected["records"], submit_start)
    for export in (event for event in events if event["kind"] == "export"):
        yield from check_exported_files(export, expected["records"])
    yield from check_cancellations(events, reads)
    yield from check_reports(events, reads, expected)
    if any(event["kind"] == "status_after_delete" and event["exit_status"] == 2 for event in events):
        statuses = [event for event in events if event["kind"] == "status" and event["exit_status"] == 0]
        yield from check_last_report(statuses[-1], expected) if statuses else [("P5", "no status was ever read")]
        return
    if any(event["kind"] == "delete" and event["exit_status"] == 0 for event in events):
        yield "delete", "the job exists after its deletion was acknowledged"
    yield from check_final_state(events, expected)


def check_task_logs(events, expected_records, stdout_by_execution):
    """stdout is random, so it identifies an execution. stdout_by_execution spans all jobs."""
    exports = [parse_read(event) for event in events if event["kind"] == "export" and event["name"] == "final"]
    records = {record["id"]: record for read in exports for record in map(json.loads, read.lines)}
    for event in (event for event in events if event["kind"] == "logs" and event["exit_status"] == 0):
        logs = json.loads(event["stdout"])
        record, stderr = records.get(logs["id"], {}), expected_records[logs["id"]]["stderr"]
        if (logs["worker"], logs["stderr"], bool(logs["stdout"])) != (record.get("worker"), stderr, bool(stderr)):
            yield "logs", f"{logs} does not match the commit record {record}"
        execution = record.get("reused_from", event["job_id"]), logs["id"]
        if stdout_by_execution.setdefault(execution, logs["stdout"]) != logs["stdout"]:
            yield "logs", f"two reads of the stdout of {execution} differ"


def check_operations(history):
    outages = [event for event in history if event["kind"] == "fault" and not event["has_majority"]]
    for event in history:
        if event["kind"] == "unexpected_exit":
            yield "node", f"{event['name']} exited without a signal before {event['end']}"
        if event["kind"] == "stores_not_ready":
            yield "P5", "a restarted store did not become ready"
        if "exit_status" not in event:
            continue
        description = f"{event['arguments']} at {event['start']} exited {event['exit_status']}: {event['stderr']}"
        if event["exit_status"] not in ALLOWED_EXIT_STATUSES[event["kind"]] or "Traceback" in event["stderr"]:
            yield "exit status", description
        is_in_outage = any(outage["start"] < event["start"] and event["end"] < outage["end"] for outage in outages)
        if is_in_outage and event["exit_status"] == 0:
            yield "P4", f"without a majority, {description}"
        if event["kind"] == "probe" and event["end"] - event["start"] > 30:
            yield "P4", f"after more than 30 s, {description}"


def check_logs(log_directory):
    for path in sorted(log_directory.glob("*")):
        for line in path.read_text(errors="replace").splitlines():
            if '"critical"' in line.lower() or "traceback" in line.lower():
                yield "log", f"{path.name}: {line}"


def read_history(root):
    return [json.loads(line) for line in (root / "history.jsonl").read_text().splitlines()]


def check_history(root, history):
    unverified_digests = {digest for event in history if event["kind"] == "checkpoints" for digest in event["digests"]}
    yield from check_operations(history)
    yield from check_logs(root / "cluster" / "logs")
    stdout_by_execution = {}
    for job_id in (event["job_id"] for event in history if event["kind"] == "job"):
        expected = json.loads((root / "jobs" / job_id / "expected.json").read_text())
        events = [event for event in history if event.get("job_id") == job_id]
        log_violations = check_task_logs(events, expected["records"], stdout_by_execution)
        for promise, description in itertools.chain(check_job(events, expected), log_violations):
            yield promise, f"{job_id}: {description}"
        unverified_digests.difference_update(*(record["files"].values() for record in expected["records"].values()))
    for digest in sorted(unverified_digests):
        yield "invariant 6", f"a store holds the checkpoint {digest}, which is no correct output"


def count_coverage(history):
    """Count what the run exercised, because a run without faults or commits shows nothing."""
    counts = Counter()
    for event in history:
        counts[event["kind"] + (f" exit {event['exit_status']}" if "exit_status" in event else "")] += 1
        counts["damaged store files"] += len(event.get("paths", ()))
        for text in ("omitted_inputs", "large_files", "upload") if event.get("name") == "final" else ():
            counts[f"ledgers with {text}"] += f'"{text}"' in event["ledger"]
        counts["checkpoint files"] += len(event.get("digests", ()))
        counts["workers killed in a drain"] += len(event.get("undrained", ()))
        counts["huge jobs"] += event.get("shape") == "huge"
        if event["kind"] == "fault":
            counts.update(f"{name.split('-')[0]} {action}" for name, action in event["actions"].items())
            counts.update({"all nodes killed": event["is_total"], "majority down": not event["has_majority"]})
        if event["kind"] == "status" and event.get("is_final") and event["exit_status"] == 0:
            counts.update({key: value for key, value in json.loads(event["stdout"]).items() if key.endswith("_count")})
    return dict(sorted((+counts).items()))
