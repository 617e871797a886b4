"""The client's side of `forerun recover`: what the stores need to be told, and what that may lose."""

import asyncio
from collections.abc import Collection, Iterator, Mapping

from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.sink.pool import StoreLink, StorePool
from forerun.store.ordering import startup
from forerun.store.ordering.branches import find_branch
from forerun.store.ordering.position import Head
from forerun.store.ordering.watchdog import DISK_STALL_TIMEOUT_S
from forerun.store.recovery.protocol import CopySummary, DescribeCopy, OverrideStart

_Summaries = Mapping[str, CopySummary]  # Of the stores that are not excluded.


async def plan_override(
    pool: StorePool, excluded: Collection[str], source: str | None
) -> tuple[OverrideStart, list[str]]:
    """Return the request that starts the stores from the branch of source, and lines that explain its effect."""
    for name in [*excluded, *([] if source is None else [source])]:
        if name not in pool.links:
            raise InvalidInputError(f"unknown store {name!r}; the configuration lists {', '.join(pool.links)}")
    if len(pool.links.keys() - excluded) < pool.majority:
        raise InvalidInputError(
            f"at least {pool.majority} stores must remain; start lost ones with empty data directories, "
            "and do not exclude those"
        )
    summaries = await _collect_summaries(pool, excluded)
    lines = [f"{name}: {_describe_copy(summaries[name]) if name in summaries else 'excluded'}" for name in pool.links]
    reports = {name: summaries[name].report if name in summaries else None for name in pool.links}
    try:
        head, needs_consent = _choose_head(reports, source)
    except InvalidInputError as error:
        raise InvalidInputError("\n".join([str(error), *lines])) from None
    lines += _describe_effects(summaries, excluded, head, pool.majority)
    missing_stores = _list_missing_stores(summaries, excluded) if head else []
    return OverrideStart(list(excluded), head if needs_consent else None, missing_stores), lines


async def send_override(pool: StorePool, request: OverrideStart) -> None:
    for name, link in pool.links.items():
        if name not in request.excluded_stores:
            await link.call(request, None)


async def _collect_summaries(pool: StorePool, excluded: Collection[str]) -> _Summaries:
    async def fetch_summary(link: StoreLink) -> CopySummary | ClusterUnavailableError:
        try:
            return await link.client.call(DescribeCopy(), CopySummary, DISK_STALL_TIMEOUT_S)
        except ClusterUnavailableError as error:
            return error

    replies = dict(zip(pool.links, await asyncio.gather(*map(fetch_summary, pool.links.values())), strict=True))
    summaries = {name: reply for name, reply in replies.items() if isinstance(reply, CopySummary)}
    if names := summaries.keys() & excluded:
        raise InvalidInputError(f"store {min(names)!r} answers, and so does its disk, so it cannot be excluded")
    if name := min(replies.keys() - summaries.keys() - set(excluded), default=None):
        raise ClusterUnavailableError(f"{name}: {replies[name]}; start it, or add --without {name}")
    return summaries


def _choose_head(reports: startup.Reports, source: str | None) -> tuple[Head | None, bool]:
    """Return the copy to start from, and whether the stores would not select it themselves."""
    selected = startup.select_copy(reports)
    if source is None and not isinstance(selected, startup.Wait):
        return selected, False
    tips = startup.list_reported_tips(reports)
    if isinstance(wait := startup.select_copy(reports, next(iter(tips), None)), startup.Wait):
        raise InvalidInputError(wait.reason)
    branches = {name: find_branch(report.head, tips) for name, report in reports.items() if report and report.head}
    sources = [name for name, tip in branches.items() if tip and startup.select_copy(reports, tip) == tip]
    if source is None and len(tips) == 1:
        return tips[0], True
    if source is None or source not in sources:
        raise InvalidInputError(f"choose the history that continues with --from and one of {', '.join(sources)}")
    return branches[source], True


def _list_missing_stores(summaries: _Summaries, excluded: Collection[str]) -> list[str]:
    reports = {name: summary.report for name, summary in summaries.items()}
    return sorted([*excluded, *(name for name, report in reports.items() if not report.head or report.is_damaged)])


def _describe_copy(summary: CopySummary) -> str:
    return f"damaged; the readable part has {summary.content}" if summary.report.is_damaged else summary.content


def _describe_effects(
    summaries: _Summaries, excluded: Collection[str], head: Head | None, majority: int
) -> Iterator[str]:
    if head is None:
        yield "The stores create an empty sink, because of --bootstrap. Every job of the old one may be lost."
        return
    heads = {name: summary.report.head for name, summary in summaries.items() if summary.report.head}
    yield f"The history of {next(name for name in heads if heads[name] == head)} continues."
    for name in (name for name in heads if not head.contains_changes(heads[name])):
        yield f"{name} will set its copy aside. Writes that only it holds are absent until you use `forerun salvage`."
    unknown = _list_missing_stores(summaries, excluded)
    if len(unknown) >= majority:
        yield f"Acknowledged jobs and results that only {', '.join(unknown)} held may be lost."
    elif unknown:
        yield f"If a remaining disk is old, writes that only it and {', '.join(unknown)} held may be lost."
