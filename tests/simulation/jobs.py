"""Jobs as the simulator sees them: stand-ins for commands, and what the checks have observed of each task."""

from bisect import bisect_right
from collections import defaultdict
from enum import StrEnum, auto
from hashlib import sha256
from itertools import pairwise

from msgspec import UNSET, Struct, UnsetType, json
from msgspec.structs import replace

from forerun.job.compile.appends import JobTail
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.graph import HUB_FLAG
from forerun.lineage.tags import TASK_BITS
from forerun.outputs import MAX_INLINE_BYTES, SKIPPED_OUTPUT, SYNTHETIC_FILE_NAME, FileSet, OutputFile
from forerun.sink.manifests import merge_manifests
from forerun.worker.synthetic.outputs import compute_output, corrupt_output

BLOB_BYTES = 1 << 20
SHARED_FILE = OutputFile("shared", sha256(b"shared").digest(), BLOB_BYTES)
GATE_FILE = OutputFile("passed", sha256().digest(), 0, data=b"")


class Behavior(StrEnum):
    SUCCEEDS = auto()
    CRASHES_ON_CORRUPT_INPUT = auto()
    HANGS_ON_CORRUPT_INPUT = auto()
    FILLS_DISK_ON_CORRUPT_INPUT = auto()
    NEEDS_MORE_MEMORY = auto()
    FAILS_ONCE = auto()
    FAILS_UNTIL_RETRY = auto()
    ALWAYS_FAILS = auto()
    NEVER_AGREES = auto()


class Program(Struct, frozen=True):
    """What a task computes. A command's text is this object in JSON."""

    behavior: Behavior = Behavior.SUCCEEDS
    duration_s: float = 0.001
    output_bytes: int = 32
    has_shared_file: bool = False  # Adds a blob whose digest other tasks' outputs have too.
    is_command: bool = True
    version: int = 0
    is_dated: bool = False  # Its output depends on the day of the job.
    context: str = ""  # Everything else that the command sees.
    day: int = 0
    is_stamped: bool = False  # Both executions of an attempt agree. Every other execution gives new bytes.
    stamp: str = ""  # Set for each execution.
    differing_attempt_count: int = 0  # Every execution of this many attempts has another output.
    exit_status: int = 1  # Of ALWAYS_FAILS and FAILS_UNTIL_RETRY.
    passes: bool | UnsetType = UNSET  # Whether it outputs GATE_FILE. A corrupt execution does the opposite.

    def compute_output(self, task_id, inputs, corruption=None):
        """A blob has no content in the simulator: its digest stands for it."""
        contents = [
            value if isinstance(value, bytes) else b"".join(file.data or file.digest for file in value.files)
            for value in inputs
        ]
        is_inline = self.output_bytes <= MAX_INLINE_BYTES
        salt = f"{self.version} {self.context} {self.day * self.is_dated}" if self.is_command else ""
        salt += self.stamp * self.is_stamped
        data = compute_output(
            task_id + salt + str(self.output_bytes) * (not is_inline), contents, self.output_bytes if is_inline else 32
        )
        if corruption:
            data = corrupt_output(data, corruption)
        if is_inline and not self.is_command:
            return data
        file = OutputFile(
            SYNTHETIC_FILE_NAME, sha256(data).digest(), self.output_bytes, data=data if is_inline else None
        )
        has_gate_file = self.passes is not UNSET and self.passes != bool(corruption)
        files = [file, *[GATE_FILE] * has_gate_file, *[SHARED_FILE] * self.has_shared_file]
        return FileSet(files, task_id, not self.is_command)


def make_stamp(job, attempt_id):
    """An execution that starts before its job's submission has the number of a first attempt, and no task index."""
    return f"{job.day} {attempt_id >> TASK_BITS}"


def list_blobs(output):
    return output.list_blob_digests() if isinstance(output, FileSet) else []


def make_synthetic(task_id, inputs=(), sleep_ms=1, cpu_ms=0, output_bytes=32, **fields):
    synthetic = {"sleep_ms": sleep_ms, "cpu_ms": cpu_ms, "output_bytes": output_bytes}
    return {"id": task_id, "inputs": list(inputs), "synthetic": synthetic, **fields}


