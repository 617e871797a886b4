"""Describes how far the workers are with hashing and copying trees. Performs no I/O."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator

from forerun.messages.trees import TreeAction, TreeProgress
from forerun.text import format_bytes
from forerun.tools.names import describe_tree

_BAR_WIDTH = 20


class ProgressTable:
    def __init__(self) -> None:
        self._reports = defaultdict[tuple[str, TreeAction], dict[str, TreeProgress]](dict)  # Then by worker.

    def record_progress(self, worker: str, progress: TreeProgress) -> None:
        reports = self._reports[progress.name, progress.action]
        if progress.total_bytes:
            reports[worker] = progress
        else:
            reports.pop(worker, None)

    def forget_worker(self, worker: str) -> None:
        for reports in self._reports.values():
            reports.pop(worker, None)

    def describe_progress(self, names: Collection[str], is_awaited: Callable[[str, str], bool]) -> Iterator[str]:
        """For each action on one of names, yield the bar of the most advanced worker with is_awaited(worker, name)."""
        for (name, action), reports in self._reports.items():
            fractions = {
                worker: each.done_bytes / each.total_bytes
                for worker, each in reports.items()
                if name in names and is_awaited(worker, name)
            }
            if fractions:
                worker = max(fractions, key=fractions.__getitem__)
                bar = ("#" * int(fractions[worker] * _BAR_WIDTH)).ljust(_BAR_WIDTH, "-")
                size = format_bytes(reports[worker].total_bytes)
                yield f"{worker} {action} {describe_tree(name)}, once: [{bar}] {fractions[worker]:.0%} of {size}"
