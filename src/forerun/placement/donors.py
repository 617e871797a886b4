"""Chooses the two donors of each tree (journal/donors.md). Performs no I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from itertools import accumulate
from math import inf

from msgspec.structs import replace

from forerun.lru import LruCache
from forerun.messages.trees import GetTreeListing, GetTrees, TreeListing
from forerun.sink.records import TreePin
from forerun.text import join_names
from forerun.tools.listings import (
    Listing,
    compare_versions,
    count_conflicts,
    count_outvoted_files,
    decode_listing,
    describe_difference,
)
from forerun.tools.names import describe_tree
from forerun.trees.versions import SYSTEM, TreeDifference, TreeId, TreeReport

MAX_COMPARED_COUNT = 16  # The answers of this many failure domains suffice, and as many versions are compared.
ANSWER_TIMEOUT_S = 30.0  # For a listing, and for the other workers once two failure domains have answered.

Domains = Mapping[str, str]  # The failure domain of each worker.
Choices = LruCache[tuple[object, ...], TreePin]  # By the offers. Most jobs get the same as the one before.


class Election:
    """Each failure domain has one vote on each file, which its workers share."""

    def __init__(
        self, job_key: int, send_message: Callable[[str, GetTrees | GetTreeListing], object], past_choices: Choices
    ) -> None:
        self.reports: dict[str, dict[str, TreeReport]] = {}  # By worker and name.
        self.earlier_pins: dict[str, bytes] = {}
        self.refused_names: set[str] = set()  # By any worker at any time, so find_refusal is empty for all others.
        self._job_key = job_key
        self._send_message = send_message
        self._past_choices = past_choices
        self._awaited_workers: set[str] = set()
        self._outdated_workers: set[str] = set()  # Their answers precede a restart.
        self._quorum_at = inf
        self._chosen: dict[str, TreePin] = {}  # They wait for the listings of other trees.
        self._listings: dict[tuple[str, bytes, frozenset[bytes]], Listing] = {}  # By name, version and omitted parts.
        self._listing_deadlines: dict[tuple[str, str, bytes], float] = {}  # By worker, name and version.

    def restart(self, earlier_pins: dict[str, bytes]) -> None:
        """Have every worker asked again, also those whose answers are outstanding."""
        self.earlier_pins, self.reports, self._quorum_at = earlier_pins, {}, inf
        self._outdated_workers = self._awaited_workers.copy()

    def request_reports(self, names: list[str], workers: Iterable[str], asks_again: bool) -> None:
        for worker in workers:
            is_known = not asks_again and self.reports.get(worker, {}).keys() >= set(names)
            if not (is_known or worker in self._awaited_workers):
                self._awaited_workers.add(worker)
                self._send_message(worker, GetTrees(self._job_key, names, self.earlier_pins))

    def record_reports(self, worker: str, reports: dict[str, TreeReport]) -> None:
        if worker in self._awaited_workers and worker not in self._outdated_workers:
            self.reports[worker] = self.reports.get(worker, {}) | reports
            self.refused_names.update(name for name, report in reports.items() if report.is_refused)
        self._awaited_workers.discard(worker)
        self._outdated_workers.discard(worker)

    def record_listing(self, worker: str, message: TreeListing) -> None:
        if self._listing_deadlines.pop((worker, message.name, message.id.version), None) is None:
            return
        if message.data:
            self._listings[message.name, message.id.version, message.omitted_parts] = decode_listing(message.data)
        else:
            self._withdraw_offer(worker, message.name)

    def forget_worker(self, worker: str) -> None:
        self.reports.pop(worker, None)
        self._awaited_workers.discard(worker)
        self._listing_deadlines = {key: each for key, each in self._listing_deadlines.items() if key[0] != worker}

    def choose_pins(
        self,
        names: list[str],
        pins: Mapping[str, TreePin],
        domains: Domains,
        expects_workers: bool,
        now: float,
        absent_domains: Mapping[str, str] = {},
    ) -> dict[str, TreePin] | None:
        """Return pins for those of names that two failure domains have, or None while answers are outstanding.

        domains has the workers that vote, and pins the job's other trees. The result is from one answer of each worker,
        so that overlapping trees show one moment. absent_domains has silent workers, whose votes are awaited too.
        """
        answered = {each: domains[each] for each in domains if self.reports.get(each, {}).keys() >= set(names)}
        if (domain_count := len(set(answered.values()))) > 1:
            self._quorum_at = min(self._quorum_at, now)
        offers = {name: self._list_offers(name, answered) for name in names}
        voters = {**domains, **absent_domains}
        if (expects_workers or len(answered) < len(voters)) and now < self._quorum_at + ANSWER_TIMEOUT_S:
            is_sampled = domain_count >= MAX_COMPARED_COUNT
            for name, ids in offers.items():
                has_content = any(not self.reports[worker][name].is_empty for worker in ids)
                if not (has_content and (is_sampled or _list_majority(ids, voters))):
                    return None
        known = {**pins, **self._chosen}
        donations = Counter(worker for pin in known.values() for worker in pin.donors)
        count_defects = cache(self._count_defects)
        for group in self._group_overlapping([*pins, *names]):
            for name in group:
                if name in offers and name not in self._chosen and _count_domains(offers[name], domains) > 1:
                    ids = _rank_offers(
                        offers[name], known, group, domains, lambda each: (*count_defects(each), -donations[each])
                    )
                    if (pin := self._choose_pin(name, ids, domains, now)) is None:
                        return None
                    self._chosen[name] = known[name] = pin
                    donations.update(pin.donors)
        chosen, self._chosen, self._listings, self._listing_deadlines = self._chosen, {}, {}, {}
        return chosen

    def _list_offers(self, name: str, domains: Domains) -> dict[str, TreeId]:
        """An empty directory may be the mount point of a lost filesystem, so it counts only if all are empty."""
        reports = {worker: report for worker in domains if (report := self.reports[worker][name]).id}
        reports = {worker: each for worker, each in reports.items() if not each.is_empty} or reports
        architectures = defaultdict[str, dict[str, TreeId]](dict)
        for worker, report in sorted(reports.items()):
            if report.id:
                architectures[report.architecture][worker] = report.id
        return max(architectures.values(), key=lambda ids: _count_domains(ids, domains), default={})

    def _group_overlapping(self, names: list[str]) -> list[list[str]]:
        """Return the groups of names that share files on some host, each with its outermost tree first."""
        names_by_location = defaultdict[str, set[str]](set)
        for reports in self.reports.values():
            for name in reports.keys() & names:
                for location in reports[name].locations:
                    names_by_location[location.rstrip("/") + "/"].add(name)
        groups, depths = {name: [name] for name in names}, Counter[str]()
        for location, inner_names in names_by_location.items():
            parents = accumulate(part + "/" for part in location[:-1].split("/"))
            outer_names = {name for parent in parents for name in names_by_location.get(parent, ())}
            depths.update(dict.fromkeys(inner_names, len(outer_names - inner_names)))
            merged = list(dict.fromkeys(member for name in outer_names for member in groups[name]))
            groups.update(dict.fromkeys(merged, merged))
        ranks = {name: (name != SYSTEM, depths[name], name) for name in names}
        distinct = {id(group): sorted(group, key=ranks.__getitem__) for group in groups.values()}
        return sorted(distinct.values(), key=lambda group: ranks[group[0]])

    def _count_defects(self, worker: str) -> tuple[int, int]:
        """A tie goes to the hosts that have the job's other trees, and then to those that have their links' targets."""
        reports = self.reports[worker].values()
        return sum(not each.id for each in reports), sum(each.dangling_link_count for each in reports)

    def _choose_pin(self, name: str, ids: dict[str, TreeId], domains: Domains, now: float) -> TreePin | None:
        """ids are in order of preference. Return None while a listing is outstanding."""
        domains = {worker: domains[worker] for worker in ids}
        if majority := _list_majority(ids, domains):
            first = majority[0]
            second = next(each for each in majority if domains[each] != domains[first])
            return TreePin((ids[first], ids[second]), (first, second))
        key = name, *((worker, domains[worker], each.version) for worker, each in ids.items())
        if pin := self._past_choices.get(key) or self._compare_offers(name, ids, domains, now):
            self._past_choices[key] = pin
        return pin and replace(pin, ids=(ids[pin.donors[0]], ids[pin.donors[1]]))

    def _compare_offers(self, name: str, ids: dict[str, TreeId], domains: Domains, now: float) -> TreePin | None:
        weights = _weigh_versions(ids, domains)
        ranked = sorted(ids, key=lambda each: -weights[ids[each].version])
        ranked.insert(1, next(each for each in ranked if domains[each] != domains[ranked[0]]))
        versions = list(dict.fromkeys(ids[each].version for each in ranked))[:MAX_COMPARED_COUNT]
        common_parts = frozenset.intersection(*(self.reports[worker][name].part_keys for worker in ids))
        listings = list(filter(None, [self._fetch_listing(name, each, common_parts, ids, now) for each in versions]))
        if len(listings) < len(versions):
            return None
        indices = {worker: versions.index(each.version) for worker, each in ids.items() if each.version in versions}
        rows, votes = compare_versions(listings), [weights[version] for version in versions]
        counts = count_outvoted_files(rows, votes)
        first = min(indices, key=lambda each: (counts[indices[each]], -votes[indices[each]]))
        votes[indices[first]] += 0.5 / len(ids)  # It decides the ties, so that the second differs from it least.
        counts = count_outvoted_files(rows, votes)
        others = [each for each in indices if domains[each] != domains[first]]
        conflict_counts = count_conflicts(rows, indices[first])
        second = min(others, key=lambda each: (counts[indices[each]], conflict_counts[indices[each]]))
        pair = {indices[first], indices[second]}
        difference = describe_difference(*map(listings.__getitem__, pair)) if len(pair) > 1 else TreeDifference()
        return TreePin((ids[first], ids[second]), (first, second), difference)

    def _fetch_listing(
        self, name: str, version: bytes, omitted_parts: frozenset[bytes], ids: dict[str, TreeId], now: float
    ) -> Listing | None:
        """Return the listing, or request it."""
        if listing := self._listings.get((name, version, omitted_parts)):
            return listing
        worker = next(worker for worker, each in ids.items() if each.version == version)
        if (key := (worker, name, version)) not in self._listing_deadlines:
            self._listing_deadlines[key] = now + ANSWER_TIMEOUT_S
            self._send_message(worker, GetTreeListing(name, ids[worker], omitted_parts))
        elif now >= self._listing_deadlines[key]:
            self._withdraw_offer(worker, name)
        return None

    def _withdraw_offer(self, worker: str, name: str) -> None:
        self.reports[worker][name] = TreeReport(error=f"The worker has not listed {describe_tree(name)}.")

    def find_refusal(self, name: str, domains: Domains) -> str:
        """Return the error of a tree that two failure domains refuse, unless two have it or may yet report it."""
        reports = {worker: self.reports.get(worker, {}).get(name) for worker in domains}
        refusals = {worker: each.error for worker, each in reports.items() if each and each.is_refused}
        possible_donors = [worker for worker, each in reports.items() if each is None or each.id]
        is_refused = _count_domains(refusals, domains) > 1 >= _count_domains(possible_donors, domains)
        return refusals[min(refusals)] if is_refused else ""

    def describe_wait(self, name: str, domains: Domains) -> Iterator[str]:
        reports = {worker: self.reports.get(worker, {}).get(name) for worker in domains}
        if silent := [worker for worker, each in reports.items() if each is None]:
            yield f"Commands wait for {join_names(silent)} to hash {describe_tree(name)}."
        else:
            yield f"Commands wait until two failure domains have {describe_tree(name)}."
        workers_by_error = defaultdict[str, list[str]](list)
        for worker, report in reports.items():
            if report and (report.error or report.is_empty):
                workers_by_error[report.error or f"The mount {name} is empty."].append(worker)
        yield from (f"On {join_names(workers)}: {error}" for error, workers in workers_by_error.items())


def _rank_offers(
    ids: dict[str, TreeId],
    pins: Mapping[str, TreePin],
    group: list[str],
    domains: Domains,
    compute_rank: Callable[[str], tuple[int, ...]],
) -> dict[str, TreeId]:
    """Overlapping trees share their donors."""
    donors = {worker: ids[worker] for name in group if name in pins for worker in pins[name].donors if worker in ids}
    return (
        donors if _count_domains(donors, domains) > 1 else {each: ids[each] for each in sorted(ids, key=compute_rank)}
    )


def _count_domains(workers: Iterable[str], domains: Domains) -> int:
    return len({domains[worker] for worker in workers})


def _weigh_versions(ids: dict[str, TreeId], domains: Domains) -> dict[bytes, float]:
    worker_counts, weights = Counter(domains.values()), defaultdict[bytes, float](float)
    for worker, each in ids.items():
        weights[each.version] += 1 / worker_counts[domains[worker]]
    return weights


def _list_majority(ids: dict[str, TreeId], domains: Domains) -> list[str]:
    """Return the workers with a version that two failure domains have, and that nothing in domains can outvote."""
    weights = _weigh_versions(ids, domains)
    workers = [worker for worker, each in ids.items() if 2 * weights[each.version] > len(set(domains.values())) + 1e-9]
    return workers if _count_domains(workers, domains) > 1 else []
