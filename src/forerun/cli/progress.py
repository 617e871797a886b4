"""Live progress on stderr: a bar on a terminal, and plain lines otherwise."""

import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from itertools import accumulate

from forerun.cli.output import format_time_left, print_lines
from forerun.cli.reports import format_disagreements, format_notice
from forerun.client.status.report import Report
from forerun.text import escape_text

STALL_THRESHOLD_S = 5.0
START_THRESHOLD_S = 1.5  # Until the first execution, as while a new host hashes its trees.
MIN_LINE_INTERVAL_S = 2.0
MAX_LINE_INTERVAL_S = 60.0
MIN_ANNOUNCED_ROLLBACK = 100

_STATE_STYLES = {"committed": "green", "verified": "bright_green", "unverified": "yellow", "running": "cyan"}


class ProgressTracker:
    """Derives stalls, new incidents and notable rollbacks from successive reports."""

    def __init__(self) -> None:
        self.stall_reasons: list[str] = []
        self.announcements: list[str] = []  # Of the latest report only.
        self._faults: set[tuple[str, str]] = set()  # The kinds and nodes of the incidents that continue, and steps.
        self._counts = (0, 0, 0, 0)
        self._changed_at = 0.0
        self._announced_count = 0

    def add_report(self, report: Report, elapsed_s: float) -> None:
        counts = (report.committed_count, report.verified_count, report.unverified_count, report.execution_count)
        if counts != self._counts:
            self._counts, self._changed_at = counts, elapsed_s
        threshold_s = STALL_THRESHOLD_S if any(counts) else START_THRESHOLD_S
        self.stall_reasons = report.wait_reasons if elapsed_s - self._changed_at >= threshold_s else []
        ongoing = [notice for notice in report.incidents if notice.ended_at is None]
        faults: dict[tuple[str, str], str]
        faults = {(notice.kind, node): format_notice(notice) for notice in ongoing for node in notice.nodes or [""]}
        faults |= {("step", text): text for text in format_disagreements(report)}
        self.announcements = [*{text: None for fault, text in faults.items() if fault not in self._faults}]
        self._faults = set(faults)
        invalidated_count = report.largest_rollback.invalidated_count
        if report.state == "running" and invalidated_count >= max(MIN_ANNOUNCED_ROLLBACK, 2 * self._announced_count):
            self._announced_count = invalidated_count
            self.announcements.append(f"rollback: {invalidated_count:,} attempts depended on a superseded result")


def _format_counts(report: Report) -> str:
    failed = f"  failed {report.failed_count:,}" if report.failed_count else ""
    audits = f"failed audits {report.audit_failure_count:,}  " if report.audit_failure_count else ""
    return (
        f"running {report.running_count:,}  unverified {report.unverified_count:,}  "
        f"verified {report.verified_count:,}  committed {report.committed_count:,}/{report.task_count:,}  {audits}"
        f"rolled back {report.invalidated_count:,}{failed}  "
        f"ETA {format_time_left(report.remaining_s, report.is_remaining_uncertain)}"
    )


@contextmanager
def show_progress() -> Iterator[Callable[[Report], None]]:
    """Yield a callback for Client.wait."""
    tracker = ProgressTracker()
    started_at = time.monotonic()
    is_interactive = sys.stderr.isatty() and os.environ.get("TERM") != "dumb"
    with (_open_live_display if is_interactive else _open_line_display)(tracker) as display_report:

        def handle_report(report: Report) -> None:
            elapsed_s = time.monotonic() - started_at
            tracker.add_report(report, elapsed_s)
            if report.state == "running":
                display_report(report, elapsed_s)

        yield handle_report


@contextmanager
def _open_line_display(tracker: ProgressTracker) -> Iterator[Callable[[Report, float], None]]:
    next_line_s = 0.0

    def display_report(report: Report, elapsed_s: float) -> None:
        nonlocal next_line_s
        if elapsed_s >= next_line_s or tracker.announcements:
            next_line_s = elapsed_s + min(max(MIN_LINE_INTERVAL_S, elapsed_s / 20), MAX_LINE_INTERVAL_S)
            lines = [*tracker.announcements, _format_counts(report), *tracker.stall_reasons]
            print_lines((f"{timedelta(seconds=int(elapsed_s))}  {line}" for line in lines), sys.stderr)

    yield display_report


@contextmanager
def _open_live_display(tracker: ProgressTracker) -> Iterator[Callable[[Report, float], None]]:
    from rich.console import Console, Group
    from rich.live import Live
    from rich.text import Text

    console = Console(stderr=True, markup=False, emoji=False, highlight=False)

    def display_report(report: Report, elapsed_s: float) -> None:
        width = max(10, min(console.width - 16, 80))
        bar = Text()
        counts = (report.committed_count, report.verified_count, report.unverified_count, report.running_count)
        totals, styles = [*accumulate(counts), report.task_count], [*_STATE_STYLES.values(), "dim"]
        for total, character, style in zip(totals, "█▓▒░·", styles, strict=True):
            bar.append(character * (min(width, width * total // max(report.task_count, 1)) - len(bar)), style)
        bar.append(f" {report.committed_percent:3}% {timedelta(seconds=int(elapsed_s))}")
        legend = Text(_format_counts(report))
        for label, style in (_STATE_STYLES | {"failed": "red"}).items():
            legend.highlight_regex(rf"\b{label}\b", style)
        for line in tracker.announcements:
            console.print(line, style="magenta")
        reasons = [Text(escape_text(reason), "dim") for reason in tracker.stall_reasons]
        live.update(Group(bar, legend, *reasons), refresh=True)

    with Live(console=console, auto_refresh=False, transient=True, redirect_stdout=False) as live:
        yield display_report
