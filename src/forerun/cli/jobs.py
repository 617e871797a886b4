"""forerun submit, close, wait, cancel, retry and delete."""

import sys
import warnings
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from forerun.cli.options import (
    ClusterOption,
    GroupOption,
    JobFileArgument,
    JobIdArgument,
    OrderOption,
    PriorityOption,
    ReportOption,
    ReuseOption,
    SpeculationOption,
    Switch,
    reject_nan,
)
from forerun.cli.output import print_lines
from forerun.cli.progress import show_progress
from forerun.cli.reports import format_group_status, format_report, write_report
from forerun.client.api import Client, generate_job_id
from forerun.client.expiry import DeletedJob
from forerun.client.export.destinations import check_output_file
from forerun.client.status.report import Report
from forerun.client.submit.waiting import WaitTimeoutError
from forerun.config import load_cluster_config
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.net.expiry import describe_expiry, get_expiry_time, is_renewal_due
from forerun.sink.blob_protocol import StoreFullError


def submit_job(
    job_file: JobFileArgument,
    cluster: ClusterOption,
    job_id: Annotated[str | None, typer.Option(metavar="ID", help="Makes the command safe to repeat.")] = None,
    speculation: SpeculationOption = Switch.ON,
    priority: PriorityOption = 0,
    order: OrderOption = None,
    reuse: ReuseOption = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print how many tasks would run and why, and submit nothing.")
    ] = False,
    is_open: Annotated[bool, typer.Option("--open", help="Accept appends, and do not end until `close`.")] = False,
    append: Annotated[
        str | None, typer.Option(metavar="JOB_ID", help="Add the tasks to this open job. Safe to repeat.")
    ] = None,
) -> None:
    """Submit a job, and print its id once a majority of stores has recorded it."""
    job_id = generate_job_id() if job_id is None and append is None else job_id
    with (
        Client(cluster) as client,
        warnings.catch_warnings(record=True, action="always", category=UserWarning) as caught,
    ):
        if dry_run:
            return print_lines(client.preview_reuse(job_file, reuse or (), open=is_open, append=append).format_lines())
        try:
            job_id = client.submit(
                job_file,
                job_id=job_id,
                speculation=speculation is Switch.ON,
                priority=priority,
                order=order,
                reuse=reuse or (),
                open=is_open,
                append=append,
                on_preview=lambda preview: print_lines(preview.format_lines(), sys.stderr),
            )
        except StoreFullError:
            raise
        except ClusterUnavailableError as error:
            hint = f"The job may still be recorded. Submitting it again with --job-id {job_id!r} is safe."
            if append is not None:
                hint = "The append may still be recorded. Repeating the command is safe."
            raise ClusterUnavailableError(f"{error}\n{hint}") from error
    print(job_id)
    print_lines((f"warning: {warning.message}" for warning in caught), sys.stderr)
    # The first submission of an open job has warned, so its appends need not import cryptography.
    if append is None and is_renewal_due(expiry_time := get_expiry_time(load_cluster_config(cluster).credentials)):
        print(f"warning: {describe_expiry('this client', expiry_time)}", file=sys.stderr)


def wait_for_job(
    job_id: JobIdArgument,
    cluster: ClusterOption,
    timeout: Annotated[
        float | None, typer.Option(min=0, callback=reject_nan, metavar="SECONDS", help="Exit 3 after this time.")
    ] = None,
    report_path: ReportOption = None,
    group: GroupOption = None,
) -> None:
    """Show progress until the job ends, or wait until --group is released. Exits 1 if it failed or was cancelled."""
    if group is not None and report_path:
        raise InvalidInputError("--report describes a whole job, and cannot be combined with --group")
    if report_path:
        check_output_file(report_path)
    with Client(cluster) as client:
        if group is None:
            exit_with_job_status(wait_and_report(client, job_id, report_path, timeout))
        status = client.wait_for_group(job_id, group, timeout_s=timeout)
    print_lines(format_group_status(status))
    if status.state == "waiting":
        raise ClusterUnavailableError(f"group {group!r} was not released within the timeout of {timeout} s")
    raise typer.Exit(0 if status.released else 1)


def close_job(job_id: JobIdArgument, cluster: ClusterOption) -> None:
    """Accept no more appends, and complete every group. The job ends once its tasks have."""
    with Client(cluster) as client:
        client.close_job(job_id)
    print_lines([f"job {job_id} closed"])


def cancel_job(job_id: JobIdArgument, cluster: ClusterOption) -> None:
    """Stop a job. What is committed stays."""
    with Client(cluster) as client:
        state = client.cancel(job_id)
    print_lines([f"job {job_id} cancelled" if state == "cancelled" else f"job {job_id} had already {state}"])


def retry_job(
    job_id: JobIdArgument,
    cluster: ClusterOption,
    accept_changed_mounts: Annotated[
        bool,
        typer.Option(
            "--accept-changed-mounts",
            help="Continue with the mounts and the hosts' programs as they are now, also if running.",
        ),
    ] = False,
) -> None:
    """Resume a failed or cancelled job from its committed results, or run the failed tasks of an open job again."""
    with Client(cluster) as client:
        is_resumed = client.retry(job_id, accept_changed_mounts=accept_changed_mounts)
    print_lines([f"job {job_id} running" if is_resumed else f"job {job_id} is already running; retry did nothing"])


def delete_job(
    cluster: ClusterOption,
    job_id: Annotated[str | None, typer.Argument(metavar="[JOB_ID]")] = None,
    older_than: Annotated[
        float | None,
        typer.Option(min=0, callback=reject_nan, metavar="DAYS", help="Every ended job whose last commit is this old."),
    ] = None,
    files_only: Annotated[
        bool, typer.Option("--files-only", help="Delete stored inputs and outputs, and keep the ledger.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print what would be deleted, and delete nothing.")
    ] = False,
) -> None:
    """Remove a job that has ended, and all of its results, from the sink."""
    if (job_id is None) == (older_than is None):
        raise InvalidInputError("expected either JOB_ID or --older-than DAYS")

    def print_deletion(job: DeletedJob) -> None:
        subject, verb = "files of job" if files_only else "job", "would be deleted" if dry_run else "deleted"
        detail = f" ({job.state}, {job.age_days:.1f} days old)" if dry_run or job_id is None else ""
        print_lines([f"{subject} {job.job_id} {verb}{detail}"])

    with Client(cluster) as client:
        if job_id is not None:
            print_deletion(client.delete(job_id, files_only=files_only, dry_run=dry_run))
        elif older_than is not None and not client.delete_older_than(
            older_than, files_only=files_only, dry_run=dry_run, on_deleted=print_deletion
        ):
            print(f"found nothing to delete that is older than {older_than:g} days", file=sys.stderr)


def wait_and_report(client: Client, job_id: str, report_path: Path | None, timeout_s: float | None = None) -> Report:
    try:
        with show_progress() as handle_report:
            report = client.wait(job_id, timeout_s=timeout_s, on_progress=handle_report)
    except WaitTimeoutError as error:
        _output_report(error.report, report_path)
        raise
    if report_path and report.steps is None:
        report.steps = client.get_report(job_id, steps=True).steps
    _output_report(report, report_path)
    return report


def _output_report(report: Report, report_path: Path | None) -> None:
    if report_path:
        write_report(report, report_path)
    print_lines(format_report(report))


def exit_with_job_status(report: Report) -> NoReturn:
    raise typer.Exit(0 if report.state == "succeeded" else 1)
