"""The appends of one night, and the check of committed records against a model of their commands.

Each output starts with the digests of the files that its command read, so the model needs only the ledger.
"""

import time
from hashlib import sha256

from forerun.sink.objects.names import MIN_OBJECT_BYTES

SIZES = (0, 0, 20_000, 20_000, MIN_OBJECT_BYTES + 1000)
STAMP_INTERVAL_S = 15
PASSING_DIGITS = "0123456789a"
_STARTED_AT = time.time()


class Plan:
    """Most tasks are equal in all plans of one user, so that later nights reuse them."""

    def __init__(self, random, create_random, directory, sample_count):
        """create_random(task_id) is the same in each night. directory receives the external files."""
        self._random, self._create_random, self._directory = random, create_random, directory
        self.models = {}  # By task id: its line, label, padding size and whether it is dated.
        self.bad_id = f"s{random.randrange(sample_count)}/trim" if random.random() < 0.25 else None
        self._has_limits = create_random("limits").random() < 0.4
        header = {"limits": {"licence": 2}} if self._has_limits else {}
        self.submissions = [(header, [self._create_task("reference", keep=True)])]
        later = []
        for sample in (f"s{index}" for index in range(sample_count)):
            first, second = self._create_sample(sample)
            if random.random() < 0.3:
                self.submissions.append(({}, first + second))
            else:
                self.submissions.append(({"open_groups": [sample]}, first))
                later.append(({}, second))
            if later and random.random() < 0.5:
                self.submissions.append(later.pop(0))
        calls = [f"s{index}/call" for index in range(sample_count)]
        cohort = self._create_task("cohort", calls, optional_inputs=True, max_failed_inputs=1, keep=True, publish=True)
        self.submissions += [*later, ({}, [cohort]), ({}, [self._create_task("summary", ["cohort", "reference"])])]

    def _create_sample(self, group):
        trim, align, qc, call = (f"{group}/{step}" for step in ("trim", "align", "qc", "call"))
        first = [
            self._create_task(trim, group=group, has_file=True),
            self._create_task(align, [trim, "reference"], group=group, keep=True),
            self._create_task(qc, [align], group=group, keep=True, publish=self._random.random() < 0.5),
        ]
        gate = {"input": qc, "exists": "passed"}
        second = [
            self._create_task(f"{group}/recalibrate", [align], group=group, run_if=gate),
            self._create_task(call, [f"{group}/recalibrate", "reference"], group=group, keep=True),
            self._create_task(f"{group}/report", [call], group=group),
        ]
        return first, second

    def _create_task(self, task_id, inputs=(), has_file=False, **fields):
        stable = self._create_random(task_id)
        size, is_dated = stable.choice(SIZES), stable.random() < 0.15
        label = f"{task_id}-{self._random.random() if self._random.random() < 0.1 else stable.random()}"
        statements = [
            f"sleep {stable.choice([0, 0, 0.1, 0.6])}",
            f"echo {label} > output",
            *[f"echo $(($(date +%s) / {STAMP_INTERVAL_S})) >> output"] * is_dated,
            *["sha256sum < reads >> output"] * has_file,
            *(
                f"if [ -e inputs/{each}/output ]; then sha256sum < inputs/{each}/output >> output; fi"
                for each in inputs
            ),
            f"head -c {size} /dev/zero >> output",
            f"case $(sha256sum < output) in [{PASSING_DIGITS}]*) touch passed;; esac",
            *["exit 65"] * (task_id == self.bad_id),
        ]
        line = {"id": task_id, "inputs": list(inputs), "command": "\n".join(statements), **fields}
        line["outputs"] = ["output", {"path": "passed", "optional": True}]
        line["audit_delay_ms"] = stable.choice([0, 0, 300, 1500])
        line["corrupt_attempts"] = int(stable.random() < 0.1)
        if self._has_limits and stable.random() < 0.3:
            line["resources"] = {"licence": 1}
        if has_file:
            path = self._directory / f"reads-{stable.randrange(3)}"  # Several appends name it.
            if not path.exists():
                path.write_bytes(self._random.randbytes(self._random.choice(SIZES)))
            line["files"] = {"reads": {"path": str(path), "in_place": stable.random() < 0.5}}
        self.models[task_id] = line, label, size, is_dated
        return line

    def list_group_tasks(self, group):
        return {task_id for task_id, (line, *_) in self.models.items() if line.get("group") == group}

    def list_blocked_tasks(self):
        """Return the tasks that can never commit."""
        group = self.bad_id and self.bad_id.split("/")[0]
        return self.list_group_tasks(group) if group else set()

    def check_record(self, record, records):
        """P1 and P2: record must be what its command gives on the committed records of its inputs."""
        line, label, size, is_dated = self.models[record.id]
        omitted = set(record.omitted_inputs or ())
        assert omitted == set(line["inputs"]) & self.list_blocked_tasks(), f"{record.id} has omitted {omitted}"
        assert record.worker_domain != record.auditor_domain, f"{record.id} was audited in its own failure domain"
        assert record.attempt > line["corrupt_attempts"] or record.skipped or record.reused_from, record
        inputs = [records[each] for each in line["inputs"] if each not in omitted]
        is_skipped = any(each.skipped for each in inputs) and not line.get("optional_inputs")
        if gate := line.get("run_if"):
            is_skipped |= "passed" not in (records[gate["input"]].files or ())
        assert record.skipped == is_skipped, f"{record.id} has skipped={record.skipped}"
        if is_skipped:
            return
        digests = [each.files["output"] for each in inputs if not each.skipped]
        for source in line.get("files", {}).values():
            with open(source["path"], "rb") as file:
                digests.insert(0, sha256(file.read()).hexdigest())
        tail = "".join(f"{digest}  -\n" for digest in digests).encode() + bytes(size)
        intervals = range(int(_STARTED_AT // STAMP_INTERVAL_S), int(time.time() // STAMP_INTERVAL_S) + 1)
        stamps = [f"{each}\n" for each in reversed(intervals)] if is_dated else [""]
        digest = record.files["output"]
        assert any(sha256(f"{label}\n{each}".encode() + tail).hexdigest() == digest for each in stamps), record
        assert ("passed" in record.files) == (digest[0] in PASSING_DIGITS), record
