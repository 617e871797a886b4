"""Holds the trees of this worker's jobs, and gives each execution its root."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from functools import cache, partial
from pathlib import Path

from msgspec.structs import replace

from forerun.config import ClusterConfig
from forerun.host_cache import get_cache_root
from forerun.job.format.spec import JobSettings
from forerun.lru import LruCache
from forerun.messages.trees import HeldTrees, HoldTrees, TreeProgress
from forerun.messages.worker import ErrorKind
from forerun.net.rpc import RpcServer
from forerun.sandbox.protocol import SearchDirectory
from forerun.sink.records import CommandRecord
from forerun.tools.sets import ToolSet, encode_tool_set
from forerun.trees.manifest import Entry
from forerun.trees.versions import SYSTEM, TreeId
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import BlockingCalls
from forerun.worker.trees.execution import MAX_OPENED_FILE_COUNT, BoundTree, HiddenDirectories, SharedRoot
from forerun.worker.trees.filesystems import MountTable
from forerun.worker.trees.held import HeldTree, check_copies
from forerun.worker.trees.host_trees import IDLE_TIMEOUT_S, HostTrees, escape_surrogates
from forerun.worker.trees.live import Host
from forerun.worker.trees.overlaps import find_entry, list_other_names
from forerun.worker.trees.peers import TreeServer
from forerun.worker.trees.plans import UnavailableTreeError
from forerun.worker.trees.search_listings import SearchListings
from forerun.worker.trees.search_path import Stubs, list_initial_directories
from forerun.worker.trees.watcher import Watcher

_MAX_ROOT_COUNT = 256
_MAX_STEP_COUNT = _MAX_SEARCH_DIRECTORY_COUNT = 10_000
_REPORT_DELAY_S_PER_TREE = 0.0002

# Raises ExecutionError unless a command, which has ended, saw only the pinned trees. Adds those to its record.
CheckTrees = Callable[[CommandRecord | None], Awaitable[CommandRecord | None]]
_TreeKey = tuple[str, TreeId]


class TreeProvider:
    """No tree has private_paths. The cache lies in fallback_directory if the user's is unsuitable."""

    def __init__(self, config: ClusterConfig, private_paths: list[Path], fallback_directory: Path) -> None:
        self._on_change: Callable[[HeldTrees | TreeProgress], None] = lambda _: None
        self._credentials = config.credentials
        self._resources = ExitStack()
        self._calls = BlockingCalls(lambda progress: self._on_change(progress))
        self._cache = TreeCache(fallback_directory)
        mount_table = self._resources.enter_context(closing(MountTable()))
        get_watchers = [cache(lambda: self._resources.enter_context(closing(Watcher(mount_table)))) for _ in range(2)]
        private_paths = [*private_paths, get_cache_root()]
        locks = {is_system: asyncio.Lock() for is_system in (False, True)}
        self._host = Host(config.cluster_id, private_paths, self._cache, self._calls, mount_table, locks, *get_watchers)
        self.own = HostTrees(self._host)
        self._held_trees: dict[_TreeKey, HeldTree] = {}
        self._job_trees: dict[int, set[_TreeKey]] = {}  # By job key.
        self._reports: dict[int, HeldTrees] = {}  # By job key, the last for each job that has had a HoldTrees.
        self._report_timer: asyncio.TimerHandle | None = None
        self._execution_counts = Counter[_TreeKey]()
        self._roots = LruCache[tuple[object, ...], SharedRoot](_MAX_ROOT_COUNT)
        self._entries = LruCache[tuple[bytes, bytes], Entry](MAX_OPENED_FILE_COUNT)  # By version and path.
        self._search_listings = SearchListings(self._calls, config.credentials, private_paths)
        self._hidden_directories = HiddenDirectories(_MAX_SEARCH_DIRECTORY_COUNT)
        # By job key and step: those that a supervisor has reported, and whose stubs a command has needed.
        self._searched_directories = LruCache[tuple[int, int], set[SearchDirectory]](_MAX_STEP_COUNT)

    def set_listener(self, on_change: Callable[[HeldTrees | TreeProgress], None]) -> None:
        """on_change gets each answer to a job's last HoldTrees that differs from the one before, and all progress."""
        self._on_change = on_change

    def register_handlers(self, server: RpcServer) -> None:
        TreeServer(self._cache, self._calls, self.own.get_scan, self._find_manifest).register_handlers(server)
        self._search_listings.register_handlers(server)

    def hold_trees(self, message: HoldTrees) -> HeldTrees:
        self._job_trees[message.job_key] = {(name, pinned.id) for name, pinned in message.trees}
        self._search_listings.set_hosts(message.job_key, message.hosts)
        copied_names = set(message.copied_names)
        for name, pinned in message.trees:
            self._get_held_tree(name, pinned.id).start_preparation(pinned.sources, name in copied_names)
        self._release_unused_trees()
        self._reports[message.job_key] = self._build_held_trees(message.job_key)
        return self._reports[message.job_key]

    def list_job_keys(self) -> list[int]:
        return list(self._job_trees)

    def drop_job(self, job_key: int) -> None:
        self._reports.pop(job_key, None)
        self._search_listings.drop_job(job_key)
        if self._job_trees.pop(job_key, None) is not None:
            self._release_unused_trees()

    @asynccontextmanager
    async def bind_trees(self, request: ExecutionRequest, image_root: str | None) -> AsyncIterator[CheckTrees]:
        """Set request.root. The caller awaits the check before it accepts a result. A change replaces any error too.

        A tree that request.trees lacks is this host's own.
        """
        tree_ids = await self._choose_trees(request)
        self._job_trees.setdefault(request.job_key, set()).update(keys := tree_ids.items())
        self._execution_counts.update(keys)
        stubs: Stubs
        is_checked, step_key = False, (request.job_key, request.step)
        directories, deferred = list_initial_directories(request)
        directories |= (searched := self._searched_directories.get(step_key) or set())
        deferred -= searched

        async def add_stubs(new_directories: Sequence[SearchDirectory]) -> bool:
            nonlocal stubs
            deferred.difference_update(new_directories)
            previous = stubs
            stubs = await self._get_stubs(request, shared_root, {*directories, *new_directories}, deferred)
            if stubs.root == previous.root:
                return False
            directories.update(new_directories)
            self._searched_directories[step_key] = {*new_directories, *(self._searched_directories.get(step_key) or ())}
            request.set_root(stubs.root, shared_root.mounted_files.has_file, add_stubs)
            return True

        async def check_trees(record: CommandRecord | None) -> CommandRecord | None:
            nonlocal is_checked
            is_checked, versions = True, dict[str, bytes]()
            if record and stubs.copies:
                await self._calls.run_call(stubs.check_programs, tuple(request.programs))
            programs = await shared_root.describe_programs(request.programs, self._calls) if record else {}
            find_copies = partial(self._find_copies, request, tree_ids)
            for tree in trees:
                versions |= await tree.check_tree(request.submitted_at, find_copies)
            if record and not await check_copies(stubs.copies, self._calls):
                raise ExecutionError(ErrorKind.TERMINATED, "this worker's cache was changed while the task ran")
            return record and replace(record, tool_set=encode_tool_set(ToolSet(versions, programs, tree_ids)))

        try:
            trees = [await self._bind_tree(*key) for key in keys]
            try:
                shared_root = await self._get_root(request, trees, image_root)
                stubs = await self._get_stubs(request, shared_root, directories, deferred)
                request.set_root(stubs.root, shared_root.mounted_files.has_file, add_stubs)
                yield check_trees
            except (ExecutionError, OSError) as error:
                if not is_checked and isinstance(error, ExecutionError):
                    error.set_report(str(error), await check_trees(error.command))
                elif not is_checked:
                    await check_trees(None)
                raise
        finally:
            self._execution_counts -= Counter(keys)

    async def release_idle_trees(self) -> None:
        """Runs until cancelled."""
        while True:
            await asyncio.sleep(IDLE_TIMEOUT_S / 10)
            self._release_unused_trees()
            with suppress(OSError):
                await self._calls.run_call(self._cache.remove_unused)  # Other programs may have filled the disk.
            for digest in {tree.plan.manifest_digest for tree in self._held_trees.values() if tree.plan}:
                with suppress(TimeoutError):
                    await self._calls.run_call(self._cache.load_manifest, digest)  # It then counts as used.

    async def close(self) -> None:
        self._job_trees.clear()
        self._reports.clear()
        self._release_unused_trees()
        await self._calls.close()
        self._resources.close()

    async def _choose_trees(self, request: ExecutionRequest) -> dict[str, TreeId]:
        names = _list_tree_names(request.settings)
        tree_ids = {name: request.trees[name] for name in names if name in request.trees}
        if own_names := [name for name in names if name not in tree_ids]:
            for name, report in (await self.own.report_trees(own_names)).items():
                if report.id is None:
                    raise ExecutionError(
                        ErrorKind.PERMANENT if report.is_refused else ErrorKind.MOUNT_CHANGED, report.error
                    )
                tree_ids[name] = report.id
        return tree_ids

    async def _bind_tree(self, name: str, tree_id: TreeId) -> BoundTree:
        tree = self._get_held_tree(name, tree_id)
        try:
            return BoundTree(tree, *await tree.get_plan(), self._calls)
        except UnavailableTreeError as error:
            raise ExecutionError(ErrorKind.MOUNT_CHANGED, str(error)) from error

    async def _find_copies(
        self, request: ExecutionRequest, tree_ids: dict[str, TreeId], name: str, path: bytes
    ) -> list[tuple[str, Entry]]:
        """Implements FindCopies."""
        copies, tree_ids = [], request.trees | tree_ids
        for other_name, other_path in list_other_names(name, path, tree_ids):
            if (entry := self._entries.get(key := (tree_ids[other_name].version, other_path))) is None:
                self._job_trees.setdefault(request.job_key, set()).add((other_name, tree_ids[other_name]))
                manifest = await self._get_held_tree(other_name, tree_ids[other_name]).load_manifest()
                entry = await self._calls.run_call(find_entry, manifest, other_path, self._cache)
            if entry:
                self._entries[key] = entry
                copies.append((other_name, entry))
        return copies

    async def _get_root(self, request: ExecutionRequest, trees: list[BoundTree], image_root: str | None) -> SharedRoot:
        plans = tuple(tree.plan for tree in trees)
        key = request.job_key, image_root, *(plan.serial_number for plan in plans)
        if not (root := self._roots.get(key)):
            try:
                root = await self._calls.run_call(SharedRoot, plans, image_root, self._cache)
                self._roots[key] = root
            except OSError as error:
                for tree in trees:
                    tree.tree.discard_plan(tree.plan)
                raise ExecutionError(ErrorKind.TERMINATED, f"cannot read the task's mounts: {error}") from error
        return root

    async def _get_stubs(
        self,
        request: ExecutionRequest,
        root: SharedRoot,
        directories: set[SearchDirectory],
        deferred: set[SearchDirectory],
    ) -> Stubs:
        """Those of directories that are also in deferred get no stubs."""
        try:
            hidden_directories = await root.list_hidden_directories(directories, self._hidden_directories, self._calls)
            listings = await self._search_listings.get_listings(request.job_key, hidden_directories - deferred)
            return await root.get_stubs(listings, self._calls)
        except OSError as error:
            raise ExecutionError(ErrorKind.TERMINATED, f"cannot read the task's search paths: {error}") from error

    def _get_held_tree(self, name: str, tree_id: TreeId) -> HeldTree:
        if (key := (name, tree_id)) not in self._held_trees:
            live = self.own.get_tree(name)
            self._held_trees[key] = HeldTree(live, tree_id, self._host, self._credentials, self._schedule_report)
        return self._held_trees[key]

    def _find_manifest(self, name: str, version: bytes) -> bytes | None:
        trees = (tree for key, tree in self._held_trees.items() if key[0] == name and tree.id.version == version)
        scan = self.own.get_scan(name)
        own_digest = scan.id.manifest if scan and scan.id.version == version else None
        return next((tree.plan.manifest_digest for tree in trees if tree.plan), own_digest)

    def _release_unused_trees(self) -> None:
        for key in self._held_trees.keys() - set(self._execution_counts).union(*self._job_trees.values()):
            self._held_trees.pop(key).close()
        held_names = {name for name, _ in self._held_trees}
        live_names = {key[0] for key, tree in self._held_trees.items() if not tree.plan or tree.plan.uses_live_tree}
        self.own.release_trees(held_names, live_names)

    def _schedule_report(self) -> None:
        """A report names every tree of its job, so the changes of a job with thousands must share reports."""
        if not self._report_timer:
            delay_s = _REPORT_DELAY_S_PER_TREE * len(self._held_trees)
            self._report_timer = asyncio.get_running_loop().call_later(delay_s, self._report_changes)

    def _report_changes(self) -> None:
        self._report_timer = None
        for job_key, previous in self._reports.items():
            if (report := self._build_held_trees(job_key)) != previous:
                self._reports[job_key] = report
                self._on_change(report)

    def _build_held_trees(self, job_key: int) -> HeldTrees:
        keys = sorted(self._job_trees[job_key], key=lambda key: (key[0], key[1].manifest))
        trees = [(name, self._get_held_tree(name, tree_id)) for name, tree_id in keys]
        unusable = {(name, tree.id.version) for name, tree in trees if not tree.plan}
        uncopied = unusable | {(name, tree.id.version) for name, tree in trees if not tree.is_copied}
        versions = {(name, tree.id.version) for name, tree in trees}
        errors = {name: escape_surrogates(tree.error) for name, tree in trees if tree.error}
        return HeldTrees(job_key, sorted(versions - unusable), sorted(versions - uncopied), errors)


def _list_tree_names(settings: JobSettings) -> list[str]:
    return [SYSTEM] * (not settings.image) + sorted(settings.mounts)
