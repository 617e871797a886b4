"""Keeps one pinned tree usable on this worker, whatever happens to the host's own directories."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import TypeVar

from forerun.concurrency import BackgroundTasks
from forerun.net.tls import Credentials
from forerun.tools.names import describe_tree
from forerun.trees.manifest import Manifest
from forerun.trees.versions import SYSTEM, TreeId
from forerun.worker.trees.cache import PartCopy, are_intact, are_known_intact
from forerun.worker.trees.calls import BlockingCalls
from forerun.worker.trees.live import Host, LiveState, LiveTree
from forerun.worker.trees.peers import Peers
from forerun.worker.trees.plans import TreePlan, TreePlanner, UnavailableTreeError

T = TypeVar("T")

logger = logging.getLogger(__name__)

COPY_CHECK_INTERVAL_S = 5.0  # For a copy that this worker keeps in case of an upgrade.


async def check_copies(copies: list[PartCopy], calls: BlockingCalls) -> bool:
    """Return whether no other program has changed them."""
    with suppress(TimeoutError):
        return are_known_intact(copies) or await calls.run_call(are_intact, *copies)
    return False


class HeldTree:
    """The system tree is bound from its copy if the host has one, because that needs no watches. A mount is bound live
    if it is equal, which keeps the owners and the order of a shared filesystem, until it has disturbed an execution.

    on_change is called when plan, is_copied or error may have changed.
    """

    def __init__(
        self, live: LiveTree, tree_id: TreeId, host: Host, credentials: Credentials, on_change: Callable[[], None]
    ) -> None:
        self.live = live
        self.id = tree_id
        self._sources: tuple[str, ...] = ()
        self._tried_sources: set[str] = set()
        self.plan: TreePlan | None = None
        self.is_copied = False  # The copy has ended, even if for lack of space.
        self.error = ""
        self._host = host
        self._credentials = credentials
        self._on_change = on_change
        self._avoids_live = False
        self._copies: list[PartCopy] = []
        self._tasks = BackgroundTasks()
        self._planning: asyncio.Task[TreePlan] | None = None
        self._copying: asyncio.Task[None] | None = None

    def start_preparation(self, sources: tuple[str, ...], needs_copy: bool) -> None:
        self._sources = sources or self._sources
        if not self.plan:
            self._start_planning()
        if needs_copy and not self.is_copied and (not self._copying or self._copying.done()):
            self._copying = self._tasks.start_task(self._keep_copy())

    async def get_plan(self) -> tuple[TreePlan, LiveState]:
        """Return a plan for an execution that starts now, with the host's state. Raises UnavailableTreeError."""
        if (plan := self.plan) and await check_copies(plan.copies, self._host.calls):
            state = await self.live.watch_tree() if plan.uses_live_tree else LiveState()
            if plan.matches_state(state) and not plan.take_copied_parts(self._host.cache):
                return plan, state
        if self.plan is plan:
            self.plan = None
        plan = self.plan or await asyncio.shield(self._start_planning())
        return plan, plan.state

    async def load_manifest(self) -> Manifest:
        """It may exist although this worker cannot provide the tree. Raises UnavailableTreeError."""
        return (await self._run_planner(self.live.state, TreePlanner.load_manifest))[1]

    def discard_plan(self, plan: TreePlan) -> None:
        """An execution with plan has overlapped a change."""
        self._avoids_live = True
        if self.plan is plan:
            self.plan = None
            self._start_planning()
            self._on_change()

    def close(self) -> None:
        self._tasks.close()
        self.plan, self._copies, self._planning = None, [], None

    def _start_planning(self) -> asyncio.Task[TreePlan]:
        if not self._planning or self._planning.done():
            if not self._tried_sources.issuperset(self._sources):
                self.error = (
                    ""  # A scheduler fails the tasks if errors last, and a build from a new source may be long.
                )
            self._tried_sources.update(self._sources)
            self._planning = self._tasks.start_task(self._update_plan())
        return self._planning

    async def _update_plan(self) -> TreePlan:
        is_system = self.live.name == SYSTEM
        try:
            plan = None
            if is_system or self._avoids_live:
                plan = await self._run_planner(LiveState(), TreePlanner.plan_existing_copies)
            if not plan:
                state = await self.live.watch_tree()
                if self.error:  # The cache may have lost the listings of that scan, or a repair has caused no event.
                    state = await self.live.scan_tree(time.monotonic())
                avoids_live = self._avoids_live or (is_system and not self.live.is_watched)
                plan = await self._run_planner(state, partial(TreePlanner.plan_tree, avoids_live=avoids_live))
            self.plan, self.error = plan, ""
            return plan
        except UnavailableTreeError as error:
            self._record_error(error)
            raise
        finally:
            self._on_change()

    async def _keep_copy(self) -> None:
        await self._copy_tree()
        while self._copies:
            await asyncio.sleep(COPY_CHECK_INTERVAL_S)
            if not await check_copies(self._copies, self._host.calls):
                self.is_copied, self._copies = False, []
                self._on_change()
                await self.live.scan_tree(time.monotonic())  # The cache may have lost its listings too.
                await self._copy_tree()

    async def _copy_tree(self) -> None:
        plan = self.plan or await asyncio.shield(self._start_planning())
        try:
            copy_tree = partial(TreePlanner.copy_tree, manifest=plan.manifest)
            async with self._host.copy_locks[self.live.name == SYSTEM]:
                self._copies = await self._run_planner(self.live.state, copy_tree)
            self.is_copied, self.error = True, ""
            if plan.manifest.parts and not self._copies:
                logger.warning("there is no space for a copy of %s", describe_tree(self.live.name))
            else:
                logger.info("has copied %s", describe_tree(self.live.name))
        except UnavailableTreeError as error:
            self._record_error(error)
            if not await self._host.calls.run_call(self._host.cache.load_manifest, plan.manifest_digest):
                self.plan = None
        self._on_change()

    async def _run_planner(self, state: LiveState, function: Callable[[TreePlanner], T]) -> T:
        name = self.live.name
        with closing(Peers(name, lambda: self._sources, self._credentials)) as peers:
            planner = TreePlanner(name, self.id, state, self._host.cache, peers, self.live.suspect_file)
            try:
                return await self._host.calls.run_own_call(partial(function, planner))
            except OSError as error:
                raise UnavailableTreeError(f"cannot copy {describe_tree(name)} on this worker: {error}") from error

    def _record_error(self, error: UnavailableTreeError) -> None:
        if str(error) != self.error:
            logger.warning("%s", error)
        self.error = str(error)
