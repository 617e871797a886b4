"""Generates random jobs, and computes their expected results sequentially from the documented definitions."""

import hashlib
import json
import random
import shlex

HASH_INPUTS = """h=$({ printf %s "$FORERUN_TASK_ID"; cat external.bin
while read -r d; do find -L "$d" -type f | sort | xargs -d '\\n' cat; done < "$FORERUN_INPUT_LIST"; } | sha256sum)
h=${h%% *}
"""
# Documented thresholds that the jobs must exceed.
EARLY_START_PADDING = (" " * 1023 + "\n") * (7 << 10)
LARGE_MOUNTED_BYTES = 3 << 30
STREAMED_BYTES = 65 << 20


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


class JobGenerator:
    def __init__(self, rng, edit_rng, gate_directory, has_mount):
        self.rng = rng
        self.has_mount = has_mount
        self.edit_rng = edit_rng  # Jobs with equal rng differ only in what this draws.
        self.edited_share = edit_rng.choice([0, 0.002, 0.05])
        self.gate_directory = gate_directory
        self.external_bytes = rng.randbytes(rng.choice([10, 200_000]))
        self.durations_ms = [0, 2.5, 20, 120]
        self.tasks = []
        self.files_by_task = {}
        self.failing_ids = set()
        self.uncommittable_ids = set()

    def read_inputs(self, inputs):
        return b"".join(data for name in inputs for _, data in sorted(self.files_by_task[name].items()))

    def add_task(self, task_id, inputs, output_files, **fields):
        if self.rng.random() < 0.12:
            fields["publish"] = self.rng.random() < 0.8
        if self.uncommittable_ids.intersection(inputs) and "max_failed_inputs" not in fields:
            self.uncommittable_ids.add(task_id)
        self.tasks.append({"id": task_id, "inputs": inputs, **fields})
        self.files_by_task[task_id] = output_files

    def add_synthetic(self, task_id, inputs, size, **fields):
        size += self.edit_rng.random() < self.edited_share
        present_inputs = [name for name in inputs if name not in self.uncommittable_ids]
        output = hashlib.shake_256(task_id.encode() + b"\0" + self.read_inputs(present_inputs)).digest(size)
        synthetic = {"sleep_ms": self.rng.choice(self.durations_ms), "output_bytes": size}
        self.add_task(task_id, inputs, {"output": output}, synthetic=synthetic, **fields)

    def add_command(self, task_id, inputs, size, **fields):
        """Add a command that propagates a corrupt input, crashes on it, hangs on it or ignores it."""
        digest = compute_digest(task_id.encode() + self.external_bytes + self.read_inputs(inputs))
        reaction = self.rng.choice(["", f"[ $h = {digest} ] || exit 9", f"[ $h = {digest} ] || sleep 9999", "h=same"])
        line = b"same\n" if reaction == "h=same" else digest.encode() + b"\n"
        script = f"sleep {self.rng.choice(self.durations_ms) / 1000}\n{HASH_INPUTS}{reaction}\n"
        if self.has_mount and self.rng.random() < 0.5:
            script += f"head -c 1 {shlex.quote(str(self.gate_directory))}/large-{self.rng.randrange(3)} > /dev/null\n"
        script += 'head -c 3000 /dev/urandom | base64; echo "$FORERUN_TASK_ID" >&2\n'
        script += f"mkdir d; echo $h > sum.txt; head -c {size} < <(yes $h) > d/data"
        script += " # The output stays the same." * (self.edit_rng.random() < 3 * self.edited_share)
        output_files = {"sum.txt": line, "d/data": (line * (size // len(line) + 1))[:size]}
        fields |= {"command": script, "outputs": ["d", "sum.txt"], "files": {"external.bin": "external.bin"}}
        self.add_task(task_id, inputs, output_files, **fields)

    def add_large_upload(self, path):
        path.write_bytes(data := self.rng.randbytes(STREAMED_BYTES))
        output_files = {"out": f"{compute_digest(data)}  -\n".encode()}
        self.add_task(
            "upload", [], output_files, command="sha256sum < f > out", outputs=["out"], files={"f": path.name}
        )

    def add_failing_branch(self, failure_mode):
        """Add a failing task and a consumer. In failure_mode "gated", it succeeds once the file gate/open exists."""
        script = {
            "exits": "echo deliberate >&2; exit 65",
            "disagrees": "head -c 40 /dev/urandom > out",
            "gated": f"test -e {shlex.quote(str(self.gate_directory))}/open; echo ok > out",
        }[failure_mode]
        inputs = self.rng.sample(list(self.files_by_task), 2)
        self.add_task("failing", inputs, {"out": b"ok\n"}, command=script, outputs=["out"])
        if failure_mode != "gated":
            self.failing_ids.add("failing")
            self.uncommittable_ids.add("failing")
        self.add_synthetic("blocked", ["failing", inputs[0]], 32)
        if failure_mode != "gated":
            self.add_synthetic("cohort", ["blocked", inputs[1], "failing"], 5000, max_failed_inputs=2)

    def add_graph(self, kind):
        rng = self.rng
        width, depth, command_share, sizes = {
            "small": (rng.randint(100, 250), 8, 0, [16, 32, 32, 500]),
            "deep": (4, 100, 0.02, [32, 4096, 4097]),
            "large": (8, 7, 0, [32, 5000, 70_000, 70_000, 3_000_000]),
            "medium": (50, 8, 0, [4096, 4097, 20_000]),
            "command": (7, 5, 0.7, [16, 5000, 600_000]),
            "long": (4, 4, 0.5, [32, 5000, 600_000]),
            "night": (5, 4, 0.5, [5000, 70_000, 600_000]),
            "wide": (1500, 8, 0, [16, 32, 32, 32, 32, 5000]),
            "huge": (8500, 4, 0, [16, 32, 32, 32, 32, 3900]),
        }[kind]
        # Long executions outlast a failover, a wide job has several partitions, and a huge one a lower inline limit.
        self.durations_ms = {"long": [20, 1500, 4000], "wide": [0, 0, 2.5], "huge": [0]}.get(kind, self.durations_ms)
        references = [f"ref/{index}" for index in range(rng.choice([1, 2, 8]))]
        for index, name in enumerate(references):
            delay_ms = rng.uniform(500, 5000) / len(references) ** 0.5
            fields = {"audit_delay_ms": delay_ms, "corrupt_attempts": rng.choice([0, 1, 1, 2])}
            self.add_synthetic(name, references[:index][-1:], rng.choice(sizes), **fields)
        if command_share:
            self.add_synthetic("source", [], rng.choice(sizes), corrupt_attempts=rng.choice([0, 1]))
            self.add_task("script", [], {"out": bytes(9000)}, command="head -c 9000 /dev/zero > out", outputs=["out"])
            references += ["source", "script"]
        crossing_share, is_grouped = rng.choice([0, 0.2, 1]), rng.random() < 0.6
        previous = [rng.choice(references) for _ in range(width)]
        for level in range(depth):
            current = [f"sample é{column}/step{level}" for column in range(width)]
            for column, name in enumerate(current):
                inputs = [previous[column], rng.choice(previous)][: 1 + (rng.random() < crossing_share)]
                fields = {"group": f"g{column}"} if is_grouped else {}
                if rng.random() < 0.05:
                    fields |= {"audit_delay_ms": rng.uniform(0, 600), "corrupt_attempts": rng.choice([0, 1])}
                if kind == "night":  # Its steps have unequal sizes and heavy tails.
                    fields["cpus"] = [1, 2, 1, 4][level]
                    self.durations_ms = [[200, 2000, 500, 50][level] * factor for factor in (1, 1, 1, 2, 8)]
                add = self.add_command if rng.random() < command_share else self.add_synthetic
                add(name, list(dict.fromkeys(inputs)), rng.choice(sizes), **fields)
            previous = current
        self.add_synthetic("join", [*previous[::2], references[0]], rng.choice(sizes))

    def compute_expected_records(self):
        consumed_ids = {name for task in self.tasks for name in task["inputs"]}
        records = {}
        for task in self.tasks:
            files = {path: compute_digest(data) for path, data in sorted(self.files_by_task[task["id"]].items())}
            listing = b"".join(path.encode() + b"\0\0" + bytes.fromhex(digest) for path, digest in files.items())
            delays_s = {task["id"]: task.get("audit_delay_ms", 0) / 1000}  # Of the task and each of its ancestors.
            for name in task["inputs"]:
                delays_s |= records[name]["delays_s"]
            records[task["id"]] = {
                "digest": compute_digest(listing) if "command" in task else files["output"],
                "files": files,
                "is_command": "command" in task,
                "stderr": task["id"] + "\n" if ">&2\n" in task.get("command", "") else "",
                "inputs": task["inputs"],
                "omitted_inputs": [name for name in task["inputs"] if name in self.uncommittable_ids],
                "published": task.get("publish", task["id"] not in consumed_ids),
                "corrupt_attempts": task.get("corrupt_attempts", 0),
                "delays_s": delays_s,
            }
        return {name: record for name, record in records.items() if name not in self.uncommittable_ids}


def write_job(graph_seed, edit_rng, directory, gate_directory, has_shared_filesystem):
    """Write job.jsonl, its external file and expected.json into directory, and return the job's parameters."""
    rng = random.Random(graph_seed)
    directory.mkdir(parents=True)
    if not gate_directory.exists():
        gate_directory.mkdir()
        for index in range(3):
            with (gate_directory / f"large-{index}").open("wb") as file:
                file.truncate(LARGE_MOUNTED_BYTES)
    kind = rng.choice(
        ["small", "deep", "large", "medium", "command", "command", "long", "long", "wide"] * 2
        + ["night"] * 6
        + ["huge"]
    )
    has_mount = has_shared_filesystem and rng.random() < 0.5  # A job with a mount does not start early.
    failure_mode = rng.choice([None] * 4 + ["exits", "exits", "disagrees"] + ["gated"] * 2 * has_mount)
    failure_rate = rng.choice([0, 0.01, 0.1, 0.3])
    generator = JobGenerator(rng, edit_rng, gate_directory, has_mount)
    generator.add_graph(kind)
    if rng.random() < 0.15:
        generator.add_large_upload(directory / "upload.bin")
    if failure_mode:
        generator.add_failing_branch(failure_mode)
    inject = {"audit_failure_rate": failure_rate, "seed": rng.randrange(2**31)}
    mounts = [str(gate_directory)] if has_mount else []
    header = {"job": {"name": kind, "inject": inject, "mounts": mounts}}
    lines = [header, *sorted(rng.sample(generator.tasks, len(generator.tasks)), key=lambda task: bool(task["inputs"]))]
    expected = {
        "task_count": len(generator.tasks),
        "failing_ids": sorted(generator.failing_ids),
        "failure_mode": failure_mode,
        "records": generator.compute_expected_records(),
    }
    (directory / "job.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines) + EARLY_START_PADDING)
    (directory / "external.bin").write_bytes(generator.external_bytes)
    (directory / "expected.json").write_text(json.dumps(expected))
    return {"shape": kind, "failure_mode": failure_mode, "failure_rate": failure_rate}
