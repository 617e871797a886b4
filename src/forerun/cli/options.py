"""Arguments and options that several commands share."""

import math
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Literal

import typer

from forerun.errors import InvalidInputError


class Switch(StrEnum):
    ON = "on"
    OFF = "off"


def reject_nan(value: float | None) -> float | None:
    """A callback for float options, whose range checks NaN passes."""
    if value is not None and math.isnan(value):
        raise typer.BadParameter("nan is not a number")
    return value


JobFileArgument = Annotated[Path, typer.Argument(metavar="JOB_FILE", help="JSON Lines, optionally gzip-compressed.")]
JobIdArgument = Annotated[str, typer.Argument(metavar="JOB_ID")]
TaskIdArgument = Annotated[str, typer.Argument(metavar="TASK_ID")]
GroupOption = Annotated[str | None, typer.Option(metavar="NAME", help="Only this group, usually one sample.")]
ClusterOption = Annotated[
    Path, typer.Option(metavar="DIR", envvar="FORERUN_CLUSTER", help="A cluster directory or a connection file.")
]
SpeculationOption = Annotated[Switch, typer.Option(help="With off, a task starts only when its inputs are verified.")]
PriorityOption = Annotated[int, typer.Option(metavar="N", help="A job with a higher priority gets free slots first.")]
OrderOption = Annotated[
    Literal["makespan", "groups"] | None,
    typer.Option(help="With groups, samples finish one after another. Replaces the header's order."),
]
ReuseOption = Annotated[
    list[str] | None, typer.Option(metavar="JOB_ID", help="Take over that job's identical results. May be repeated.")
]
ReportOption = Annotated[Path | None, typer.Option("--report", metavar="FILE", help="Write the report as JSON.")]
LedgerOption = Annotated[
    str | None, typer.Option(metavar="FILE", help="Write one JSON line per commit record. May be s3://.")
]
OutputDirectoryOption = Annotated[
    str | None,
    typer.Option("--output-dir", metavar="DIR", help="Write published files to DIR/<task id>/. May be s3://."),
]
WorkersOption = Annotated[int | None, typer.Option(help="Worker processes, at least 2. Default: one a core, up to 8.")]
SlotsOption = Annotated[int | None, typer.Option(help="Slots per worker. Default: the cores divided by the workers.")]
SchedulersOption = Annotated[int | None, typer.Option(help="Scheduler processes. Default: fits the cores and slots.")]
StoresOption = Annotated[int | None, typer.Option(help="Store processes: 3 (default) or 5.")]
DiskOption = Annotated[
    int | None,
    typer.Option(min=1, max=1 << 40, help="Budget of a worker's cache in MiB. Default: follows the free space."),
]
ResourceOption = Annotated[
    list[str] | None,
    typer.Option("--resource", metavar="NAME=COUNT", help="Units of a counted resource per worker. GPUs are detected."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object.")]


def parse_resource_options(assignments: list[str] | None) -> dict[str, int] | None:
    counts = {}
    for assignment in assignments or ():
        name, _, number = assignment.partition("=")
        if not (number.isascii() and number.isdigit() and len(number) < 10) or name in counts:
            raise InvalidInputError(f"--resource expects NAME=COUNT, once for each name; found {assignment!r}")
        counts[name] = int(number)
    return counts or None
