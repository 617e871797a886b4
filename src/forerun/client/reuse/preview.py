"""How many tasks of a job will run, and why."""

from collections.abc import Iterator
from enum import IntEnum, auto

from msgspec import Struct


class Reason(IntEnum):
    """Why an earlier job has no candidate for a task. Of several jobs, the one with the highest value is reported."""

    NEW_TASK = auto()
    COMMAND = auto()
    FILES = auto()
    FILE_ORDER = auto()
    OUTPUTS = auto()
    INPUTS = auto()
    RESOURCES = auto()
    ENVIRONMENT = auto()
    IMAGE = auto()
    FILTERS = auto()
    DEFINITION = auto()
    NETWORK = auto()
    NO_RESULT = auto()
    SANDBOX = auto()
    MOUNTS = auto()
    HOST_PROGRAMS = auto()
    PINS = auto()
    INPUT_CONTENT = auto()
    OUTPUT_GONE = auto()
    NONE = auto()


DESCRIPTIONS = {
    Reason.NEW_TASK: "no earlier job has the task",
    Reason.COMMAND: "the command has changed",
    Reason.FILES: "an external file has changed",
    Reason.FILE_ORDER: "the order of the files' modification times has changed",
    Reason.OUTPUTS: "the declared outputs have changed",
    Reason.INPUTS: "the list of inputs has changed",
    Reason.RESOURCES: "cpus or memory_mb has changed",
    Reason.ENVIRONMENT: "the environment has changed",
    Reason.IMAGE: "the image has changed",
    Reason.FILTERS: "the filters of `normalize`, or their versions, have changed",
    Reason.DEFINITION: "the task's definition has changed",
    Reason.NETWORK: "the command has or had the network, whose content no job fixes",
    Reason.NO_RESULT: "the task has no verified result",
    Reason.SANDBOX: "another release of forerun computed the result, and its commands are never reused",
    Reason.MOUNTS: "the mounts or their content have changed",
    Reason.HOST_PROGRAMS: "the workers' programs have changed",
    Reason.PINS: "the result saw another version of a large mounted file than the other reused results",
    Reason.INPUT_CONTENT: "the content of an input has changed",
    Reason.OUTPUT_GONE: "the result is needed, but its bytes were not kept",
}


class RunReason(Struct, frozen=True):
    reason: str  # The name of a Reason, in lower case.
    description: str
    task_count: int
    examples: list[str]  # Task ids.
    details: list[str] = []  # For mounts and host programs: the workers that differ, and in which file.


class ReusePreview(Struct, frozen=True):
    """Each task counts in one of reused_count, run_count and conditional_count."""

    task_count: int
    reused_count: int
    run_count: int
    conditional_count: int  # Unchanged descendants of tasks that run. Each runs only if an input's content changes.
    cached_count: int  # Reused intermediates that a task will read. Each runs again if no worker has its files.
    reasons: list[RunReason]  # For run_count, the most frequent first.

    def format_lines(self) -> Iterator[str]:
        yield (
            f"{self.task_count:,} tasks: {self.reused_count:,} will be reused, {self.run_count:,} will run, "
            f"and {self.conditional_count:,} will run only if the content of an input changes"
        )
        for each in self.reasons:
            examples = ", ".join(each.examples) + ", ..." * (each.task_count > len(each.examples))
            yield f"  {each.task_count:,} will run because {each.description}: {examples}"
            yield from (f"    {detail}" for detail in each.details)
        if self.cached_count:
            yield f"  {self.cached_count:,} of the reused tasks will run again if no worker still has their files"
