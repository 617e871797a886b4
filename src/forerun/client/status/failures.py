"""Reads the diagnoses of a job's failed tasks, groups them by cause, and searches them."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.client.status.report import Failure, FailureCause
from forerun.sink.client import SinkClient
from forerun.sink.records import PartitionSummary
from forerun.text import remove_terminal_codes

MAX_CAUSE_LINE_LENGTH = 200
MAX_LISTED_STEPS = 5

_EXIT_STATUS = re.compile(r"^exit status: (\d+)$", re.MULTILINE)
_STDERR_HEADING = "\nend of stderr:\n"
_ERROR_WORD = re.compile(r"error|fatal|exception|fail|abort|panic|cannot|\[E::", re.IGNORECASE)
_VARIABLE_WORD = re.compile(r"(?<![\w-])[\w-]*\d[\w-]*(?:[.,:]\d+)*")


class FailureList(Struct, frozen=True):
    failed_count: int  # Includes those that a search has not selected.
    causes: list[FailureCause]
    failures: list[Failure]  # In the order of causes.


class FailureLog:
    """The failures of one run of a job. Each refresh reads only the log entries that are new."""

    def __init__(self, sink: SinkClient, catalog: JobCatalog, run: int) -> None:
        self.run = run
        self._sink = sink
        self._catalog = catalog
        self._failures = defaultdict[int, dict[int, Failure]](dict)  # By partition.
        self._log_lengths = Counter[int]()

    async def read_failures(
        self, summaries: Sequence[PartitionSummary], max_count: float = math.inf
    ) -> dict[int, Failure]:
        """Return, by ascending task index, at least the failures that summaries count, or about max_count."""
        start_indices = {
            partition: self._log_lengths[partition]
            for partition, summary in enumerate(summaries)
            if summary.failed_count > len(self._failures[partition])
        }
        logs = await self._sink.read_log_entries(self._catalog.job, start_indices) if start_indices else {}
        share = min(max_count / max(sum(summary.failed_count for summary in summaries), 1), 1)
        for partition, entries in logs.items():
            found, expected_count = self._failures[partition], share * summaries[partition].failed_count
            limit = expected_count if share < 1 else math.inf
            await self._add_failures(found, [*filter(None, (entry.failure_batch_digest for entry in entries))], limit)
            if len(found) < expected_count:  # An entry of version 1 has its failures only in its batch.
                await self._add_failures(found, [entry.batch_digest for entry in entries], limit)
            if share == 1:
                self._log_lengths[partition] = start_indices[partition] + len(entries)
        return {task: part[task] for _, part in sorted(self._failures.items()) for task in sorted(part)}

    async def _add_failures(self, found: dict[int, Failure], digests: list[bytes], limit: float) -> None:
        async for batch in iterate_batches(self._sink, digests):
            for each in batch.failures if batch.run == self.run else ():
                if len(found) >= limit:
                    return
                task_id, group = await self._catalog.get_task_id(each.task), await self._catalog.get_group(each.task)
                cause, step = describe_cause(each.message, task_id, group), await self._catalog.get_step(each.task)
                found[each.task] = Failure(
                    task_id, each.attempt, each.worker, each.message, group, batch.committed_at, cause, step
                )


def describe_cause(message: str, task_id: str, group: str | None) -> str:
    """Return a diagnosis's first line, exit status and last error line, with * for what varies between tasks."""

    def generalize_line(line: str) -> str:
        line = line[:MAX_CAUSE_LINE_LENGTH]
        for name in filter(None, (task_id, group)):
            line = _replace_word(line, name)
        return _VARIABLE_WORD.sub("*", line).strip()

    head, _, stderr = remove_terminal_codes(message).partition(_STDERR_HEADING)
    cause = generalize_line(head.partition("\n")[0])
    if exit_status := _EXIT_STATUS.search(head):
        cause += f" (exit status {exit_status[1]})"
    lines = [line for line in reversed(stderr.splitlines()) if line[:1].strip()]  # A stack trace is indented.
    return f"{cause}: {generalize_line(next(filter(_ERROR_WORD.search, lines), lines[0]))}" if lines else cause


def _replace_word(line: str, word: str) -> str:
    """Replace word with * where it is no part of a longer word."""
    result, *parts = line.split(word)
    for part in parts:
        result += (word if result[-1:].isalnum() or part[:1].isalnum() else "*") + part
    return result


def summarize_causes(failures: Iterable[Failure]) -> list[FailureCause]:
    """Return the causes, the most frequent first."""
    steps: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for failure in failures:
        steps[failure.cause][failure.step] += 1
    causes = [
        FailureCause(cause, each.total(), dict(each.most_common(MAX_LISTED_STEPS))) for cause, each in steps.items()
    ]
    return sorted(causes, key=lambda each: -each.task_count)


def select_failures(failures: Collection[Failure], text: str) -> FailureList:
    """Select the failures whose task id, group, worker, diagnosis or cause contains text, in any case."""
    pattern = text.casefold()

    def is_match(each: Failure) -> bool:
        fields = each.id, each.group or "", each.worker, each.cause, remove_terminal_codes(each.message)
        return any(pattern in field.casefold() for field in fields)

    causes = summarize_causes(matches := list(filter(is_match, failures)))
    ranks = {each.cause: rank for rank, each in enumerate(causes)}
    return FailureList(len(failures), causes, sorted(matches, key=lambda failure: ranks[failure.cause]))
