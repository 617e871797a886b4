"""Decides whether the errors of a task without retries are its own, or those of the machines (journal/omissions.md).

An exit status does not tell: a missing library looks like a truncated input. So the task is first *probed* on the
machines that differ from those on which it failed.
"""

from collections.abc import Set
from typing import NamedTuple

from forerun.partition.failures.retries import Site, TaskHistory
from forerun.partition.state.steps import Step

MIN_FAILED_DOMAINS = 8  # Before an omission, as far as that many are usable.
MAX_FAILED_DOMAINS = 16
MAX_ABSENCE_S = 30.0  # A worker that is restarting is awaited for this long.
# Rounds of errors that came from no new domain. At the longest retry delay, these take about ten minutes.
MAX_REPEATED_PROBES = 24


class CapableWorker(NamedTuple):
    """A known worker that is large enough for the task."""

    site: Site
    is_usable: bool  # It can get the task now.
    absence_s: float | None = None
    has_execution: bool = False  # It runs the attempt's other execution.


class Attribution(NamedTuple):
    probed_domains: Set[str]  # If there are any, the task runs there before it can fail.
    is_task_at_fault: bool = False


def attribute_errors(
    history: TaskHistory, step: Step, workers: list[CapableWorker], tools: dict[str, bytes], is_omissible: bool
) -> Attribution:
    """tools has, by worker, what the task would run with there. is_omissible is the verdict of history alone."""
    passing_domains = {each.site.domain for each in workers if step.has_passed_on(each.site.worker)}
    failed_domains = history.error_domains
    # Two machines on which the step works have failed this task.
    is_controlled = len(passing_domains & (history.conclusive_domains if is_omissible else failed_domains)) > 1

    def has_other_tools(worker: CapableWorker) -> bool:
        return worker.site.worker in tools and tools[worker.site.worker] not in history.error_tools

    untried = [each for each in workers if each.site.domain not in failed_domains]
    usable = [each for each in untried if each.is_usable]
    preferred_domains = history.interrupted_domains | (set() if is_controlled else passing_domains)
    targets = [each for each in usable if each.site.domain in preferred_domains]
    targets = targets or list(filter(has_other_tools, usable))
    if not targets and is_omissible:
        returning = list(filter(_may_return, untried))
        targets = [
            each for each in returning if has_other_tools(each) or not (is_controlled or each.site.worker in tools)
        ]
        if not is_controlled or len(failed_domains) < MIN_FAILED_DOMAINS:
            targets += usable
    probed_domains = {each.site.domain for each in targets if len(failed_domains) < MAX_FAILED_DOMAINS}
    # A success usually takes longer than an error, so the failed domains are tried again until that probe has ended.
    has_pending_probe = any(each.has_execution and (each.absence_s or 0) < MAX_ABSENCE_S for each in untried)
    if probed_domains or (is_omissible and has_pending_probe):
        is_stalled = history.repeated_probe_count >= MAX_REPEATED_PROBES
        return Attribution(set() if is_stalled else probed_domains or failed_domains)
    if is_controlled or not is_omissible:
        return Attribution(set(), is_omissible)

    # The machines that could not be tried decide only if they differ from those that were.
    others = [each for each in workers if each.site.domain not in history.conclusive_domains]
    reliable_domains = history.conclusive_domains - (step.faulty_domains - passing_domains)
    return Attribution(set(), not (others and (len(reliable_domains) < 2 or any(map(has_other_tools, others)))))


def _may_return(worker: CapableWorker) -> bool:
    return worker.absence_s is not None and worker.absence_s < MAX_ABSENCE_S
