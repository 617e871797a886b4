"""forerun run: one job on a local cluster that exists for that job."""

import asyncio
import shlex
import shutil
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer
from platformdirs import user_state_path

from forerun.cli.jobs import exit_with_job_status, wait_and_report
from forerun.cli.options import (
    JobFileArgument,
    LedgerOption,
    OrderOption,
    OutputDirectoryOption,
    ReportOption,
    SchedulersOption,
    SlotsOption,
    SpeculationOption,
    StoresOption,
    Switch,
    WorkersOption,
)
from forerun.cli.output import print_lines
from forerun.client.api import Client, generate_job_id, prepare_job
from forerun.client.export.destinations import check_output_file
from forerun.client.export.locations import parse_destination, parse_ledger_location
from forerun.client.submit.requirements import check_local_confinement, check_local_requirements
from forerun.cluster.local import run_local_cluster
from forerun.cluster.options import ClusterOptions
from forerun.errors import InvalidInputError


def run_job(
    job_file: JobFileArgument,
    workers: WorkersOption = None,
    slots: SlotsOption = None,
    schedulers: SchedulersOption = None,
    stores: StoresOption = None,
    speculation: SpeculationOption = Switch.ON,
    order: OrderOption = None,
    report_path: ReportOption = None,
    ledger: LedgerOption = None,
    output_directory: OutputDirectoryOption = None,
    cluster_directory: Annotated[
        Path | None, typer.Option("--cluster-dir", metavar="DIR", help="Keep the cluster's data in this new directory.")
    ] = None,
) -> None:
    """Start a local cluster, run the job, and stop the cluster.

    The cluster's data is kept unless the job succeeded and its files were exported or are synthetic.
    """
    options = ClusterOptions(workers=workers, slots=slots, schedulers=schedulers, stores=stores)
    job = prepare_job(job_file, options.resolve_defaults().schedulers, order=order)
    _check_destinations(job_file, report_path, ledger, output_directory, cluster_directory)
    options = options.fit_task(job.compiled.max_cpus, job.compiled.max_memory_mb)
    check_local_requirements(job.compiled, options.resolve_defaults())
    has_commands = job.compiled.has_commands
    job_id = generate_job_id()
    directory = cluster_directory or user_state_path("forerun") / "runs" / job_id
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    holds_results = False
    try:
        with run_local_cluster(directory, options), Client(directory) as client:
            check_local_confinement(job.compiled, lambda: client.get_status().workers)
            client.submit(job, job_id=job_id, speculation=speculation is Switch.ON)
            holds_results = True
            del job  # Hundreds of megabytes for a large job.
            report = wait_and_report(client, job_id, report_path)
            if (ledger, output_directory) != (None, None):
                client.export_results(job_id, ledger=ledger, output_directory=output_directory)
            holds_results = report.state != "succeeded" or (has_commands and output_directory is None)
    finally:
        if holds_results:
            print_lines(_describe_recovery(directory, job_id), sys.stderr)
        elif not cluster_directory:
            shutil.rmtree(directory, ignore_errors=True)
    if output_directory is None and not (holds_results or cluster_directory):
        print("The synthetic outputs were not kept; --output-dir exports them.", file=sys.stderr)
    exit_with_job_status(report)


def _check_destinations(
    job_file: Path, report: Path | None, ledger: str | None, output_directory: str | None, cluster: Path | None
) -> None:
    target = None if ledger is None else parse_ledger_location(ledger)
    directory = None if output_directory is None else parse_destination("output directory", output_directory)
    ledger_path = target.local_path if target else None
    locations = job_file, report, ledger_path, directory and directory.get_location(), cluster
    paths = [path.resolve() for path in locations if isinstance(path, Path)]
    if len(set(paths)) < len(paths):
        raise InvalidInputError("JOB_FILE, --report, --ledger, --output-dir and --cluster-dir must be different paths")
    if cluster and cluster.exists() and any(cluster.iterdir()):
        raise InvalidInputError(
            f"--cluster-dir {str(cluster)!r} is not empty; `forerun submit` uses an existing cluster"
        )
    for destination in filter(None, (directory, target.directory if target and not ledger_path else None)):
        asyncio.run(destination.create_directory())
    for path in filter(None, (report, ledger_path)):
        check_output_file(path)


def _describe_recovery(directory: Path, job_id: str) -> list[str]:
    quoted = shlex.quote(str(directory))
    return [
        f"The committed results are kept in {quoted}. To resume the job or to export them:",
        f"  forerun cluster up {quoted}",
        f"  forerun retry {job_id} --cluster {quoted}  # only if the job failed",
        f"  forerun results {job_id} --cluster {quoted} --follow --output-dir results",
        f"  forerun cluster down {quoted}",
    ]
