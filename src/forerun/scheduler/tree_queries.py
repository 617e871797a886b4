"""Asks the workers about their trees on behalf of a client."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from itertools import count
from math import inf
from statistics import multimode

from forerun.messages.trees import CompareTrees, Donors, GetDonors, GetFileVersions, GetTreeListing, TreeListing, Trees
from forerun.messages.worker import FromWorker, GetToolVersions, Hello, ToolVersions, ToWorker
from forerun.placement.donors import ANSWER_TIMEOUT_S, Election
from forerun.scheduler.core import Scheduler
from forerun.tools.listings import Listing, decode_listing, describe_difference
from forerun.tools.names import ABSENT
from forerun.trees.versions import TreeDifference, TreeId

POLL_INTERVAL_S = 0.02
AUTOSCALER_TIMEOUT_S = 60.0  # One that has not polled for this long has stopped.


class TreeQueries:
    """A query has a negative job key, so the state machine ignores its answers."""

    def __init__(self, scheduler: Scheduler, send_to_worker: Callable[[str, Sequence[ToWorker]], object]) -> None:
        self._autoscaler_polled_at = -inf
        self._scheduler, self._registry = scheduler, scheduler.tables.registry
        self._send_to_worker = send_to_worker
        self._elections: dict[int, Election] = {}
        self._listings: dict[int, dict[tuple[str, TreeId], bytes]] = {}  # By query, worker and id.
        self._versions: dict[int, dict[str, dict[str, bytes]]] = {}  # By query, worker and large file.
        self._keys = count(-1, -1)

    def record_autoscaler_poll(self, now: float) -> None:
        self._autoscaler_polled_at = now

    async def choose_donors(self, request: GetDonors) -> Donors:
        """A query counts as demand, so under an autoscaler it waits for the first worker."""
        key, registry, get_time = next(self._keys), self._registry, asyncio.get_running_loop().time
        election = self._elections[key] = Election(
            key, lambda worker, each: self._send_to_worker(worker, [each]), registry.tools.past_choices
        )
        asked: dict[str, Hello] = {}  # A worker that reconnects has a new Hello, and is asked again.
        self._scheduler.add_tree_queries(1)
        try:
            while True:
                domains = {
                    name: each.domain for name, each in registry.map_command_workers().items() if not each.is_draining
                }
                for name in domains:
                    if asked.get(name) is not registry.workers[name].hello:
                        asked[name] = registry.workers[name].hello
                        election.forget_worker(name)
                expects_workers = not domains and get_time() < self._autoscaler_polled_at + AUTOSCALER_TIMEOUT_S
                if (pins := election.choose_pins(request.names, {}, domains, expects_workers, get_time())) is not None:
                    return Donors(pins, election.reports)
                election.request_reports(request.names, domains, asks_again=False)
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._scheduler.add_tree_queries(-1)
            del self._elections[key]

    async def read_file_versions(self, request: GetFileVersions) -> dict[str, bytes]:
        """Workers that know a file's present digest vote. One worker hashes a file that none knows. A tie is ABSENT."""
        workers = self._registry.map_command_workers()
        known = await self._ask_versions(dict.fromkeys(workers, request.files), may_read=False)
        votes = {file: Counter(filter(None, (each.get(file) for each in known.values()))) for file in request.files}
        readers = {file: [each for each in known if file not in known[each]] for file in votes if not votes[file]}
        while readers := {file: names for file, names in readers.items() if names and not votes[file]}:
            files_by_worker = defaultdict[str, list[str]](list)
            for index, (file, names) in enumerate(readers.items()):
                files_by_worker[names.pop(index % len(names))].append(file)
            for versions in (await self._ask_versions(files_by_worker, may_read=True)).values():
                votes |= {file: Counter([version]) for file, version in versions.items() if version}
        modes = {file: multimode(each.elements()) for file, each in votes.items()}
        return {file: each[0] if len(each) == 1 else ABSENT for file, each in modes.items()}

    async def _ask_versions(self, files: Mapping[str, list[str]], may_read: bool) -> dict[str, dict[str, bytes]]:
        """files and the result are by worker. The result lacks those that fall silent or reconnect."""
        answers = self._versions[key := next(self._keys)] = {}
        workers = [(each, each.hello) for each in map(self._registry.workers.get, files) if each and each.is_responsive]
        try:
            for worker, _ in workers:
                self._send_to_worker(worker.name, [GetToolVersions(key, files[worker.name], may_read=may_read)])
            while any(
                each.name not in answers and each.is_responsive and each.hello is hello for each, hello in workers
            ):
                await asyncio.sleep(POLL_INTERVAL_S)
            return answers
        finally:
            del self._versions[key]

    async def compare_trees(self, request: CompareTrees) -> TreeDifference:
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                first, second = [
                    await self._fetch_listing(request.name, each) for each in (request.first, request.second)
                ]
        except TimeoutError:
            return TreeDifference()
        return await asyncio.to_thread(describe_difference, first, second) if first and second else TreeDifference()

    async def _fetch_listing(self, name: str, tree_id: TreeId) -> Listing | None:
        answers = self._listings[key := next(self._keys)] = {}
        try:
            for worker in self._registry.map_command_workers():
                self._send_to_worker(worker, [GetTreeListing(name, tree_id)])
                while (data := answers.get((worker, tree_id))) is None and self._registry.workers[worker].is_responsive:
                    await asyncio.sleep(POLL_INTERVAL_S)
                if data:
                    return decode_listing(data)
        finally:
            del self._listings[key]
        return None

    def record_answers(self, worker: str, messages: Sequence[FromWorker]) -> None:
        for message in messages if self._elections or self._listings or self._versions else ():
            if isinstance(message, Trees) and message.job_key in self._elections:
                self._elections[message.job_key].record_reports(worker, message.reports)
            elif isinstance(message, ToolVersions) and message.job_key in self._versions:
                self._versions[message.job_key][worker] = message.versions
            elif isinstance(message, TreeListing):
                for election in self._elections.values():
                    election.record_listing(worker, message)
                for answers in () if message.omitted_parts else self._listings.values():
                    answers[worker, message.id] = message.data
