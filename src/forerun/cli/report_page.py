"""forerun report."""

from pathlib import Path
from typing import Annotated

import typer

from forerun.cli.options import ClusterOption, JobIdArgument
from forerun.client.api import Client


def write_report_page(
    job_id: JobIdArgument,
    cluster: ClusterOption,
    output: Annotated[Path, typer.Option("--output", "-o", help="The HTML file.")] = Path("report.html"),
) -> None:
    """Write one HTML file with a job's timeline, its time and memory by step, its rollbacks and its releases."""
    with Client(cluster) as client:
        client.write_report(job_id, output)
    print(output)
