"""What a check has found."""

from collections.abc import Iterable, Iterator
from textwrap import indent
from typing import Literal, get_args

from msgspec import Struct, json

from forerun.normalize.names import AUTO_FILTERS

State = Literal["not reproducible", "failed", "reproducible", "not checked"]  # A step has the first among its tasks'.

MAX_SHOWN_FILE_COUNT = 5


class FileDifference(Struct, frozen=True):
    path: str
    description: str  # With the differing lines.
    filters: list[str]  # Those that remove the difference, if any do.


class StepCheck(Struct, frozen=True):
    step: str
    state: State
    task_id: str | None = None  # The task that the other fields describe.
    differences: list[FileDifference] = []
    message: str = ""  # The error, the reason for "not checked", or how a join was reduced.

    @property
    def filters(self) -> list[str]:
        return sorted({name for each in self.differences for name in each.filters})


class CheckReport(Struct, frozen=True):
    groups: list[str]
    steps: list[StepCheck]  # In the order of the job.
    passed: bool  # Every step has run, and is reproducible.
    reduced_inputs: list[str] = []  # Those of a workflow that had only the items of groups.

    def format_lines(self) -> Iterator[str]:
        for each in self.steps:
            yield f"{each.step}: {each.state}" + f" (task {each.task_id})" * (each.task_id not in (None, each.step))
            for difference in each.differences[:MAX_SHOWN_FILE_COUNT]:
                yield from indent(difference.description, "    ").expandtabs(4).split("\n")
                yield f"    fixed by: {', '.join(difference.filters) or 'no filter; change the command'}"
            if (count := len(each.differences) - MAX_SHOWN_FILE_COUNT) > 0:
                yield f"    and {count:,} more files, which --json lists"
            yield from indent(each.message, "    ").expandtabs(4).splitlines()
        if self.reduced_inputs:
            yield f"inputs without the other samples: {', '.join(self.reduced_inputs)}"
        counts = {state: sum(each.state == state for each in self.steps) for state in get_args(State)}
        subject = f"group {', '.join(self.groups)}" if self.groups else "the whole job"
        yield f"steps of {subject}: {', '.join(f'{count:,} {state}' for state, count in counts.items() if count)}"
        fixable = [each for each in self.steps if each.differences and all(file.filters for file in each.differences)]
        if fixable:
            names = ["auto", *sorted({name for each in fixable for name in each.filters} - AUTO_FILTERS)]
            yield f'"normalize": {json.format(json.encode(names), indent=0).decode()} fixes {len(fixable):,} of them'


def build_report(groups: list[str], checks: Iterable[StepCheck]) -> CheckReport:
    """checks has any number of items for each step. The one that a user must act on represents it."""

    def rank_check(check: StepCheck) -> tuple[int, bool, int]:
        return get_args(State).index(check.state), all(each.filters for each in check.differences), -len(check.filters)

    steps: dict[str, StepCheck] = {}
    for check in checks:
        steps[check.step] = min(steps.get(check.step, check), check, key=rank_check)
    passed = all(each.state == "reproducible" for each in steps.values())
    return CheckReport(groups, list(steps.values()), passed)
