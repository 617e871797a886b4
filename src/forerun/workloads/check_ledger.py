"""Check a ledger against a sequential, fault-free evaluation of a synthetic, `lab` or `panel` job.

Run as `python -m forerun.workloads.check_ledger JOB_FILE LEDGER`. Imports nothing from the rest of forerun, so that
one bug cannot affect both. Exits 1 on any violation. With --slots it also prints the floor: a lower bound on the
makespan of any scheduler on that many slots, even with no failed audit.
"""

import argparse
import gzip
import hashlib
import re
import sys
from codecs import BOM_UTF8
from collections import Counter
from collections.abc import Iterable, Iterator
from graphlib import TopologicalSorter
from itertools import chain
from pathlib import Path
from typing import Any, NotRequired, Self, TypedDict

import msgspec

LEDGER_CHUNK_BYTES = 1 << 16
NOT_COMMITTED = "not committed"
LAB_COMMAND = re.compile(r"sleep ([0-9.]+) .* head -qc ([0-9]+).* -xoflen ([0-9]+) ")
SKIPPED_DIGEST = hashlib.sha256(b"skipped").digest()
LAB_LISTING_PREFIX = b"output\0\0"  # The path and the executable bit of a lab command's only file.


class Work(msgspec.Struct, frozen=True, gc=False):
    cpu_ms: float = 0
    sleep_ms: float = 0
    output_bytes: int = 32
    read_bytes: int | None = None  # Of each input; None reads all.


class Condition(msgspec.Struct, frozen=True, gc=False):
    input: str
    exists: str


class Task(msgspec.Struct, gc=False):
    id: str
    synthetic: Work = Work()
    command: str | None = None
    inputs: tuple[str, ...] = ()
    audit_delay_ms: float = 0
    corrupt_attempts: int = 0
    after: tuple[str, ...] = ()  # After decoding, those of inputs that it does not read.
    run_if: Condition | None = None
    optional_inputs: bool = False

    def __post_init__(self) -> None:
        if self.after or self.run_if:
            input_ids = dict.fromkeys([*self.inputs, *self.after, *([self.run_if.input] if self.run_if else [])])
            self.inputs, self.after = tuple(input_ids), tuple(input_ids)[len(self.inputs) :]
        if self.command is not None:
            if not (match := LAB_COMMAND.match(self.command)):
                raise ValueError(f"cannot evaluate task {self.id!r}: its command is not one of lab or panel")
            self.synthetic = Work(sleep_ms=1000 * float(match[1]), read_bytes=int(match[2]), output_bytes=int(match[3]))

    @property
    def duration_ms(self) -> float:
        return self.synthetic.cpu_ms + self.synthetic.sleep_ms


class CheckedFields(TypedDict):
    """Decoding only these fields of a ledger line is faster than decoding all."""

    id: str
    attempt: int
    digest: str
    worker: str
    auditor: str
    worker_domain: NotRequired[str]
    auditor_domain: NotRequired[str]
    format_version: NotRequired[int]


def read_json_lines(path: Path, record_type: Any = dict, skip_header: bool = False) -> Iterator[Any]:
    decoder = msgspec.json.Decoder(record_type)
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
        first_line = next(filter(None, (line.removeprefix(BOM_UTF8).strip() for line in file)), None)
        if first_line and not (skip_header and "job" in msgspec.json.decode(first_line)):
            yield decoder.decode(first_line)
        while chunk := file.read(LEDGER_CHUNK_BYTES):
            yield from decoder.decode_lines(chunk + file.readline())


def load_job(path: Path) -> dict[str, Task]:
    """Return the job's tasks by id, in topological order."""
    tasks: dict[str, Task] = {}
    deferred: dict[str, Task] = {}  # Tasks that precede one of their ancestors. Only these need sorting.
    for task in read_json_lines(path, Task, skip_header=True):
        for input_id in task.inputs:
            if input_id not in tasks:
                deferred[task.id] = task
                break
        else:
            tasks[task.id] = task
    order = TopologicalSorter({task_id: task.inputs for task_id, task in deferred.items()}).static_order()
    tasks.update((task_id, deferred[task_id]) for task_id in order if task_id not in tasks)
    return tasks


