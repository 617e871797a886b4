"""forerun results."""

import json
import sys
from functools import partial
from typing import Annotated, BinaryIO

import typer

from forerun.cli.jobs import exit_with_job_status
from forerun.cli.options import ClusterOption, GroupOption, JobIdArgument, LedgerOption, OutputDirectoryOption
from forerun.cli.output import print_lines
from forerun.cli.reports import format_group_status, format_report
from forerun.client.api import Client
from forerun.client.reading.commits import SkippedGroup
from forerun.errors import ForerunError, InvalidInputError
from forerun.s3.locations import parse_path_or_location


def export_results(
    job_id: JobIdArgument,
    cluster: ClusterOption,
    ledger: LedgerOption = None,
    output_directory: OutputDirectoryOption = None,
    follow: Annotated[
        bool,
        typer.Option("--follow", help="Continue until the job ends or --group is released. Resumes a --ledger file."),
    ] = False,
    group: GroupOption = None,
    ro_crate: Annotated[
        str | None,
        typer.Option(metavar="DIR", help="Write --group as a Workflow Run RO-Crate. May be s3://."),
    ] = None,
    print_groups: Annotated[
        bool, typer.Option("--print-groups", help="Print a JSON line for each group once all of it is exported.")
    ] = False,
) -> None:
    """Export the results committed so far. Without an option that selects an output, print the ledger."""
    locations = {"ledger": ledger, "output directory": output_directory, "ro crate": ro_crate}
    outputs = [parse_path_or_location(name, value) for name, value in locations.items() if value is not None]
    if ro_crate is not None and group is None:
        raise InvalidInputError("--ro-crate needs --group")
    if print_groups and group is not None:
        raise InvalidInputError("--print-groups cannot be combined with --group")
    destination = ledger if outputs or print_groups else sys.stdout.buffer
    with Client(cluster) as client:
        if group is not None:
            _export_group(client, job_id, group, destination, output_directory, ro_crate, follow)
            return
        count = client.export_results(
            job_id,
            ledger=destination,
            output_directory=output_directory,
            follow=follow,
            on_group_released=partial(_print_release, job_id) if print_groups else None,
        )
        task_count = client.get_task_count(job_id)
        _print_counts(count, task_count - count)
        if follow:
            report = client.get_report(job_id)
            print_lines(format_report(report), sys.stderr)
            if report.state == "succeeded" and count < task_count:
                raise ForerunError(f"job {job_id!r} was retried after the export had ended; run this command again")
            exit_with_job_status(report)


def _export_group(
    client: Client,
    job_id: str,
    group: str,
    ledger: str | BinaryIO | None,
    output_directory: str | None,
    ro_crate: str | None,
    follow: bool,
) -> None:
    if follow:
        print_lines(format_group_status(client.wait_for_group(job_id, group)), sys.stderr)
    content = client.export_group(
        job_id, group, ledger=ledger, output_directory=output_directory, ro_crate=ro_crate, resume=follow
    )
    _print_counts(len(content.entries), content.uncommitted_count)
    if follow and (content.uncommitted_count or content.is_open):
        raise typer.Exit(1)


def _print_release(job_id: str, group: str) -> None:
    skip = {"skipped": True} if isinstance(group, SkippedGroup) else {}
    print(json.dumps({"job_id": job_id, "group": group, **skip}), flush=True)


def _print_counts(record_count: int, uncommitted_count: int) -> None:
    remainder = f"; {uncommitted_count:,} tasks are not committed" if uncommitted_count > 0 else ""
    print(f"exported {record_count:,} commit records{remainder}", file=sys.stderr)
