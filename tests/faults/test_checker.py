"""Shows that the history checker accepts legal histories and detects each kind of violation."""

import logging
import shutil
import subprocess
import sys
from contextlib import closing
from hashlib import sha256, shake_256

import pytest
from msgspec.structs import replace

from forerun.cluster.logs import create_log_handler
from tests.faults.checker import PROMISE_BY_KIND, find_violations
from tests.faults.history import SCHEDULERS, HistoryFile, Isolation, Operation, Record
from tests.faults.load import create_task
from tests.faults.recorder import retry_operation
from tests.harness.cluster import REPOSITORY

TASKS = [create_task("a", audit_delay_ms=5000, corrupt_attempts=1), create_task("b", ["a"])]
OUTPUT_A = shake_256(b"a\0").digest(32)
OUTPUT_B = shake_256(b"b\0" + OUTPUT_A).digest(32)
RECORD_A = Record("a", 2, sha256(OUTPUT_A).hexdigest(), "worker-0", "worker-1", committed_at=8)
RECORD_B = Record("b", 1, sha256(OUTPUT_B).hexdigest(), "worker-1", "worker-0", committed_at=18)
FILES = {"b/output": RECORD_B.digest}


def create_operation(kind, started_at, duration_s=1, outcome="ok", **fields):
    return Operation("client", kind, "job", started_at, started_at + duration_s, outcome, **fields)


def create_read(started_at, *records, **fields):
    return create_operation("export" if "files" in fields else "read", started_at, records=list(records), **fields)


SUBMIT = create_operation("submit", 0, tasks=TASKS)
SUCCESS = create_operation("status", 30, state="succeeded")
CANCEL = create_operation("cancel", 12, state="cancelled")

OPEN = create_operation("submit", -1, tasks=[TASKS[0] | {"keep": True}], is_open=True)
APPEND = create_operation("append", 2, tasks=TASKS[1:])
CLOSE = create_operation("close", 4)

LEGAL_HISTORIES = {
    "append": [OPEN, APPEND, CLOSE, SUCCESS, create_read(40, RECORD_A, RECORD_B, files=FILES)],
    "append is repeated after the close": [OPEN, APPEND, CLOSE, replace(APPEND, started_at=8, ended_at=9), SUCCESS],
    "append after the close is refused": [
        OPEN,
        CLOSE,
        create_operation("append", 8, 1, "refused", tasks=TASKS[1:]),
        SUCCESS,
    ],
    "unanswered append is lost": [OPEN, replace(APPEND, outcome="unknown"), CLOSE, SUCCESS, create_read(40, RECORD_A)],
    "success": [SUBMIT, create_read(10, RECORD_A), SUCCESS, create_read(40, RECORD_A, RECORD_B, files=FILES)],
    "cancellation": [SUBMIT, CANCEL, create_read(20, RECORD_A), create_read(30, RECORD_A)],
    "unanswered cancellation": [
        SUBMIT,
        create_operation("cancel", 12, outcome="unknown"),
        replace(SUCCESS, state="cancelled"),
    ],
    "unanswered submission is lost": [replace(SUBMIT, outcome="unknown"), create_operation("read", 9, 1, "refused")],
    "unanswered submission takes effect late": [
        replace(SUBMIT, outcome="unknown"),
        create_operation("read", 9, outcome="refused"),
        SUCCESS,
    ],
    "concurrent reads": [SUBMIT, create_read(7, RECORD_A, duration_s=3), create_read(7.5, duration_s=9), SUCCESS],
    "killed export": [SUBMIT, create_read(10, RECORD_A), create_read(20, files=FILES, outcome="unknown"), SUCCESS],
    "operations overlap an isolation": [
        SUBMIT,
        Isolation(["client", SCHEDULERS], 0.5, 10.5),
        create_read(10, RECORD_A),
        SUCCESS,
    ],
}

