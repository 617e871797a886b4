"""One partition of a job under one epoch: builds its executions and accepts their results."""

from typing import Any

from forerun.job.graph import PartitionGraph
from forerun.job.manifest import JobManifest
from forerun.lineage.attempt import COMPARE, PRIMARY, RECOMPUTE, Attempt
from forerun.lineage.records import Lineage, copy_to_array
from forerun.lineage.tags import BASE_TAG_BYTES, TASK_MASK
from forerun.net.messages import DefinePartition, Execution, Report, Result
from forerun.outputs import FileSet, compute_output_digest
from forerun.scheduler.commits import MAX_UNCOMMITTED_TASKS, CommitPipeline
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.effects import Claim
from forerun.scheduler.exports import Exports
from forerun.scheduler.failures import FailureHandler
from forerun.scheduler.frontier import Frontier
from forerun.scheduler.imports import Imports
from forerun.scheduler.output_table import OutputTable
from forerun.scheduler.policy import ReadyQueue
from forerun.scheduler.recovery import Recovery
from forerun.scheduler.replay import replay_log
from forerun.scheduler.retries import Retries
from forerun.scheduler.rollbacks import Rollbacks
from forerun.scheduler.workers import Worker
from forerun.sink.records import CommitBatch, Counters


class Partition:
    """The constructor changes nothing in context, so it may run on another thread."""

    def __init__(
        self,
        claim: Claim,
        manifest: JobManifest,
        graph: PartitionGraph,
        batches: list[CommitBatch],
        counters: Counters,
        context: SchedulerContext,
    ) -> None:
        log = replay_log(claim, graph, batches)
        self.claim = claim
        self.key = claim.key
        self.level_count = manifest.level_count
        self.levels = graph.levels.copy()
        self.counters = counters
        self.lineage = lineage = Lineage(graph, self.key, log.committed, log.attempt_numbers)
        self.queue = ReadyQueue(graph, lineage, claim.job.speculation)
        definition = DefinePartition(self.key, claim.ownership.epoch, manifest.settings, {})
        self.outputs = outputs = OutputTable(graph, definition, lineage, log, context.pool)
        self.exports = exports = Exports(claim, graph, lineage, outputs, context)
        self.imports = Imports(claim, manifest.partition_starts, lineage, outputs, context)
        self.retries = retries = Retries(graph, outputs, context.pool)
        self.rollbacks = rollbacks = Rollbacks(lineage, outputs, exports, counters, context)
        self.commits = commits = CommitPipeline(claim, log, lineage, outputs, exports, counters, context.effects)
        self.frontier = Frontier(claim, lineage, outputs, commits, rollbacks, retries, counters, context.effects)
        self.recovery = Recovery(lineage, outputs, exports, self.imports, rollbacks, retries, context.backlog)
        self.failures = FailureHandler(
            lineage, outputs, self.queue, commits, rollbacks, self.recovery, retries, context
        )
        self._context = context
        self._spec_offsets = copy_to_array(graph.spec_offsets)
        self._specs = graph.specs

    def count_remaining(self) -> int:
        """Count the tasks that may still run and have no output."""
        lineage, commits = self.lineage, self.commits
        return commits.count_unsettled() - commits.uncommitted_count - lineage.live_count + lineage.running_count

    def count_launchable(self) -> int:
        """Return an upper bound on the attempts that launch_attempts can open now."""
        if self.lineage.runnable:
            self.queue.offer_tasks(self.lineage.runnable)
            self.lineage.runnable.clear()
        return self.queue.ready_count if self.commits.uncommitted_count < MAX_UNCOMMITTED_TASKS else 0

    def is_commit_due(self, now: float) -> bool:
        return self.commits.is_entry_due(now, self.queue.estimates.turnaround_s, self.queue.ready_count > 0)

    def list_unfinished_attempts(self) -> list[Attempt]:
        comparisons = (comparison.attempt for comparison in self.failures.comparisons.values())
        return [*filter(None, self.lineage.attempts), *self.recovery.recomputations.values(), *comparisons]

    def launch_attempts(self, count: int, now: float) -> list[Attempt]:
        attempts = self.queue.launch_attempts(count, now)
        self.counters.attempt_count += len(attempts)
        is_constrained, has_blobs = self.retries.is_constrained, self.outputs.has_blobs
        for attempt in attempts:
            if has_blobs or is_constrained[attempt.node]:
                attempt.constraints = self.retries.build_constraints(attempt.node)
        return attempts

    def build_executions(self, attempts: list[Attempt], role: int, worker: Worker) -> list[Execution | None]:
        """Return what to send to worker for each attempt. None means that it is suspended because an input is lost."""
        specs, spec_offsets = self._specs, self._spec_offsets
        edges, offsets = self.lineage.inputs, self.lineage.input_offsets
        values: list[Any] = self.outputs.values
        indirect, shared = self.outputs.indirect, self.outputs.definition.shared_inputs
        executions: list[Execution | None] = []
        for attempt in attempts:
            node = attempt.node
            spec = specs[spec_offsets[node] : spec_offsets[node + 1]]
            input_nodes = edges[offsets[node] : offsets[node + 1]]
            if role >= RECOMPUTE or (indirect and not indirect.isdisjoint(input_nodes)):
                executions.append(self._build_indirect_execution(attempt, role, worker, spec))
                continue
            inputs = []
            for input_node in input_nodes:
                inputs.append(input_node if input_node in shared else values[input_node])
            executions.append(Execution(attempt.id, attempt.hubs, spec, inputs))
        return executions

    def _build_indirect_execution(self, attempt: Attempt, role: int, worker: Worker, spec: bytes) -> Execution | None:
        node, outputs = attempt.node, self.outputs
        if role == COMPARE:
            outputs.add_pins(node, [worker.blob_address])
            compared = self.failures.comparisons[node].outputs
            return Execution(attempt.id, b"", spec, [*compared], [outputs.get_task(node)] * len(compared))
        input_nodes = self.lineage.get_inputs(node)
        if lost_nodes := [each for each in input_nodes if outputs.values[each] is None]:
            self.recovery.suspend_execution(attempt, role, lost_nodes)
            return None
        inputs = [outputs.encode_input(each, worker) for each in input_nodes]
        input_tasks = list(map(outputs.get_task, input_nodes)) if FileSet in map(type, inputs) else None
        return Execution(attempt.id, attempt.hubs, spec, inputs, input_tasks)

    def accept_report(self, worker: Worker, report: Report, now: float) -> int:
        """Apply a worker's report. Returns the number of results and errors that were refused as superseded."""
        self.counters.execution_count += report.started_count
        running = worker.running
        for execution in report.held:
            if execution in running:
                held = worker.held[execution] = running.pop(execution)
                held.ended_at = now
        for execution in report.returned:
            if execution in running:
                self._context.backlog.reissue_execution(running.pop(execution), execution)
        stale_count = self._accept_results(worker, report.results, now)
        for failure in report.failures:
            if attempt := worker.take_current(self.key, failure.attempt_id, failure.execution):
                self.failures.handle_failure(worker, attempt, failure)
            else:
                stale_count += 1
        self.counters.stale_result_count += stale_count
        return stale_count

    def _accept_results(self, worker: Worker, results: list[Result], now: float) -> int:
        produced_nodes: list[int] = []
        compared: list[Attempt] = []
        stale_count = 0
        key, outputs, tag_size_counts = self.key, self.outputs, self.commits.tag_size_counts
        for result in results:
            attempt = worker.take_current(key, result.attempt_id, result.execution)
            output = result.output
            if isinstance(output, FileSet):
                self._record_pins(result.attempt_id, output)
            if attempt is None:
                stale_count += 1
                continue
            if outputs.has_blobs:
                for input_node in self.lineage.get_inputs(attempt.node):
                    outputs.add_sources(input_node, [worker.blob_address])
            if result.execution == attempt.audit_execution:
                attempt.audit_execution = 0
                attempt.audit_digest = compute_output_digest(output)
                attempt.ended_at = attempt.ended_at or now
                if isinstance(output, FileSet):
                    attempt.audit_files = output
            elif attempt.role == PRIMARY:
                attempt.primary_execution = 0
                attempt.digest = compute_output_digest(output)
                attempt.ended_at = now
                outputs.store_output(attempt.node, output)
                produced_nodes.append(attempt.node)
                tag_size_counts[BASE_TAG_BYTES[result.attempt_id.bit_length()] + len(result.hubs)] += 1
            else:
                self._accept_recomputation(attempt, result)
                continue
            if attempt.digest and attempt.audit_digest:
                if attempt.input_digest != result.input_digest:
                    attempt.input_digest = b""
                compared.append(attempt)
            else:
                attempt.input_digest = result.input_digest
        if produced_nodes:
            self.lineage.mark_produced(produced_nodes)
            self.exports.announce_outputs(produced_nodes)
        if compared:
            self._apply_verdicts(compared, now)
        return stale_count

    def _record_pins(self, attempt_id: int, files: FileSet) -> None:
        """Remember to release the blobs of a result, even of one that is refused."""
        node = (attempt_id & TASK_MASK) - self.lineage.first_task
        if 0 <= node < self.lineage.task_count:
            self.outputs.add_pins(node, files.sources)
            if not self.outputs.reference_counts[node]:
                self.outputs.release_pins([node])

    def _apply_verdicts(self, attempts: list[Attempt], now: float) -> None:
        passed, failed = [], []
        verdict_counts = self._context.pool.verdict_counts
        for attempt in attempts:
            verdict_counts[attempt.worker] += 1
            verdict_counts[attempt.auditor] += 1
            if attempt.digest == attempt.audit_digest and attempt.input_digest:
                attempt.audited = True
                attempt.audit_digest = attempt.digest  # Frees one of two equal objects.
                passed.append(attempt)
                if attempt.audit_files is not None:
                    self.outputs.add_sources(attempt.node, attempt.audit_files.sources)
            else:
                failed.append(attempt)
        self.queue.estimates.record_verdicts(passed, failed, now)
        self.counters.audit_failure_count += len(failed)
        for attempt in failed:
            self.failures.handle_mismatch(attempt)
        self.frontier.release_attempts([attempt for attempt in passed if attempt.live] if failed else passed)

    def _accept_recomputation(self, attempt: Attempt, result: Result) -> None:
        if compute_output_digest(result.output) == self.outputs.get_digest(attempt.node):
            self.counters.recomputed_count += 1
            self.recovery.complete_recomputation(attempt.node, result.output)
        else:
            self.failures.handle_wrong_recomputation(attempt, result.execution)
