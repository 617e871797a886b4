"""Asks the workers about their trees on behalf of a client."""

import asyncio
from collections.abc import Callable, Sequence
from itertools import count

from forerun.messages.trees import CompareTrees, Donors, GetDonors, GetTreeListing, TreeListing, Trees
from forerun.messages.worker import FromWorker, Hello, ToWorker
from forerun.placement.donors import ANSWER_TIMEOUT_S, Election
from forerun.placement.registry import WorkerRegistry
from forerun.tools.listings import Listing, decode_listing, describe_difference
from forerun.trees.versions import TreeDifference, TreeId

POLL_INTERVAL_S = 0.02


class TreeQueries:
    """A query has a negative job key, so the state machine ignores its answers."""

    def __init__(self, registry: WorkerRegistry, send_to_worker: Callable[[str, Sequence[ToWorker]], object]) -> None:
        self._registry = registry
        self._send_to_worker = send_to_worker
        self._elections: dict[int, Election] = {}
        self._listings: dict[int, dict[tuple[str, TreeId], bytes]] = {}  # By query, worker and id.
        self._keys = count(-1, -1)

    async def choose_donors(self, request: GetDonors) -> Donors:
        key, registry, get_time = next(self._keys), self._registry, asyncio.get_running_loop().time
        election = self._elections[key] = Election(
            key, lambda worker, each: self._send_to_worker(worker, [each]), registry.tools.past_choices
        )
        asked: dict[str, Hello] = {}  # A worker that reconnects has a new Hello, and is asked again.
        try:
            while True:
                domains = {
                    name: each.domain for name, each in registry.map_command_workers().items() if not each.is_draining
                }
                for name in domains:
                    if asked.get(name) is not registry.workers[name].hello:
                        asked[name] = registry.workers[name].hello
                        election.forget_worker(name)
                if (pins := election.choose_pins(request.names, {}, domains, False, get_time())) is not None:
                    return Donors(pins, election.reports)
                election.request_reports(request.names, domains, asks_again=False)
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            del self._elections[key]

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
        for message in messages if self._elections or self._listings else ():
            if isinstance(message, Trees) and message.job_key in self._elections:
                self._elections[message.job_key].record_reports(worker, message.reports)
            elif isinstance(message, TreeListing):
                for election in self._elections.values():
                    election.record_listing(worker, message)
                for answers in () if message.omitted_parts else self._listings.values():
                    answers[worker, message.id] = message.data