def make_command(task_id, inputs, program, **fields):
    command = json.encode(program).decode()
    outputs = [SYNTHETIC_FILE_NAME, *[{"path": GATE_FILE.path, "optional": True}] * (program.passes is not UNSET)]
    return {"id": task_id, "inputs": list(inputs), "command": command, "outputs": outputs, **fields}


def list_edges(line):
    gate_ids = [line["run_if"]["input"]] if "run_if" in line else []
    return list(dict.fromkeys([*line["inputs"], *line.get("after", ()), *gate_ids]))


def compile_appends(lines, starts, header, partitions=None, **options):
    """Return the submissions, and lines with `keep` in each task that a later one reads."""
    submissions, blobs, read_ids = [], {}, set()
    lines, bounds = list(lines), list(pairwise([0, *starts, len(lines)]))
    for start, end in reversed(bounds):
        lines[start:end] = [line | {"keep": True} if line["id"] in read_ids else line for line in lines[start:end]]
        read_ids.update(task_id for line in lines[start:end] for task_id in list_edges(line))
    tail = JobTail(lambda digests: [blobs[digest] for digest in digests])
    for start, end in bounds:
        groups = sorted({line["group"] for line in lines[end:] if "group" in line})
        own_header = header | {
            "open_groups": groups,
            "complete_groups": [f"unused-{len(submissions)}"],
        }  # No repetition.
        own_partitions = partitions and partitions[start:end]
        submissions.append(
            compile_tasks(lines[start:end], header=own_header, partitions=own_partitions, tail=tail, **options)
        )
        blobs |= submissions[-1].blobs
        tail.add_manifests([submissions[-1].manifest])
    return submissions, lines


class Task:
    def __init__(self, line, index, partition, inputs, is_hub, is_published, context, day):
        self.id = line["id"]
        self.index = index
        self.partition = partition
        self.inputs = inputs
        self.is_hub = is_hub
        self.is_published = is_published
        self.cpus = line.get("cpus", 1)
        self.memory_mb = line.get("memory_mb", 0)
        self.has_network = line.get("network", False)
        self.max_failed_inputs = line.get("max_failed_inputs", 0)
        self.read_ids = set(line["inputs"])
        self.run_if = line.get("run_if")
        self.has_optional_inputs = line.get("optional_inputs", False)
        if "command" in line:
            context = f"{context} {self.cpus} {self.memory_mb}"
            self.program = replace(json.decode(line["command"], type=Program), context=context, day=day)
        else:
            self.program = Program(output_bytes=line["synthetic"]["output_bytes"], is_command=False)
        self.ancestors = {each.index for each in inputs}.union(*(each.ancestors for each in inputs))
        # What the checks have observed.
        self.failing_hosts = set()  # Those that reported an error, a wrong output, or two outputs for equal inputs.
        self.first_digests = {}  # By host and input digest.
        self.failed_hash_hosts = defaultdict(set)  # By execution run: those that found no source to hash for reuse.
        self.data_error_hosts = set()  # Those that reported exit status 65.
        self.omissions = defaultdict(dict)  # Run -> input's index -> the log index of its omission.
        self.is_omitted_by_commit = False
        self.exhausted_runs = set()  # Those in which one owner has seen all of its audits fail.
        self.termination_count = 0
        self.command_error_count = 0
        self.attempts = []
        self.logged_attempt = None  # Of its revocable or committed row.
        self.committed_attempt = None
        self.committed_output = None  # As the log has it.
        self.recomputation_count = 0

    def select_read_parents(self, parents):
        """Return the attempts among parents whose outputs a correct execution reads, or None if it is skipped."""
        present = [each for each in parents if each.expected_output != SKIPPED_OUTPUT]
        if self.run_if:
            outputs = [each.expected_output for each in present if each.task.id == self.run_if["input"]]
            paths = [file.path for each in outputs if isinstance(each, FileSet) for file in each.files]
            if self.run_if["exists"] not in paths + [SYNTHETIC_FILE_NAME] * bool(outputs):
                return None
        is_skipped = present != parents and not self.has_optional_inputs
        return None if is_skipped else [each for each in present if each.task.id in self.read_ids]

    def has_row(self, attempt_id):
        return self.logged_attempt is not None and self.logged_attempt.id == attempt_id

    def list_present_inputs(self, run, log_length):
        return [each for each in self.inputs if self.omissions[run].get(each.index, log_length) >= log_length]

    def __repr__(self):
        return f"{self.id} (index {self.index}, partition {self.partition})"


