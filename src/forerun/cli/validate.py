"""forerun validate."""

from collections.abc import Iterator
from typing import Annotated

import typer

from forerun.cli.options import JobFileArgument, JsonOption
from forerun.cli.output import print_value
from forerun.client.submit.requirements import check_image_architectures
from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_job_file
from forerun.job.compile.shape import JobShape, compute_shape
from forerun.job.compile.table import UnknownInputError


def validate_job(
    job_file: JobFileArgument,
    schedulers: Annotated[int, typer.Option(metavar="N", min=1, max=64, help="Partition for this many.")] = 1,
    as_json: JsonOption = False,
) -> None:
    """Check a job file and print its shape, without a cluster. Exits 2 if it is invalid."""
    try:
        job = compile_job_file(job_file, schedulers)
    except UnknownInputError as error:
        hint = "To validate an append to an open job, run `forerun submit JOB_FILE --append JOB_ID --dry-run`."
        raise InvalidInputError(f"{error}\n{hint}") from error
    check_image_architectures(job)
    print_value(compute_shape(job), format_shape, as_json)


def format_shape(shape: JobShape) -> Iterator[str]:
    yield f"job {shape.name!r} is valid"
    yield (
        f"  tasks: {shape.task_count:,} ({shape.command_count:,} command, "
        f"{shape.task_count - shape.command_count:,} synthetic, {shape.published_count:,} published)"
    )
    yield f"  groups: {shape.group_count:,}"
    yield f"  inputs: {shape.edge_count:,} (at most {shape.max_input_count:,} per task)"
    yield f"  levels: {shape.level_count:,} (width at most {shape.max_level_width:,})"
    yield f"  hubs: {shape.hub_count:,}"
    yield f"  largest request: cpus {shape.max_cpus}, memory_mb {shape.max_memory_mb or 'not declared'}"
    yield f"  stored files: {shape.stored_file_count:,} ({shape.stored_file_bytes:,} bytes)"
    if len(sizes := shape.partition_sizes) > 1:
        yield (
            f"  partitions: {len(sizes)} ({min(sizes):,} to {max(sizes):,} tasks each, "
            f"{shape.remote_input_count:,} remote inputs)"
        )
