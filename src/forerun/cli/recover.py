"""forerun recover and salvage."""

import asyncio
from contextlib import closing, nullcontext
from pathlib import Path
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption
from forerun.cli.output import format_table, format_time, print_lines
from forerun.config import ClusterConfig, load_cluster_config
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.monitoring.incidents import has_majority
from forerun.sink.backup import back_up_sink
from forerun.sink.client import SinkClient
from forerun.sink.pool import StorePool
from forerun.store.objects.bucket import open_bucket
from forerun.store.recovery.override import plan_override, send_override
from forerun.store.recovery.salvage import SalvagedSink
from forerun.text import format_quantity

_RECOVERY_TIMEOUT_S = 120.0


def recover_stores(
    cluster: ClusterOption,
    without: Annotated[
        list[str] | None,
        typer.Option(metavar="STORE", help="A store that is lost, or whose disk hangs. May be repeated."),
    ] = None,
    source: Annotated[
        str | None, typer.Option("--from", metavar="STORE", help="After a fork, the store whose history continues.")
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what may be lost.")] = False,
) -> None:
    """Let waiting stores resume with the disks that they have now, and say what that may lose.

    The stores wait for a store that may hold the newest records, while a majority of their disks is empty or damaged,
    and after a fork on which no majority agrees. An excluded store or a missing disk can return later, and is never
    erased.
    """
    asyncio.run(_recover_stores(load_cluster_config(cluster), sorted(set(without or ())), source, dry_run))


async def _recover_stores(config: ClusterConfig, excluded: list[str], source: str | None, dry_run: bool) -> None:
    with closing(StorePool(config)) as pool:
        async with SinkClient(config, _RECOVERY_TIMEOUT_S) as sink:
            if has_majority(await sink.get_store_statuses()):
                if source is not None:
                    raise InvalidInputError("the stores already serve; `forerun salvage` reads another history's jobs")
                if not excluded:
                    print("the stores already serve")
                    return
            request, lines = await plan_override(pool, excluded, source)
            print_lines(lines)
            if not dry_run:
                await send_override(pool, request)
                await sink.list_jobs()
                print(f"the stores serve without {', '.join(excluded)}" if excluded else "the stores serve")


def salvage_copy(
    copy: Annotated[Path, typer.Argument(help="A copy that `status` names, or the data directory of a stopped store.")],
    directory: Annotated[Path | None, typer.Argument(metavar="[DIR]", help="A new backup directory.")] = None,
    job_ids: Annotated[
        list[str] | None, typer.Option("--job", metavar="JOB_ID", help="Only this job. May be repeated.")
    ] = None,
    blobs_from: Annotated[
        list[Path] | None, typer.Option(metavar="COPY", help="Another copy, for missing blobs. May be repeated.")
    ] = None,
    cluster: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="The cluster whose bucket has the large files."),
    ] = None,
) -> None:
    """List the jobs of a copy that a store has set aside, or write them to DIR as a backup for `restore --job`.

    It needs no running cluster, and leaves the copy unchanged.
    """
    config = load_cluster_config(cluster) if cluster else None

    async def salvage_jobs() -> None:
        async with open_bucket(config) if config else nullcontext() as bucket:
            sink = SalvagedSink(copy, job_ids or (), blobs_from or (), bucket)
            if sink.damage:
                print_lines([f"later records may be missing: {sink.damage}"])
            if directory is None:
                return await _print_jobs(sink)
            try:
                summary = await back_up_sink(sink, directory)
            except BlobUnavailableError as error:  # No cluster is involved, so exit status 3 would mislead.
                raise InvalidInputError(str(error)) from None
            print(f"wrote backup {summary.number} with {format_quantity(summary.job_count, 'job')}")

    asyncio.run(salvage_jobs())


async def _print_jobs(sink: SalvagedSink) -> None:
    rows = [
        (job.id, job.name, job.state, await sink.count_results(job), job.task_count, format_time(job.submitted_at))
        for job in await sink.list_jobs()
    ]
    print_lines(format_table(["JOB", "NAME", "STATE", "COMMITTED", "TASKS", "SUBMITTED"], rows))
