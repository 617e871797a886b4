"""Submits jobs that reuse the results of earlier ones, and draws random changes for them."""

from random import Random

from msgspec import json
from msgspec.structs import replace

from forerun.client.reuse.encoding import attach_plans
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import LogColumns
from forerun.client.reuse.planner import select_candidates
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.job.format.spec import SANDBOX_VERSION
from forerun.messages.trees import Donors
from forerun.sink.manifests import merge_manifests
from forerun.sink.records import CommandRecord, TreePin
from forerun.sink.verified_rows import collect_verified_rows
from forerun.tools.sets import ToolSet, encode_tool_set
from forerun.trees.versions import SYSTEM
from tests.simulation.jobs import Behavior, Program, list_blobs
from tests.simulation.trees import REFERENCE_VERSION, build_tree_id


def submit_with_reuse(cluster, job, sources, cached_fraction=1.0):
    """Returns the preview. Each earlier output is still on its two workers with probability cached_fraction."""
    source_jobs, manifests = list(map(_load_source, sources)), []
    for submission in job.submissions:
        manifests.append(submission.manifest)
        if submission.manifest.partitions:
            graph = JobGraph(merge_manifests(manifests), job.blobs, submission.manifest.partition_starts[0])
            pins = {name: TreePin((each, each), ("a", "b")) for name, each in _list_tree_ids(job, graph).items()}
            tools = TreeComparison(Donors(pins, {}))
            selection = select_candidates(graph, source_jobs, tools)
            compiled = attach_plans(submission, graph, source_jobs, tools, selection)
            plans = map(compiled.blobs.__getitem__, compiled.manifest.reuse_digests)
            job.reuse_plans.update(zip(compiled.manifest.partitions, plans, strict=False))
    job.reused_jobs = sources
    cluster.cached_blobs.clear()
    succeeded_keys = {source.record.key for source in sources if source.record.state == "succeeded"}
    for store in cluster.checkpoint_stores:  # As CheckpointService.collect_continuously has done by now.
        store.drop_entries([key for key in store.entries if key[0] in succeeded_keys])
    for batch in (batch for source in sources for batch, _ in _list_rows(source)):
        for output, *workers in zip(batch.outputs, batch.workers, batch.auditors, strict=True):
            if cluster.loop.rng.random() < cached_fraction:
                cluster.cached_blobs.update((name, digest) for name in workers for digest in list_blobs(output))
    cluster.sink.submit_job(job)
    return selection.preview


def _list_rows(job):
    """Return (batch, whether its rows are committed) for the rows that apply."""
    revocable = [(batch, False) for log in job.logs for batch in collect_verified_rows(log)]
    return [(batch, True) for log in job.logs for batch in log] + revocable


def _list_tree_ids(job, graph):
    mounts = dict.fromkeys([*graph.settings.mounts, *graph.settings.task_mounts], build_tree_id(REFERENCE_VERSION))
    return {SYSTEM: build_tree_id(REFERENCE_VERSION, job.tools), **mounts}


def _load_source(job):
    """Each command gets a complete CommandRecord, with the tools of its job."""
    graph = JobGraph(job.manifest, job.blobs)
    tool_set = encode_tool_set(ToolSet(trees=_list_tree_ids(job, graph)))
    record = CommandRecord(0, 0, 0, b"", b"", job.tools, SANDBOX_VERSION)
    columns = LogColumns(job.record.id)
    for batch, is_committed in _list_rows(job):
        columns.add_batch(
            replace(
                batch,
                tool_sets={tool_set: [task for task in batch.tasks if job.tasks[task].program.is_command]},
                commands={
                    task: replace(
                        record,
                        duration_s=job.tasks[task].program.duration_s,
                        source_digests=batch.commands[task].source_digests if task in batch.commands else (),
                    )
                    for task in batch.tasks
                    if job.tasks[task].program.is_command
                },
            ),
            is_committed,
        )
    return SourceJob(graph, [columns])


def draw_changes(rng, lines):
    """Return lines as a user might edit them for the next night."""
    lines = [line.copy() for line in lines]
    for _ in range(rng.choice([0, 1, 1, 1, 2, 4])):
        index = rng.choice([rng.randrange(len(lines)), len(lines) - 1])
        line, earlier_ids = lines[index], [each["id"] for each in lines[:index]]
        match rng.choice(["output", "output", "text", "text", "inputs", "resources", "publish", "task"]):
            case "output" if "command" in line:
                line["command"] = _edit_program(line, version=rng.randrange(3), behavior=Behavior.SUCCEEDS)
            case "output":
                line["synthetic"] = line["synthetic"] | {"output_bytes": line["synthetic"]["output_bytes"] + 1}
            case "text":
                line["audit_delay_ms"] += 1
            case "inputs":
                line["inputs"] = rng.sample(earlier_ids, min(len(earlier_ids), rng.randint(0, 3)))
            case "resources":
                line["memory_mb"] = rng.choice([100, 200])
            case "publish":
                line["publish"] = True
            case "task":
                lines.append(line | {"id": f"t{len(lines)}"})
    return lines


def draw_features(rng, lines):
    """Give some tasks max_failed_inputs, inputs that fail, and outputs that differ from one night to the next."""
    tolerant_rate, dated_rate = rng.choice([0, 0, 0.3, 1]), rng.choice([0, 0.3, 1])
    for line in lines:
        if rng.random() < tolerant_rate:
            line["max_failed_inputs"] = rng.choice([1, 1, 2, 100])
        if "command" in line and rng.random() < tolerant_rate / 6:
            behavior = rng.choice([Behavior.ALWAYS_FAILS, Behavior.FAILS_UNTIL_RETRY])
            line["command"] = _edit_program(line, behavior=behavior, exit_status=65)
        if "command" in line and rng.random() < dated_rate:
            line["command"] = _edit_program(line, is_dated=True)
    _draw_commands(Random(str(lines)), lines)


def _draw_commands(rng, lines):
    """Make some commands give new bytes in every attempt and recomputation, and give some a network."""
    stamped_rate, network_rate = rng.choice([0, 0.3, 1]), rng.choice([0, 0, 0, 0.3])
    for line in lines:
        if "command" in line and rng.random() < stamped_rate:
            line["command"] = _edit_program(line, is_stamped=True)
        if "command" in line and rng.random() < network_rate:
            line["network"] = True


def _edit_program(line, **changes):
    return json.encode(replace(json.decode(line["command"], type=Program), **changes)).decode()
