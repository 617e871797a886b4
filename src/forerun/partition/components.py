"""Builds and connects the tables and handlers of one partition. Each calls only those that precede it."""

from collections.abc import Sequence
from typing import NamedTuple

from forerun.costs.estimates import CostEstimates
from forerun.job.format.graph import PartitionGraph
from forerun.job.format.manifest import JobManifest
from forerun.job.format.reuse import ReusePlan
from forerun.job.format.spec import decode_settings
from forerun.lineage.tasks import TaskTable, narrow_integers
from forerun.messages.worker import DefinePartition
from forerun.partition.checkpoints.policy import CheckpointPolicy
from forerun.partition.checkpoints.redo import RedoCosts
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.commit.copier import OutputCopier
from forerun.partition.commit.cuts import CutTable
from forerun.partition.commit.frontier import Frontier
from forerun.partition.commit.pending import PendingCommits
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.commit.planner import CommitPlanner
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.edges.exports import Exports
from forerun.partition.edges.imports import Imports
from forerun.partition.failures.absence import AbsentOutputs
from forerun.partition.failures.attribution import FailureAttribution
from forerun.partition.failures.handler import FailureHandler
from forerun.partition.failures.omissions import Omissions
from forerun.partition.failures.recovery import Recovery
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Claim, Instructions, Replicas
from forerun.partition.launch.builder import DispatchBuilder
from forerun.partition.launch.policy import ReadyQueue
from forerun.partition.launch.throttle import ExposureEstimator
from forerun.partition.state.attempts import AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.specs import SpecTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.partition.takeover.adoption import Adoption
from forerun.partition.takeover.replay import replay_log
from forerun.partition.takeover.restoration import Restoration
from forerun.partition.tools.checks import ToolChecks
from forerun.sink.records import CommitBatch, Counters


class StoredPartition(NamedTuple):
    """What the sink holds of a partition."""

    manifest: JobManifest
    graph: PartitionGraph
    batches: list[CommitBatch]
    counters: Counters
    omitted_tasks: frozenset[int] = frozenset()  # Those without which a task of any partition has committed.
    reuse_plan: ReusePlan | None = None
    cost_seed: bytes = b""  # CommitBatch.job_step_costs of the previous job with the same name.
    previous_turnover: float = 0  # Counters.turnover of that job.
    partition_starts: Sequence[int] = ()  # Of the whole job, if it has appends.


class Components:
    def __init__(self, claim: Claim, stored: StoredPartition, replicas: Replicas, instructions: Instructions) -> None:
        manifest, batches, counters = stored.manifest, stored.batches, stored.counters
        log = replay_log(claim, stored.graph, batches)
        graph = log.graph
        self.replicas = replicas
        self.levels = narrow_integers(graph.levels)
        self.statistics = statistics = Statistics(counters)
        self.specs = specs = SpecTable(graph)
        samples = next((batch.step_costs for batch in reversed(batches) if batch.step_costs), b"")
        self.costs = costs = CostEstimates(graph, manifest.step_names, samples, stored.cost_seed)
        self.steps = steps = StepTable(graph, manifest, batches)
        for step in steps.by_index.values():
            if step.name in counters.unreproducible_steps and not step.unexplained_count:  # An older log has no counts.
                steps.record_failed_audits(step, are_explained=False)
        self.tasks = tasks = TaskTable(graph, log.committed, log.attempt_numbers)
        self.attempts = attempts = AttemptTable(claim.key, graph, tasks, dict(claim.job.limits))
        rules = {
            vertex: each.translate_inputs(stored.graph.list_inputs(vertex))
            for vertex, each in graph.input_rules.items()
        }
        self.outputs = outputs = OutputTable(graph, tasks, log, replicas, rules)
        self.redo_costs = redo_costs = RedoCosts(log, claim.job.submitted_at, tasks, attempts, outputs, costs)
        table = CheckpointTable(claim, log, tasks, outputs, statistics, instructions)
        self.exposures = exposures = ExposureEstimator(tasks)
        self.segments = segments = SegmentTable(graph, tasks)
        self.queue = queue = ReadyQueue(graph, tasks, exposures, costs, segments, claim.job.speculation)
        self.exports = exports = Exports(graph, tasks, outputs, exposures, replicas, instructions)
        self.imports = imports = Imports(
            stored.partition_starts or manifest.partition_starts, tasks, outputs, instructions
        )
        self.cuts = cuts = CutTable(log.stored_vertices, tasks, outputs)
        self.checkpoints = CheckpointPolicy(
            stored.previous_turnover, tasks, outputs, table, redo_costs, statistics, replicas
        )
        self.omissions = omissions = Omissions(stored.graph, log, stored.omitted_tasks, tasks, exports)
        self.commits = commits = CommitPipeline(
            claim, log, tasks, attempts, outputs, cuts, exports, omissions, statistics, costs, steps, instructions
        )
        self.rollbacks = rollbacks = Rollbacks(
            batches, tasks, attempts, outputs, exports, commits, statistics, instructions
        )
        self.tools = ToolChecks(decode_settings(manifest.settings), graph, specs, rollbacks, instructions)
        self.adoption = Adoption(claim.job.run, batches, tasks, attempts, outputs, rollbacks, instructions)
        absent = AbsentOutputs(claim.job.partition_count, tasks, outputs, table, redo_costs, replicas, instructions)
        self.recovery = Recovery(tasks, attempts, outputs, exports, imports, rollbacks, absent, replicas, instructions)
        self.copier = copier = OutputCopier(tasks, outputs, cuts, table, self.recovery, replicas, instructions)
        copier.request_copies(log.uncopied_vertices)
        self.planner = planner = CommitPlanner(
            tasks,
            attempts,
            outputs,
            segments,
            cuts,
            PendingCommits(tasks, attempts, outputs, segments, exports, copier),
            copier,
            commits,
            omissions,
            self.checkpoints,
            self.recovery,
            statistics,
            instructions,
        )
        self.attribution = FailureAttribution(
            specs,
            steps,
            tasks,
            attempts,
            costs,
            rollbacks,
            commits,
            self.tools,
            instructions,
            manifest.may_omit_inputs,
            manifest.first_partition > 0,
        )
        self.failures = failures = FailureHandler(
            specs,
            steps,
            tasks,
            attempts,
            outputs,
            queue,
            commits,
            rollbacks,
            self.recovery,
            planner,
            self.attribution,
            instructions,
        )
        self.frontier = Frontier(
            claim.job.id,
            steps,
            tasks,
            attempts,
            outputs,
            planner,
            rollbacks,
            failures,
            self.recovery,
            statistics,
            replicas,
        )
        self.restoration = Restoration(claim, log.verified_rows, tasks, attempts, outputs, rollbacks, self.frontier)
        definition = DefinePartition(
            claim.key,
            claim.ownership.epoch,
            claim.job.execution_run,
            manifest.settings,
            {},
            manifest.input_time or claim.job.input_time,
            claim.generation,
        )
        self.builder = DispatchBuilder(
            graph,
            manifest.task_count,  # Later appends must not change the inline limit of an attempt.
            definition,
            specs,
            tasks,
            outputs,
            self.recovery,
            failures,
            self.tools,
            replicas,
        )

    def take_runnable(self) -> list[int]:
        """Like TaskTable.take_runnable, but first fails those that must stay failed."""
        runnable = self.tasks.take_runnable()
        for failure in self.omissions.keep_omitted_tasks_failed(runnable):
            self.commits.fail_task(failure)
        return runnable
