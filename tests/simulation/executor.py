"""A model of a worker's executor and blob cache."""

from hashlib import sha256
from math import inf
from pathlib import Path

from msgspec.structs import replace

from forerun.costs.waiting import compute_flush_pause_s
from forerun.job.format.spec import CommandSpec
from forerun.messages.worker import HASH, RECOMPUTE, ErrorKind
from forerun.outputs import FileSet, combine_input_digests, compute_output_digest
from forerun.sink.records import CommandRecord
from forerun.tools.sets import encode_tool_set
from forerun.trees.versions import SYSTEM
from forerun.worker.cache.packs import WRITE_DELAY_S
from forerun.worker.request import ExecutionError
from tests.simulation.jobs import Behavior, list_blobs, make_stamp
from tests.simulation.storage import SINK_NAME
from tests.simulation.trees import BROKEN_VERSION, REFERENCE_VERSION, REJECTING_VERSION, HostTrees

HANG_DURATION_S = 1e9
COLLECTION_DURATION_S = 0.0005
WRITEBACK_DELAY_S = 60.0  # After this long, the kernel has written a blob that nothing flushed.


def list_input_blobs(request):
    return [digest for value in request.inputs for digest in list_blobs(value)]


class Executor:
    """Keeps a blob for exactly as long as a hold or a running execution refers to it."""

    def __init__(self, cluster, worker_name, address):
        self.blobs = set()
        self.holds = {}  # (job key, partition, task index, output digest) -> blob digests
        self.flush_duration_s = 0.01
        self.is_disk_full = False
        self.is_unreachable = False  # Its blob port.
        self.shortage_at = -inf
        self.preallocated_counts = {}  # By task id: the space that it allocates at once, in blobs.
        self.reaches_stores = True  # Otherwise it cannot read checkpoints, which only one store has.
        self.error_kind = None  # If set, every execution ends with it.
        self.missing_versions = set()  # A command with such a Program.version exits with status 1 at once.
        self.misreports_files = False  # It flips a bit in what it says about its outputs.
        self.source_fault_rate = 0  # Of reads that flip a bit, and likewise of those that find the source down.
        self.trees = HostTrees(cluster, worker_name)
        self._cluster = cluster
        self._rng = cluster.loop.rng
        self._worker_name = worker_name
        self._address = address
        self._held_inputs = []  # The digests that each running execution reads.
        self._durable_times = {}  # By digest: from when the blob survives a power loss.
        self._flush_at = -inf  # The start of the latest scheduled flush.

    def keep_cache(self, previous):
        """Take over the disk of the worker's previous process."""
        self.holds, self.blobs, self._durable_times = previous.holds, previous.blobs, previous._durable_times
        self.trees = previous.trees

    def lose_unflushed_blobs(self):
        self.blobs = {each for each in self.blobs if self._durable_times[each] <= self._cluster.loop.now}

    def _schedule_flush(self, digests):
        """Models HoldTable.maintain_log."""
        now, duration_s = self._cluster.loop.now, self.flush_duration_s
        if now >= self._flush_at:
            self._flush_at = max(now + WRITE_DELAY_S, self._flush_at + duration_s + compute_flush_pause_s(duration_s))
        for digest in digests:
            self._durable_times[digest] = min(self._durable_times[digest], self._flush_at + duration_s)

    def drop_holds(self, keys):
        for key in keys:
            self.holds.pop(key, None)
        self.blobs &= set().union(*self.holds.values(), *self._held_inputs)

    def hold_output(self, job_key, partition, task, output):
        if digests := list_blobs(output):
            self.holds[job_key, partition, task, compute_output_digest(output)] = set(digests)

    def list_replicas(self, key):
        return [(*hold[2:], digests <= self.blobs) for hold, digests in self.holds.items() if hold[:2] == key]

    def replicate_outputs(self, request):
        """A routine that returns Replicated.replicas."""
        for task, output in zip(request.tasks, request.outputs, strict=True):
            self.hold_output(*request.partition_key, task, output)
        yield 2 * self._cluster.network.draw_delay()
        try:
            self._fetch_inputs(request.outputs)
        except ExecutionError:
            return []
        self._schedule_flush([digest for output in request.outputs for digest in list_blobs(output)])
        self._cluster.counts["replicated outputs"] += len(request.tasks)
        return list(zip(request.tasks, map(compute_output_digest, request.outputs), strict=True))

    def hold_inputs(self, request):
        """A routine that may raise ExecutionError. release_inputs must follow its first step."""
        for input_task, value in zip(request.input_tasks, request.inputs, strict=False):
            self.hold_output(request.job_key, request.partition, input_task, value)
        self._held_inputs.append(input_blobs := list_input_blobs(request))
        if not self.blobs.issuperset(input_blobs):
            yield 2 * self._cluster.network.draw_delay()
            self._fetch_inputs(request.inputs)

    def release_inputs(self, request):
        self._held_inputs.remove(list_input_blobs(request))
        self.drop_holds([])

    def run_request(self, request, role, attempt_id, slowdown):
        """A routine that returns (output, input digest, CommandRecord or None) or raises ExecutionError."""
        record, program_version, started_at = None, REFERENCE_VERSION, self._cluster.loop.now
        if isinstance(request.spec, CommandSpec):
            source_digests = yield from self._read_sources(request, role)
            if role == HASH:
                return b"".join(source_digests), b"", None
            tools = self.trees.observe_tools(request, role, attempt_id)
            if not all(self.trees.has_tree(name, each.version) for name, each in tools.trees.items()):
                yield COLLECTION_DURATION_S
                raise ExecutionError(ErrorKind.MOUNT_CHANGED, "a pinned tree has changed")
            program_version = next(iter(tools.versions.values()), tools.trees[SYSTEM].version)
            tool_set = encode_tool_set(tools)
            record = CommandRecord(0, 0, 0, b"", b"", b"", 0, tool_set=tool_set, source_digests=source_digests)
        try:
            result = yield from self._compute_output(request, role, attempt_id, slowdown, program_version)
        except ExecutionError as error:
            error.command = record
            raise
        if record:
            record = replace(record, duration_s=self._cluster.loop.now - started_at)
        return *result, record

    def _read_sources(self, request, role):
        """Each is a real file. No output depends on it, so only the checks of its digest can find a bad read."""
        digests, spec = [], request.spec
        for source in spec.sources:
            yield COLLECTION_DURATION_S + self._cluster.network.draw_delay()
            path = next(file.shared_path for file in spec.files if file.name == source.name)
            if self._worker_name in self._cluster.workers_without_sources or not Path(path).exists():
                job, host = (
                    self._cluster.sink.jobs[request.job_key],
                    self._cluster.worker_options[self._worker_name].host,
                )
                if role == HASH:
                    job[spec.id].failed_hash_hosts[job.record.execution_run].add(host)
                raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, f"{path} does not exist")
            if self._rng.random() < self.source_fault_rate:
                raise ExecutionError(ErrorKind.INPUT_UNAVAILABLE, f"{path} is unavailable")
            noise = self._rng.randbytes(8) if self._rng.random() < self.source_fault_rate else b""
            if noise:
                host = self._cluster.worker_options[self._worker_name].host
                self._cluster.sink.jobs[request.job_key][spec.id].failing_hosts.add(host)
            digests.append(sha256(Path(path).read_bytes() + noise).digest())
            if not digests[-1].startswith(source.pin):
                raise ExecutionError(ErrorKind.BAD_IN_PLACE_FILE, f"{path} has changed")
        return tuple(digests)

    def _compute_output(self, request, role, attempt_id, slowdown, program_version):
        job = self._cluster.sink.jobs.get(request.job_key) or self._cluster.find_early_job(self._worker_name, request)
        task = job[request.spec.id]
        input_digests = list(map(compute_output_digest, request.inputs))
        has_corrupt_input = not job.correct_digests.issuperset(input_digests)
        if task.program.version in self.missing_versions or program_version.startswith(
            (BROKEN_VERSION, REJECTING_VERSION)
        ):
            yield COLLECTION_DURATION_S
            raise _build_exit_error(65 if program_version.startswith(REJECTING_VERSION) else 1)
        held_blobs = set().union(*self.holds.values()) if task.id in self.preallocated_counts else ()
        disk_blob_count = self._cluster.worker_options[self._worker_name].disk_blob_count
        if len(held_blobs) + self.preallocated_counts.get(task.id, 0) > disk_blob_count:
            self.shortage_at = self._cluster.loop.now
            raise ExecutionError(ErrorKind.OUT_OF_SPACE, "No space left on device")
        hangs = has_corrupt_input and task.program.behavior is Behavior.HANGS_ON_CORRUPT_INPUT
        yield HANG_DURATION_S if hangs else task.program.duration_s * slowdown
        request.slot.release()
        yield COLLECTION_DURATION_S
        corruption = self._apply_behavior(job, task, request, role, has_corrupt_input) or request.corruption
        if program_version != REFERENCE_VERSION:
            corruption = corruption or program_version
        stamp = str(self._cluster.loop.now) if role == RECOMPUTE else make_stamp(job, attempt_id)
        output = replace(task.program, stamp=stamp).compute_output(task.id, request.inputs, corruption)
        if digests := list_blobs(output):
            self._write_blobs(digests)
            self._schedule_flush([] if request.is_audit else digests)
            self.hold_output(request.job_key, request.partition, request.task, output)
            output = replace(output, sources=[self._address])
        if self.misreports_files and isinstance(output, FileSet):
            output = self._misreport_files(output)
        return output, combine_input_digests(input_digests)

    def _misreport_files(self, output):
        if self._rng.random() < 0.5:
            return replace(output, task_id=output.task_id + "?")
        return replace(
            output, files=[replace(file, size=file.size ^ self._rng.getrandbits(30)) for file in output.files]
        )

    def _fetch_inputs(self, inputs):
        unavailable, sink = {}, self._cluster.sink
        is_connected = self._cluster.network.is_connected
        has_link = is_connected(self._worker_name, SINK_NAME) and is_connected(SINK_NAME, self._worker_name)
        reaches_majority = sink.is_available and has_link
        reaches_stores = self.reaches_stores and reaches_majority
        for index, value in enumerate(inputs):
            for digest in list_blobs(value):
                if digest in self.blobs:
                    continue
                if (reaches_majority and sink.storage.has_blob(digest)) or self._cluster.can_fetch_blob(
                    self._worker_name, digest, value.sources
                ):
                    self._write_blobs([digest])
                elif reaches_stores and self._cluster.can_fetch_checkpoint(digest):
                    self._write_blobs([digest])
                    self._cluster.counts["checkpoint reads"] += 1
                else:
                    unavailable[index] = None
        if unavailable:
            sources = [address for index in unavailable for address in inputs[index].sources]
            unreachable = [
                address for address in sources if not self._cluster.can_reach_blobs(self._worker_name, address)
            ]
            unreachable += [] if reaches_stores else ["store"]
            raise ExecutionError(
                ErrorKind.INPUT_UNAVAILABLE, f"none of {sources} has the input", list(unavailable), unreachable
            )

    def _write_blobs(self, digests):
        if self.is_disk_full or len(self.blobs) >= self._cluster.worker_options[self._worker_name].disk_blob_count:
            self.shortage_at = self._cluster.loop.now
            raise ExecutionError(ErrorKind.WORKER_FAULT, "the disk is full")
        self._durable_times |= dict.fromkeys(set(digests) - self.blobs, self._cluster.loop.now + WRITEBACK_DELAY_S)
        self.blobs.update(digests)

    def _apply_behavior(self, job, task, request, role, has_corrupt_input):
        """Raise the task's error, or return bytes that make its output differ, or return None."""
        if self.error_kind is not None:
            raise ExecutionError(self.error_kind, "the machine is broken")
        if 0 < len(task.attempts) <= task.program.differing_attempt_count and role != RECOMPUTE:
            return self._rng.randbytes(16)
        match task.program.behavior:
            case Behavior.CRASHES_ON_CORRUPT_INPUT if has_corrupt_input:
                raise ExecutionError(ErrorKind.TASK_FAILED, "corrupt input")
            case Behavior.FILLS_DISK_ON_CORRUPT_INPUT if has_corrupt_input:
                raise ExecutionError(ErrorKind.WORKER_FAULT, "the disk is full")
            case Behavior.NEEDS_MORE_MEMORY if request.memory_mb < 2 * task.memory_mb:
                raise ExecutionError(ErrorKind.OUT_OF_MEMORY, "out of memory")
            case Behavior.FAILS_ONCE if len(task.attempts) == 1 and role != RECOMPUTE and self._rng.random() < 0.5:
                self._cluster.counts["transient errors"] += 1  # P5's timeout starts when faults stop.
                raise ExecutionError(ErrorKind.TASK_FAILED, "exit status 1")
            case Behavior.FAILS_UNTIL_RETRY if request.job_key < 0 or job.record.run == 1:
                raise _build_exit_error(task.program.exit_status)
            case Behavior.ALWAYS_FAILS:
                raise _build_exit_error(task.program.exit_status)
            case Behavior.NEVER_AGREES:
                return self._rng.randbytes(16)
        return None


def _build_exit_error(exit_status):
    return ExecutionError(ErrorKind.TASK_FAILED, f"exit status {exit_status}", is_inconclusive=exit_status != 65)
