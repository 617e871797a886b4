"""forerun check."""

import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from forerun.check.report import CheckReport, StepCheck
from forerun.check.session import check_job
from forerun.cli.options import JsonOption
from forerun.cli.output import print_lines, print_value
from forerun.cli.wdl import NormalizeOption, read_workflow_options
from forerun.errors import InvalidInputError


def check_reproducibility(
    job_file: Annotated[Path, typer.Argument(metavar="JOB_FILE", help="A job file, or a workflow that ends in .wdl.")],
    groups: Annotated[
        list[str] | None, typer.Option("--group", metavar="NAME", help="Default: one with the most steps. Repeatable.")
    ] = None,
    normalize: NormalizeOption = None,
    as_json: JsonOption = False,
    inputs: Annotated[str | None, typer.Option("--input", "-i", metavar="INPUTS", help="As for `wdl`.")] = None,
    task: Annotated[str | None, typer.Option(metavar="NAME", help="As for `wdl`.")] = None,
    no_images: Annotated[bool, typer.Option("--no-images", help="As for `wdl`.")] = False,
    allow_path: Annotated[list[str] | None, typer.Option(metavar="PATH", help="As for `wdl`.")] = None,
    postprocess: Annotated[Path | None, typer.Option(metavar="FILE", help="As for `wdl`.")] = None,
) -> None:
    """Execute one sample and the joins above it twice on this machine, and list the steps that are not reproducible.

    Exits 1 if there is one, or if a step fails or does not run. The files lie under $TMPDIR, and are deleted.
    """

    def print_verdict(verdict: StepCheck) -> None:
        if sys.stderr.isatty():
            print_lines([f"task {verdict.task_id}: {verdict.state}"], sys.stderr)

    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # So that the files are deleted.
        signal.signal(signal_number, signal.default_int_handler)
    if job_file.suffix == ".wdl":
        input_values, scripts = read_workflow_options(inputs or "{}", postprocess)
        from forerun.wdl.check import check_wdl

        report = check_wdl(
            job_file,
            input_values,
            groups or (),
            task=task,
            images=not no_images,
            allowed_paths=allow_path or (),
            postprocess=scripts,
            normalize=normalize or (),
            on_verdict=print_verdict,
        )
    elif inputs or task or no_images or allow_path or postprocess:
        raise InvalidInputError(f"the options of `wdl` need a file that ends in .wdl; found {str(job_file)!r}")
    else:
        report = check_job(job_file, groups or (), normalize=normalize or None, on_verdict=print_verdict)
    print_value(report, CheckReport.format_lines, as_json)
    raise typer.Exit(not report.passed)
