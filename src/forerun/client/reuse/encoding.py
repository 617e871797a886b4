"""Adds the selected candidates to a compiled job."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace as replace_fields
from hashlib import sha256
from itertools import accumulate, chain, compress
from typing import TypeVar

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import IN_SINK
from forerun.client.reuse.planner import Selection
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.job.arrays import Array, RaggedArray, invert_permutation, sort_indices
from forerun.job.compile.appends import JobTail
from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.codec import Column, pack_column
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.job.format.reuse import REUSE_PLAN_FORMAT, SHORT_OUTPUT_TYPE, ReusePlan
from forerun.outputs import SKIPPED_OUTPUT, FileSet, Output
from forerun.sink.records import PinSet
from forerun.tools.names import SOURCE_SET_NAME
from forerun.tools.sets import pack_pins
from forerun.worker.synthetic.outputs import wrap_as_file

T = TypeVar("T")

MAX_ENCODER_COUNT = 2  # Each needs temporary copies of one plan.


def attach_plans(
    compiled: CompiledJob, job: JobGraph, sources: list[SourceJob], trees: TreeComparison, selection: Selection
) -> CompiledJob:
    """Return compiled with one ReusePlan per partition, or unchanged if every task will run."""
    if selection.preview.run_count == selection.preview.task_count:
        return compiled
    pins = {"": trees.file_pins, SOURCE_SET_NAME: selection.source_checks.pins}
    pin_sets = {name: PinSet(pack_pins(each)) for name, each in pins.items()}

    def encode_plan(partition: int) -> tuple[bytes, bytes]:
        blob = REUSE_PLAN_FORMAT.encode(_build_plan(job, partition, sources, trees, selection))
        return sha256(blob).digest(), blob

    with ThreadPoolExecutor(MAX_ENCODER_COUNT) as executor:
        plans = list(executor.map(encode_plan, compiled.manifest.partitions))
    file_digests = set[bytes]()
    # The submission refers to the logs and published files, so that deleting their job at once does not take them away.
    for source, all_rows in zip(sources, selection.rows, strict=True):
        rows = all_rows[selection.is_certain & (job.flags & PUBLISH_FLAG > 0) & (all_rows >= 0)]
        for output in map(source.decode_output, rows[source.locations[rows] == IN_SINK].tolist()):
            file_digests.update(output.list_blob_digests() if isinstance(output, FileSet) else ())
        indices = np.unique(source.logs_digest_indices[all_rows[all_rows >= 0]])
        file_digests.update(filter(None, map(source.logs_digests.__getitem__, indices.tolist())))
    return _add_plans(compiled, plans, file_digests, pin_sets)


def _add_plans(
    compiled: CompiledJob, plans: list[tuple[bytes, bytes]], file_digests: set[bytes], pin_sets: dict[str, PinSet]
) -> CompiledJob:
    """A plan names tasks only by their vertices, so it stays valid when an append is linked to a longer tail."""
    link_job = compiled.relink

    def relink(tail: JobTail) -> CompiledJob:
        assert link_job
        return _add_plans(link_job(tail), plans, file_digests, pin_sets)

    planned = replace_fields(
        compiled, blobs=compiled.blobs | dict(plans), pin_sets=pin_sets, relink=link_job and relink
    )
    return planned.replace_manifest(
        file_digests=sorted(file_digests.union(compiled.manifest.file_digests)),
        reuse_digests=[digest for digest, _ in plans],
    )


def _build_plan(
    job: JobGraph, partition: int, sources: list[SourceJob], trees: TreeComparison, selection: Selection
) -> ReusePlan:
    start, stop = job.manifest.partition_starts[partition : partition + 2]
    vertices, source_indices = (selection.rows[:, start:stop].T >= 0).nonzero()
    rows = selection.rows[source_indices, start + vertices]

    def gather_column(columns: list[Array]) -> Array:
        if len(columns) == 1:
            return columns[0].take(rows)
        values = np.empty(len(rows), columns[0].dtype)
        for index, column in enumerate(columns):
            positions = np.flatnonzero(source_indices == index)
            values[positions] = column.take(rows[positions])
        return values

    def gather_indices(tables: list[list[T]], columns: list[Array]) -> tuple[list[T], Column]:
        """Return the items of the sources' tables that the rows refer to, and the index of each row's item."""
        indices = gather_column(columns) + np.array([0, *accumulate(map(len, tables))], np.int32)[source_indices]
        is_used = np.bincount(indices) > 0
        return list(compress(chain.from_iterable(tables), is_used)), pack_column((is_used.cumsum() - 1).take(indices))

    def gather_short_outputs() -> Array:
        indices = gather_column([each.short_output_indices for each in sources])
        values = np.empty(len(rows), SHORT_OUTPUT_TYPE)
        for index, source in enumerate(sources):
            is_selected = is_short & (source_indices == index)
            values[is_selected] = source.short_outputs.take(indices[is_selected])
        selected: Array = values[is_short]
        return selected

    is_short = gather_column([each.has_short_output for each in sources])
    needs_file = (job.has_command_consumer & ~job.is_command)[start + vertices]
    other_outputs: dict[int, Output] = {}
    for row in np.flatnonzero(needs_file).tolist():
        if type(output := sources[source_indices[row]].decode_output(rows[row])) is bytes and output != SKIPPED_OUTPUT:
            other_outputs[row] = wrap_as_file(job.read_task_id(start + vertices[row]), output)
    details = RaggedArray.concatenate(
        [each.details.take_rows(rows[source_indices == index]) for index, each in enumerate(sources)]
    )
    if len(sources) > 1:
        details = details.take_rows(invert_permutation(sort_indices(source_indices)))
    templates, template_indices = gather_indices(
        [each.templates for each in sources], [each.template_indices for each in sources]
    )
    logs_digests, logs_digest_indices = gather_indices(
        [each.logs_digests for each in sources], [each.logs_digest_indices for each in sources]
    )
    job_ids, origins = gather_indices([each.job_ids for each in sources], [each.origins for each in sources])
    site_offsets = np.array([0, *accumulate(len(each.sites) for each in sources)])[source_indices]
    return ReusePlan(
        reuse_digests={name: sorted(digests) for name, digests in sorted(trees.reuse_digests.items())},
        is_urgent=not selection.is_certain[start:stop].all() or bool(selection.is_certain.all()),
        flags=selection.flags[job.vertex_tasks[partition]].tobytes(),
        row_counts=pack_column(np.bincount(vertices, minlength=stop - start)),
        input_digests=gather_column([each.input_digests for each in sources]).view(np.uint8).data,
        digests=gather_column([each.digests for each in sources]).view(np.uint8).data,
        has_short_output=is_short.view(np.uint8).data,
        short_outputs=gather_short_outputs().view(np.uint8).data,
        other_outputs=other_outputs,
        detail_sizes=pack_column(details.lengths),
        details=details.values.data,
        templates=templates,
        template_indices=template_indices,
        logs_digests=logs_digests,
        logs_digest_indices=logs_digest_indices,
        attempts=pack_column(gather_column([each.attempts for each in sources])),
        origins=origins,
        workers=pack_column(gather_column([each.workers for each in sources]) + site_offsets),
        auditors=pack_column(gather_column([each.auditors for each in sources]) + site_offsets),
        source_digests={
            task - start: digests for task, digests in selection.source_checks.digests.items() if start <= task < stop
        },
        job_ids=job_ids,
        sites=list(chain.from_iterable(each.sites for each in sources)),
    )