class Job:
    """lines are task lines with inputs before consumers. options are those of compile_tasks.

    With append_starts the job is open, and each of those lines starts an append. The checks know all tasks in advance.
    """

    def __init__(
        self,
        lines,
        speculation=True,
        audit_failure_rate=0.0,
        injection_seed=0,
        mounts=(),
        environment=None,
        tools=b"v1",
        day=0,
        priority=0,
        limits=None,
        append_starts=None,
        **options,
    ):
        header = {"inject": {"audit_failure_rate": audit_failure_rate, "seed": injection_seed}, "mounts": list(mounts)}
        self.limits = tuple((limits or {}).items())
        header |= {"environment": environment or {}} | ({"limits": limits} if limits else {})
        if append_starts is None:
            self.submissions = [compile_tasks(lines, header=header, **options)]
        else:
            self.submissions, lines = compile_appends(lines, append_starts, header, **options)
        self.compiled = self.submissions[0]
        self.blobs = {digest: blob for each in self.submissions for digest, blob in each.blobs.items()}
        self.kept_ids = {line["id"] for line in lines if line.get("keep") and append_starts is not None}
        self.lines = lines
        self.tools = tools  # The reuse_digest of the workers' systems.
        self.day = day
        self.priority = priority
        self.reuse_plans = {}  # Encoded, by partition.
        self.reused_jobs = []
        self.speculation = speculation
        self.manifest = manifest = merge_manifests([each.manifest for each in self.submissions])
        self.graphs = [decode_graph(self.blobs[digest]) for digest in manifest.graph_digests]
        ids = [each for digest in manifest.names_digests for each in decode_names(self.blobs[digest]).ids]
        indices = {task_id: index for index, task_id in enumerate(ids)}
        flags = b"".join(graph.flags.tobytes() for graph in self.graphs)
        consumed_ids = {task_id for line in lines for task_id in list_edges(line)} | self.kept_ids
        self.tasks_by_id = {}
        for line in lines:
            index = indices[line["id"]]
            self.tasks_by_id[line["id"]] = Task(
                line,
                index,
                partition=bisect_right(manifest.partition_starts, index) - 1,
                inputs=[self.tasks_by_id[task_id] for task_id in list_edges(line)],
                is_hub=bool(flags[index] & HUB_FLAG),
                is_published=line.get("publish", line["id"] not in consumed_ids),
                context=f"{environment} {tools}",
                day=day,
            )
        self.tasks = [self.tasks_by_id[task_id] for task_id in ids]
        self.attempts = {}  # Every observed attempt, by attempt id.
        self.hub_aliases = {}
        self.correct_digests = set()  # The expected digest of each of those.
        # What the sink holds.
        self.record = None
        self.owners = []
        self.logs = []
        self.summaries = []
        self.pins = {}  # Of large files.
        self.trees = {}
        self.deleted_trees = []  # Each is a pair of repinned_epochs, and the trees that those epochs had.
        self.repinned_epochs = []  # By partition: its epoch at the latest `retry --accept-changed-mounts`.

    def __getitem__(self, task_id):
        return self.tasks_by_id[task_id]

    def find_manifest(self, partition):
        return next(each.manifest for each in self.submissions if partition in each.manifest.partitions)

    @property
    def is_running(self):
        return self.record.state == "running"

    def rests_on_deleted_pins(self, attempt):
        partition, epochs = attempt.task.partition, self.repinned_epochs
        is_command = attempt.task.program.is_command
        return is_command and partition < len(epochs) and bool(attempt.origin or attempt.epoch <= epochs[partition])

    def is_logged_superseded(self, attempt):
        return any(
            attempt.id in batch.superseded
            or (
                batch.adoption_epoch > attempt.epoch
                and attempt.id not in batch.adopted
                and batch.adoption_epoch <= attempt.logged_epoch
            )
            for batch in self.logs[attempt.task.partition]
        )

    def list_step_tasks(self, task):
        steps = [index for graph in self.graphs for index in graph.step_indices.tolist()]
        return [each for each in self.tasks_by_id.values() if steps[each.index] == steps[task.index]]

    def list_failures(self):
        return [each for log in self.logs for batch in log if batch.run == self.record.run for each in batch.failures]

    def get_failures(self):
        """Return the failure message of each task that failed in the current run, by task id."""
        return {self.tasks[failure.task].id: failure.message for failure in self.list_failures()}
