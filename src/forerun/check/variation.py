"""Makes two executions on one machine differ as those on two machines, on both sides of midnight, may."""

import re
import time

from msgspec.structs import replace

from forerun.job.format.spec import CommandSpec
from forerun.machine import get_task_memory_mb
from forerun.worker.request import ExecutionRequest

SEPARATION_S = 2.0  # From the end of one execution to the start of the next. A zip archive stores only even seconds.

_OFFSET_HOURS, _OFFSET_MINUTES = 17, 47  # Java refuses more than 18 hours.
_FIRST_EASTERN_HOUR = 7  # From then on, adding that reaches the next day. Until then, subtracting reaches the last.
_DURATION_FACTOR = 4
_MAX_RULE_HOUR = 167
_DATE_FORMATS = [
    *(separator.join(["%Y", "%m", "%d"]) for separator in ("", "-", "/", ".", "_")),
    *(separator.join([*start, "%Y"]) for start in (["%m", "%d"], ["%d", "%m"]) for separator in "/.-"),
    *("%m/%d/%y", "%-d %b %Y", "%d %b %Y", "%-d %B %Y", "%d %B %Y", "%d-%b-%Y"),
    *(f"{month} {day}{comma} %Y" for month in ("%b", "%B") for day in ("%-d", "%d", "%e") for comma in ("", ",")),
]


def create_first_request(request: ExecutionRequest) -> ExecutionRequest:
    return replace(_set_variables(request, TZ="UTC"), directory_order=1)


def create_later_request(
    request: ExecutionRequest, directory_order: int, first_times: tuple[float, float]
) -> ExecutionRequest:
    """The execution must start now. Without memory_mb, a command sees the memory of its host."""
    zone = format_shifted_zone(time.time(), first_times)
    request = _set_variables(request, TZ=zone, FORERUN_MEMORY_MB=str(request.memory_mb))
    memory_mb = request.memory_mb or get_task_memory_mb() * 3 // 2
    return replace(request, memory_mb=memory_mb, directory_order=directory_order)


def format_shifted_zone(now: float, first_times: tuple[float, float]) -> str:
    """Return a value of TZ that is UTC until now, and then for some hours has another day, hour and minute.

    So a command formats a constant time, or that of an input, as it does in a real execution. The rule applies in every
    year, so it lasts only as long as the execution may. first_times are the start and the end of the first execution.
    """
    start, (started_at, ended_at) = time.gmtime(now - 1), first_times
    is_eastern = start.tm_hour >= _FIRST_EASTERN_HOUR or time.gmtime(ended_at).tm_yday != start.tm_yday
    hour_count = 2 + int(_DURATION_FACTOR * (ended_at - started_at) / 3600)
    end_hour = start.tm_hour + hour_count + (_OFFSET_HOURS + 1 if is_eastern else -_OFFSET_HOURS)  # In shifted time.
    day, offset = start.tm_yday - 1, f"{'-' if is_eastern else '+'}{_OFFSET_HOURS}:{_OFFSET_MINUTES}"
    return f"UTC0UTC{offset},{day}/{time.strftime('%H:%M:%S', start)},{day}/{min(max(end_hour, 0), _MAX_RULE_HOUR)}"


def compile_date_pattern(times: tuple[float, float]) -> re.Pattern[bytes]:
    """Return a pattern of the usual spellings of the dates of times in UTC, which no value of TZ changes."""
    dates = {time.strftime(layout, time.gmtime(each)) for layout in _DATE_FORMATS for each in times}
    return re.compile(rf"(?<!\d)(?:{'|'.join(map(re.escape, sorted(dates)))})(?!\d)".encode())


def _set_variables(request: ExecutionRequest, **variables: str) -> ExecutionRequest:
    spec = request.spec
    assert isinstance(spec, CommandSpec)
    return replace(request, spec=replace(spec, environment=spec.environment | variables))
