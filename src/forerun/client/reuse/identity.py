"""Compares everything that a task could see in an earlier job and can see now, apart from the content of its inputs."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from itertools import chain, compress, pairwise
from operator import ne

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.preview import Reason
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.strings import StringColumn
from forerun.job.format.spec import SANDBOX_VERSION, CommandSpec, JobSettings, TaskSpec, decode_spec, get_task_settings
from forerun.outputs import SKIPPED_DIGEST

# Any other field of a spec or of the settings, a future one too, counts as Reason.DEFINITION.
FIELD_REASONS = {
    "command": Reason.COMMAND,
    "files": Reason.FILES,
    "directory_contents": Reason.FILES,
    "directories": Reason.NONE,  # Their manifests hold times. _compare_definitions compares their names.
    "mtimes_ns": Reason.NONE,
    "mtime_order": Reason.FILE_ORDER,
    "declared_files": Reason.NONE,  # The paths as submitted.
    "sources": Reason.NONE,  # Their versions. See rehashing.py.
    "as_file": Reason.NONE,  # The plan converts the output.
    "mtime_ranks": Reason.SANDBOX,
    "real_mtimes": Reason.SANDBOX,
    "outputs": Reason.OUTPUTS,
    "timeout_s": Reason.NONE,  # A command cannot see it.
    "environment": Reason.ENVIRONMENT,
    "image": Reason.NONE,  # See _identify_image.
    "image_summaries": Reason.NONE,
    "variables_file": Reason.NONE,
    "entrypoint": Reason.NONE,
    "inverts_entrypoint": Reason.NONE,
    "mounts": Reason.MOUNTS,
    "network": Reason.NETWORK,
    "filters": Reason.FILTERS,
    "has_own_filters": Reason.NONE,
    "own_filters": Reason.NONE,
    "resources": Reason.RESOURCES,
    "limits": Reason.NONE,
    "confined": Reason.SANDBOX,
    "audit_failure_rate": Reason.NONE,
    "seed": Reason.NONE,
    "task_mounts": Reason.NONE,  # Those of other tasks.
}


@dataclass(frozen=True)
class Comparison:
    """By task index of the new job."""

    rows: Array  # The source's result for the task with the same id, or -1.
    reasons: Array  # Reason.NONE if that result is a candidate.
    earlier_keys: dict[int, list[bytes]]  # Of a task's sources in the earlier job, unless its spec is the same.


def compare_jobs(job: JobGraph, source: SourceJob, trees: TreeComparison) -> Comparison:
    earlier = source.graph
    counterparts = _match_ids(job, earlier)
    rows = np.where(counterparts < 0, -1, source.rows[counterparts])
    reasons = np.full(len(job), Reason.NONE, np.uint8)

    def add_reason(tasks: Array, reason: Reason | list[Reason]) -> None:
        reasons[tasks] = np.minimum(reasons[tasks], np.array(reason, np.uint8))

    add_reason(counterparts < 0, Reason.NEW_TASK)
    reasons[: job.first_task] = Reason.NEW_TASK  # Their outputs are what they are, so their descendants may change.
    add_reason(rows < 0, Reason.NO_RESULT)
    has_other_resources = (job.cpus != earlier.cpus[counterparts]) | (job.memory_mb != earlier.memory_mb[counterparts])
    add_reason(has_other_resources, Reason.RESOURCES)
    add_reason(job.has_network, Reason.NETWORK)

    tasks = np.flatnonzero(counterparts >= 0)
    # A command sees the ids of its inputs, which the input digest does not cover.
    inputs = RaggedArray(job.inputs.lengths, counterparts[job.inputs.values])
    add_reason(tasks[~inputs.compare_rows(tasks, earlier.inputs, counterparts[tasks])], Reason.INPUTS)
    for task in {*job.input_rules, *np.flatnonzero(np.isin(counterparts, list(earlier.input_rules))).tolist()}:
        if job.input_rules.get(task) != earlier.input_rules.get(counterparts.item(task)):
            reasons[task] = min(reasons[task], Reason.INPUTS)
    may_differ = job.is_command & (job.settings != earlier.settings)
    earlier_keys: dict[int, list[bytes]] = {}

    def compare_task(task: int, earlier_spec: TaskSpec) -> Reason:
        if isinstance(earlier_spec, CommandSpec) and earlier_spec.sources:
            earlier_keys[task] = [each.key for each in earlier_spec.sources]
        return _compare_definitions(job, job.decode_spec(task), earlier, earlier_spec)

    for partition, (start, end) in enumerate(pairwise(earlier.manifest.partition_starts)):
        tasks = np.flatnonzero((counterparts >= start) & (counterparts < end) & (reasons != Reason.NEW_TASK))
        if not len(tasks):
            continue
        specs = earlier.decompress_specs(partition)
        changed = tasks[~job.specs.compare_rows(tasks, specs, counterparts[tasks] - start) | may_differ[tasks]]
        earlier_specs = (decode_spec(specs.get_row(row).data) for row in (counterparts[changed] - start).tolist())
        add_reason(changed, list(map(compare_task, changed.tolist(), earlier_specs)))

    commands = np.flatnonzero((reasons == Reason.NONE) & job.is_command)
    add_reason(_select_reordered_inputs(job, commands, earlier, counterparts), Reason.FILE_ORDER)
    tasks = np.flatnonzero(reasons == Reason.NONE)
    add_reason(tasks[~source.has_domains[rows[tasks]]], Reason.SANDBOX)
    commands = tasks[job.is_command[tasks]]
    if len(commands := commands[source.digests[rows[commands]] != np.void(SKIPPED_DIGEST)]):  # A skip sees no tree.
        add_reason(commands, trees.compare_results(job, commands, source, rows[commands]))
    # Another release may describe an equal definition in another way.
    is_outdated = np.array([bool(each and each.sandbox_version != SANDBOX_VERSION) for each in source.templates])
    tasks = np.flatnonzero((rows >= 0) & (reasons != Reason.NEW_TASK) & (reasons != Reason.NONE))
    reasons[tasks[is_outdated[source.template_indices[rows[tasks]]]]] = Reason.SANDBOX
    return Comparison(rows, reasons, earlier_keys)


def _match_ids(job: JobGraph, earlier: JobGraph) -> Array:
    """Return, for each task of job, the index of the task with its id in earlier, or -1."""
    digests, earlier_digests = job.manifest.names_digests, earlier.manifest.names_digests
    counterparts = np.full(len(job), -1, np.int32)
    for digest in set(digests).intersection(earlier_digests):
        counterparts[job.list_tasks([digests.index(digest)])] = earlier.list_tasks([earlier_digests.index(digest)])
    # Ids are unique within a job, so those of the remaining partitions can only match each other.
    partitions = [index for index, digest in enumerate(digests) if digest not in earlier_digests]
    earlier_partitions = [index for index, digest in enumerate(earlier_digests) if digest not in digests]
    if partitions and earlier_partitions:
        with ThreadPoolExecutor() as executor:
            ids = chain(executor.map(earlier.unpack_ids, earlier_partitions), executor.map(job.unpack_ids, partitions))
        tasks, earlier_tasks = job.list_tasks(partitions), earlier.list_tasks(earlier_partitions)
        first_indices = StringColumn.concatenate(list(ids)).find_first_occurrences()[len(earlier_tasks) :]
        is_found = first_indices < len(earlier_tasks)
        counterparts[tasks[is_found]] = earlier_tasks[first_indices[is_found]]
    return counterparts


def _select_reordered_inputs(job: JobGraph, tasks: Array, earlier: JobGraph, counterparts: Array) -> Array:
    """Return those of tasks whose inputs have another order by level, and so by modification time."""
    levels, earlier_levels = (
        RaggedArray(each.inputs.lengths, each.levels[each.inputs.values]) for each in (job, earlier)
    )
    tasks = tasks[~levels.compare_rows(tasks, earlier_levels, counterparts[tasks])]

    def is_reordered(task: int) -> bool:
        rows = levels.get_row(task), earlier_levels.get_row(counterparts[task])
        ranks, earlier_ranks = (np.unique(row, return_inverse=True)[1] for row in rows)
        return not np.array_equal(ranks, earlier_ranks)

    return np.fromiter(filter(is_reordered, tasks.tolist()), np.intp)


def _compare_definitions(job: JobGraph, spec: TaskSpec, earlier: JobGraph, earlier_spec: TaskSpec) -> Reason:
    reason = _compare_fields(spec, earlier_spec)
    if isinstance(spec, CommandSpec) and isinstance(earlier_spec, CommandSpec):
        if [each.name for each in spec.directories] != [each.name for each in earlier_spec.directories]:
            reason = min(reason, Reason.FILES)
        settings = get_task_settings(job.settings, spec), get_task_settings(earlier.settings, earlier_spec)
        if ne(*map(_identify_image, settings)):
            reason = min(reason, Reason.IMAGE)
        return min(reason, _compare_fields(*settings))
    return reason


def _identify_image(settings: JobSettings) -> object:
    summary = settings.image_summary
    return (summary.ids, summary.entrypoint if settings.entrypoint else []) if summary else settings.image


def _compare_fields(current: Struct, earlier: Struct) -> Reason:
    if type(current) is not type(earlier):
        return Reason.DEFINITION
    return _find_reason(*compress(current.__struct_fields__, map(ne, astuple(current), astuple(earlier))))


@cache
def _find_reason(*changed_fields: str) -> Reason:
    return min((FIELD_REASONS.get(name, Reason.DEFINITION) for name in changed_fields), default=Reason.NONE)