# Each history also contains SUBMIT, which OPEN precedes.
ILLEGAL_HISTORIES = [
    ("committed without its inputs", [create_read(20, RECORD_B), SUCCESS]),
    ("committed before its audit", [create_read(2, RECORD_A), SUCCESS]),
    ("audited on the same worker", [create_read(10, replace(RECORD_A, auditor="worker-0")), SUCCESS]),
    (
        "audited in the same failure domain",
        [create_read(10, replace(RECORD_A, worker_domain="host", auditor_domain="host")), SUCCESS],
    ),
    ("corrupt attempt committed", [create_read(10, replace(RECORD_A, attempt=1)), SUCCESS]),
    ("commit retracted", [create_read(10, RECORD_A), replace(create_read(12), client="other"), SUCCESS]),
    (
        "file of an uncommitted task",
        [create_read(10, files=FILES, outcome="unknown"), create_read(12, RECORD_A), SUCCESS],
    ),
    ("file missing", [create_read(20, RECORD_A, RECORD_B, files={}), SUCCESS]),
    ("unknown task", [create_read(10, replace(RECORD_A, id="c")), SUCCESS]),
    ("wrong digest", [create_read(10, replace(RECORD_A, digest=RECORD_B.digest)), SUCCESS]),
    ("wrong file", [create_read(20, RECORD_A, RECORD_B, files={"b/output": RECORD_A.digest}), SUCCESS]),
    ("wrong file", [create_read(20, RECORD_A, files={"a/output": RECORD_A.digest}), SUCCESS]),
    ("succeeded with an uncommitted task", [SUCCESS, create_read(40, RECORD_A)]),
    ("committed twice", [create_read(10, RECORD_A, RECORD_A), SUCCESS]),
    ("commit replaced", [create_read(10, RECORD_A), create_read(12, replace(RECORD_A, attempt=3)), SUCCESS]),
    ("committed after the job ended", [CANCEL, create_read(14, RECORD_A), create_read(20, RECORD_A, RECORD_B)]),
    ("succeeded with an uncommitted task", [OPEN, APPEND, CLOSE, SUCCESS, create_read(40, RECORD_A)]),
    ("appended after the close", [OPEN, CLOSE, replace(APPEND, started_at=8, ended_at=9), SUCCESS]),
    ("ended before the close", [OPEN, APPEND, SUCCESS]),
    ("recorded job refused", [OPEN, replace(APPEND, outcome="refused"), CLOSE, SUCCESS]),
    ("final state changed", [CANCEL, SUCCESS]),
    ("recorded job refused", [create_operation("read", 9, outcome="refused"), SUCCESS]),
    ("answered without a majority", [Isolation(["client"], -1, 5), SUCCESS]),
    ("committed without a majority", [Isolation([SCHEDULERS], 5, 15), create_read(10, RECORD_A), SUCCESS]),
    ("job did not finish", [replace(SUCCESS, state="running")]),
    ("job did not finish", [replace(SUCCESS, state="failed")]),
    ("job did not finish", [replace(SUCCESS, state="cancelled")]),
]


def find_violation_kinds(events, directory):
    history = HistoryFile(directory / "history.jsonl")
    for event in events:
        history.append_event(event)
    return {violation.kind for violation in find_violations(history.read_events())}


@pytest.mark.parametrize("name", LEGAL_HISTORIES)
def test_legal_history_is_accepted(tmp_path, name):
    assert find_violation_kinds(LEGAL_HISTORIES[name], tmp_path) == set()


@pytest.mark.parametrize(("expected_kind", "events"), ILLEGAL_HISTORIES)
def test_violation_is_detected(tmp_path, expected_kind, events):
    assert find_violation_kinds([SUBMIT, *events], tmp_path) == {expected_kind}


@pytest.mark.parametrize(
    ("exists", "digest", "files", "expected_kinds"),
    [
        ("passed", sha256(b"skipped").hexdigest(), {}, set()),
        ("passed", RECORD_B.digest, FILES, {"wrong digest", "wrong file"}),
        ("output", RECORD_B.digest, FILES, set()),
        ("output", sha256(b"skipped").hexdigest(), {}, {"wrong digest", "file missing"}),
    ],
)
def test_task_must_be_skipped_exactly_if_its_gate_lacks_the_file(tmp_path, exists, digest, files, expected_kinds):
    submit = replace(SUBMIT, tasks=[TASKS[0], TASKS[1] | {"run_if": {"input": "a", "exists": exists}}])
    export = create_read(40, RECORD_A, replace(RECORD_B, digest=digest), files=files)

    assert find_violation_kinds([submit, SUCCESS, export], tmp_path) == expected_kinds


def test_every_kind_of_violation_has_an_example():
    assert {kind for kind, _ in ILLEGAL_HISTORIES} == PROMISE_BY_KIND.keys()


def test_real_loss_of_every_store_is_detected(run_cluster):
    with pytest.raises(AssertionError, match="recorded job refused"), run_cluster(worker_count=2) as cluster:
        client = cluster.connect_client("client")
        retry_operation(client.submit_job, "job", [create_task("task")])
        client.finish_job("job")
        cluster.kill_nodes(*cluster.nodes)
        for name in cluster.stores:
            shutil.rmtree(cluster.get_data_dir(name))
        cluster.start_nodes(*cluster.nodes, bootstrap=True)


def test_critical_log_entry_is_detected(run_cluster):
    with pytest.raises(AssertionError, match="seeded alarm"), run_cluster(worker_count=2) as cluster:
        cluster.start_load(client_count=1)
        with closing(create_log_handler("scheduler-0", cluster.directory / "scheduler-0.log")) as handler:
            handler.emit(logging.makeLogRecord({"levelname": "CRITICAL", "msg": "seeded alarm"}))


def test_log_line_that_is_not_json_is_detected(open_cluster):
    with (
        pytest.raises(AssertionError, match="Exception in thread"),
        open_cluster(worker_count=0) as cluster,
        open(cluster.directory / "scheduler-0.log", "a") as log,
    ):
        log.write("Exception in thread Thread-1:\n")


@pytest.mark.parametrize(("variable", "expected_summary"), [("", "1 skipped"), ("true", "1 failed")])
def test_skipped_fault_test_fails_in_continuous_integration(tmp_path, variable, expected_summary):
    test = "tests/faults/test_partitions.py::test_minority_with_every_scheduler_and_worker_commits_nothing"
    command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "--basetemp", tmp_path, test]
    environment = {"CI": variable, "PATH": str(tmp_path)}  # The test finds none of the programs that it needs.
    process = subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True, check=False)
    assert expected_summary in process.stdout
