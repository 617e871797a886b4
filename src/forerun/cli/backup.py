"""forerun backup and restore."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from forerun.cli.options import ClusterOption
from forerun.config import load_cluster_config
from forerun.sink.backup import back_up_sink
from forerun.sink.client import SinkClient
from forerun.sink.restore import restore_sink

T = TypeVar("T")

DirectoryArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The backup directory.")]


def create_backup(directory: DirectoryArgument, cluster: ClusterOption) -> None:
    """Copy every job and its committed results to DIR, while the cluster runs.

    Each call adds a numbered backup, copies only what DIR lacks, and repairs the files that it finds damaged.
    """
    summary = asyncio.run(_run_with_sink(cluster, lambda sink: back_up_sink(sink, directory)))
    print(
        f"wrote backup {summary.number} with {summary.job_count:,} jobs; "
        f"copied {summary.copied_blob_count:,} blobs, {summary.copied_bytes:,} bytes"
    )


def restore_backup(
    directory: DirectoryArgument,
    cluster: ClusterOption,
    number: Annotated[int | None, typer.Option(help="The backup's number. Default: the last.")] = None,
    job_ids: Annotated[
        list[str] | None,
        typer.Option("--job", metavar="JOB_ID", help="Only this job, from the last backup that has it. Repeatable."),
    ] = None,
) -> None:
    """Load a backup from DIR into a running cluster. Jobs that were running continue.

    Without --job, the cluster may hold only jobs of DIR's backups. If it is interrupted, run it again.
    """
    summary = asyncio.run(_run_with_sink(cluster, lambda sink: restore_sink(sink, directory, number, job_ids or ())))
    for skipped in summary.skipped_numbers:
        print(f"skipped backup {skipped}, whose index is damaged; it may hold a later state of these jobs")
    unchanged = f"; {summary.unchanged_count:,} needed no change" if summary.unchanged_count else ""
    print(f"restored {summary.job_count:,} jobs from backup {', '.join(map(str, summary.numbers))}{unchanged}")


async def _run_with_sink(cluster: Path, operation: Callable[[SinkClient], Awaitable[T]]) -> T:
    async with SinkClient(load_cluster_config(cluster)) as sink:
        return await operation(sink)