def compute_digests(tasks: dict[str, Task]) -> dict[str, bytes]:
    """Return each task's digest as the ledger has it. An output stays in memory only until its last consumer."""
    consumer_counts = Counter(chain.from_iterable(task.inputs for task in tasks.values()))
    outputs: dict[str, bytes] = {}
    read_sizes = {task.synthetic.read_bytes for task in tasks.values()}
    max_read_bytes = None if None in read_sizes else max(filter(None, read_sizes), default=0)
    digests = {}
    for task_id, task in tasks.items():
        state = hashlib.shake_256(task_id.encode() + b"\0")
        is_skipped = bool(task.run_if and (task.run_if.exists != "output" or not outputs[task.run_if.input]))
        for input_id in task.inputs:
            is_skipped |= not (outputs[input_id] or task.optional_inputs)
            if input_id not in task.after:
                state.update(outputs[input_id][: task.synthetic.read_bytes])
            consumer_counts[input_id] -= 1
            if not consumer_counts[input_id]:
                del outputs[input_id]
        output = b"" if is_skipped else state.digest(task.synthetic.output_bytes)
        if task_id in consumer_counts:
            outputs[task_id] = output[:max_read_bytes]
        digest = hashlib.sha256(output).digest()
        digests[task_id] = digest if task.command is None else hashlib.sha256(LAB_LISTING_PREFIX + digest).digest()
        if is_skipped:
            digests[task_id] = SKIPPED_DIGEST
    return digests


def compute_floor_s(tasks: dict[str, Task], slot_count: int) -> float:
    """Return the larger of the work bound and the critical-path bound, in seconds."""
    finish_ms: dict[str, float] = {}
    for task_id, task in tasks.items():
        finish_ms[task_id] = task.duration_ms + max((finish_ms[input_id] for input_id in task.inputs), default=0)
    path_bound_ms = max(finish_ms[task_id] + task.audit_delay_ms for task_id, task in tasks.items())
    work_ms = 2 * sum(task.duration_ms for task in tasks.values())
    work_bound_ms = work_ms / slot_count + min(task.audit_delay_ms for task in tasks.values())
    return max(path_bound_ms, work_bound_ms) / 1000


class Expectation(msgspec.Struct):
    """What each commit record of a job must satisfy. Benchmarks cache it."""

    digests: dict[str, bytes]
    corrupt_attempts: dict[str, int]

    @classmethod
    def compute(cls, tasks: dict[str, Task]) -> Self:
        corrupt_attempts = {task.id: task.corrupt_attempts for task in tasks.values() if task.corrupt_attempts}
        return cls(compute_digests(tasks), corrupt_attempts)


def find_record_violations(expected: Expectation, ledger: Iterable[dict[str, Any]]) -> Iterator[tuple[str, str]]:
    """Yield (kind, task id) for each wrong, repeated or absent record."""
    uncommitted = expected.digests.copy()
    for record in ledger:
        task_id = record["id"]
        digest = uncommitted.pop(task_id, None)
        if digest is None:
            if task_id not in expected.digests:
                yield "unknown task", task_id
                continue
            yield "committed twice", task_id
            digest = expected.digests[task_id]
        if record["digest"] != digest.hex():
            yield "wrong digest", task_id
        if record["worker"] == record["auditor"]:
            yield "audited on the same worker", task_id
        elif "worker_domain" in record and "auditor_domain" in record:
            if record["worker_domain"] == record["auditor_domain"]:
                yield "audited in the same failure domain", task_id
        elif record.get("format_version", 1) > 1:
            yield "missing failure domain", task_id
        if record["attempt"] <= expected.corrupt_attempts.get(task_id, 0) and digest != SKIPPED_DIGEST:
            yield "corrupt attempt committed", task_id
    for task_id in uncommitted:
        yield NOT_COMMITTED, task_id


def find_violations(
    tasks: dict[str, Task], ledger: Iterable[dict[str, Any]], partial: bool = False
) -> Iterator[tuple[str, str]]:
    """Yield (kind, task id) for each violated promise. With partial, uncommitted tasks are allowed."""
    uncommitted = set()
    for kind, task_id in find_record_violations(Expectation.compute(tasks), ledger):
        if kind == NOT_COMMITTED:
            uncommitted.add(task_id)
        if kind != NOT_COMMITTED or not partial:
            yield kind, task_id
    for task_id, task in tasks.items() if uncommitted else ():
        if task_id not in uncommitted and not uncommitted.isdisjoint(task.inputs):
            yield "committed without its inputs", task_id


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_path", type=Path)
    parser.add_argument("ledger_path", type=Path)
    parser.add_argument("--partial", action="store_true", help="the ledger was read while the job was running")
    parser.add_argument("--slots", type=int, help="total slot count, for the floor")
    args = parser.parse_args()

    tasks = load_job(args.job_path)
    counts: Counter[str] = Counter()
    for kind, task_id in find_violations(tasks, read_json_lines(args.ledger_path, CheckedFields), args.partial):
        counts[kind] += 1
        if counts[kind] <= 3:
            print(f"{kind}: {task_id}")
    if args.slots:
        print(f"floor_s={compute_floor_s(tasks, args.slots):.2f}")
    print(f"task_count={len(tasks)} violation_count={counts.total()}", dict(counts) or "")
    return 1 if counts else 0


if __name__ == "__main__":
    sys.exit(main())
