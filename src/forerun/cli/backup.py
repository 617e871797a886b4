"""forerun backup and restore."""

import sys
import time
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption
from forerun.client.api import Client
from forerun.s3.locations import parse_path_or_location
from forerun.sink.backup import BackupProgress
from forerun.text import format_bytes

DirectoryArgument = Annotated[str, typer.Argument(metavar="DIR", help="The backup directory. May be s3://.")]


def create_backup(directory: DirectoryArgument, cluster: ClusterOption) -> None:
    """Copy every job and its committed results to DIR, while the cluster runs.

    Each call adds a numbered backup, copies only what DIR lacks, and repairs the files that it finds damaged.
    """
    parse_path_or_location("directory", directory)
    with Client(cluster) as client:
        summary = client.backup(directory, on_progress=_print_progress)
    print(
        f"wrote backup {summary.number} with {summary.job_count:,} jobs; "
        f"copied {summary.copied_blob_count:,} blobs, {summary.copied_bytes:,} bytes"
    )
    if summary.oldest_check_time == 0:
        print("some blobs have never been read back; each backup reads the least recently checked ones")
    elif summary.oldest_check_time:
        print(f"every blob has been read back within {(time.time() - summary.oldest_check_time) / 86400:.1f} days")


def _print_progress(progress: BackupProgress) -> None:
    print(
        f"saved {progress.saved_job_count:,} of {progress.job_count:,} jobs; copied {progress.copied_blob_count:,} "
        f"blobs, {format_bytes(progress.copied_bytes)}; reread {format_bytes(progress.reread_bytes)}",
        file=sys.stderr,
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
    parse_path_or_location("directory", directory)
    with Client(cluster) as client:
        summary = client.restore(directory, number=number, job_ids=job_ids or ())
    for skipped in summary.skipped_numbers:
        print(f"skipped backup {skipped}, whose index is damaged; it may hold a later state of these jobs")
    unchanged = f"; {summary.unchanged_count:,} needed no change" if summary.unchanged_count else ""
    print(f"restored {summary.job_count:,} jobs from backup {', '.join(map(str, summary.numbers))}{unchanged}")
