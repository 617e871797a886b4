"""The trees of one execution: its root before it starts, and afterwards the proof that none of them has changed."""

import os
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from hashlib import sha256
from itertools import takewhile

from msgspec import msgpack

from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import SearchDirectory
from forerun.tools.names import describe_tree, name_large_file, name_proxy
from forerun.tools.sets import Program
from forerun.trees.manifest import Entry
from forerun.trees.versions import SYSTEM
from forerun.worker.command.files import get_version
from forerun.worker.request import ExecutionError
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import BlockingCalls
from forerun.worker.trees.content import hash_large_file, hash_version
from forerun.worker.trees.held import HeldTree, check_copies
from forerun.worker.trees.layout import build_view
from forerun.worker.trees.live import LiveState
from forerun.worker.trees.mounted_files import MountedFiles
from forerun.worker.trees.plans import TreePlan, UnavailableTreeError, format_path
from forerun.worker.trees.programs import describe_program, name_programs
from forerun.worker.trees.scanner import Scan
from forerun.worker.trees.search_listings import Listing
from forerun.worker.trees.search_path import Stubs, list_hidden_directories
from forerun.worker.trees.walk import read_status

MAX_OPENED_FILE_COUNT = 100_000  # Of the large files of one mount, in one execution.
_MAX_STUBS_COUNT = 16
_MAX_CLOCK_SKEW_S = 60.0  # Between the submitting client and a mount's filesystem.

# Returns the entries of the job's other trees for the file at a path of the tree with a name, with their trees' names.
FindCopies = Callable[[str, bytes], Awaitable[list[tuple[str, Entry]]]]
# By a digest of the trees, and by the searched directory. Following the links of /usr/bin would delay every job.
HiddenDirectories = LruCache[tuple[bytes, SearchDirectory], list[SearchDirectory]]


class SharedRoot:
    """What the executions of a job with equal plans and images share. Creating it blocks."""

    def __init__(self, plans: Sequence[TreePlan], image_root: str | None, cache: TreeCache) -> None:
        self._view = build_view(plans, image_root, cache)
        self._root = self._view.build_root()
        for plan in filter(lambda plan: plan.name == SYSTEM, plans):
            binds = {(os.fsdecode(source), os.fsdecode(path)) for source, path in plan.binds}
            count = max((index + 1 for index, bind in enumerate(self._root.binds) if bind in binds), default=0)
            self._root = self._root._replace(system_bind_count=count, system_key=(plan.serial_number,))
        self.mounted_files = MountedFiles(plans, cache)
        self._image_root = image_root
        self._cache = cache
        self._programs: dict[str, Program | None] = {}  # By path in the sandbox.
        self._digest = sha256(msgpack.encode([(plan.name, plan.manifest_digest) for plan in plans])).digest()
        self._stubs = LruCache[frozenset[tuple[SearchDirectory, Listing]], Stubs](_MAX_STUBS_COUNT)

    async def list_hidden_directories(
        self, directories: Iterable[SearchDirectory], known: HiddenDirectories, calls: BlockingCalls
    ) -> set[SearchDirectory]:
        """Return those that searches of directories would read outside the sandbox. Raises TimeoutError."""
        hidden_directories = set[SearchDirectory]()
        for directory in () if self._image_root else directories:
            if (hidden := known.get(key := (self._digest, directory))) is None:
                hidden = known[key] = await calls.run_call(list_hidden_directories, self._view, self._root, directory)
            hidden_directories.update(hidden)
        return hidden_directories

    async def get_stubs(self, listings: dict[SearchDirectory, Listing], calls: BlockingCalls) -> Stubs:
        """Raises OSError."""
        key = frozenset(listings.items())
        if not ((stubs := self._stubs.get(key)) and await check_copies(stubs.copies, calls)):
            stubs = self._stubs[key] = await calls.run_call(self._create_stubs, key)
        return stubs

    async def describe_programs(self, paths: Sequence[str], calls: BlockingCalls) -> dict[str, Program]:
        """Return ToolSet.programs. An image's digest stands for its programs. Raises TimeoutError."""
        if self._image_root:
            return {}
        if new_paths := frozenset(paths).difference(self._programs):
            self._programs |= await calls.run_call(self._describe_paths, new_paths)
        return name_programs([program for path in paths if (program := self._programs[path])])

    def _create_stubs(self, listings: frozenset[tuple[SearchDirectory, Listing]]) -> Stubs:
        return Stubs(dict(listings), self._root, self._view.resolve_path, self._cache)

    def _describe_paths(self, paths: frozenset[str]) -> dict[str, Program | None]:
        return {path: describe_program(path, self._view) for path in paths}


class BoundTree:
    """One tree from the start of an execution on. state is that for which plan was made or confirmed."""

    def __init__(self, tree: HeldTree, plan: TreePlan, state: LiveState, calls: BlockingCalls) -> None:
        self.tree = tree
        self.plan = plan
        self._state = state
        self._calls = calls
        self._positions = tree.live.get_positions() if plan.uses_live_tree else (0, 0)

    async def check_tree(self, submitted_at: float, find_copies: FindCopies) -> dict[str, bytes]:
        """Return the versions of the large files that were opened. Raises ExecutionError after any change."""
        try:
            return await self._check_tree(submitted_at, find_copies)
        except UnavailableTreeError as error:
            raise ExecutionError(ErrorKind.TERMINATED, str(error)) from error
        except OSError as error:
            raise self._build_error(f"is unreadable on this worker: {error}") from error

    async def _check_tree(self, submitted_at: float, find_copies: FindCopies) -> dict[str, bytes]:
        versions = dict[str, bytes]()
        if self.plan.uses_live_tree:
            paths = self._list_opened_large_files(submitted_at - _MAX_CLOCK_SKEW_S)
            if paths:  # Do not hash them in vain.
                await self._check_live_tree()
            if len(paths) > MAX_OPENED_FILE_COUNT:
                reason = f"{len(paths):,} large files were opened; the limit is {MAX_OPENED_FILE_COUNT:,}"
                raise ExecutionError(ErrorKind.TASK_FAILED, f"{describe_tree(self.plan.name)}: {reason}")
            for path in paths:
                versions |= await self._read_large_file(path, await find_copies(self.plan.name, path))
            await self._check_live_tree()
            await self._check_large_files([*paths, *self.plan.large_files])
        if not await check_copies(self.plan.copies, self._calls):
            raise self._build_error("was changed in this worker's cache while the task ran")
        return {tool: version for tool, version in versions.items() if version}

    async def _check_live_tree(self) -> None:
        if self.plan.generation is None:
            return
        state = await self.tree.live.check_tree(self._positions[0])
        if state.generation == self.plan.generation:
            return
        if not (state.scan and self._state.scan and state.scan.id.version == self._state.scan.id.version):
            raise self._build_error("changed while the task ran")
        # Without space for a copy nothing would end the repetitions, so this kind has a limit.
        reason = "was written to while the task ran; mount only what stays unchanged during the job"
        raise self._build_error(reason, ErrorKind.TERMINATED)

    def _list_opened_large_files(self, min_ctime: float) -> list[bytes]:
        """Those changed since min_ctime are added to any others, or else an update of two files could be pinned for
        one of them after the job has finished with the other.
        """
        if not (scan := self._state.scan) or not scan.large_files:
            return []
        if (sources := self.tree.live.list_opened_large_files(self._positions[1])) is None:
            paths = set(scan.large_files)
        elif paths := {source.removeprefix(scan.get_source(b"")) for source in sources} & scan.large_files.keys():
            paths.update(takewhile(lambda path: scan.large_files[path][-1] >= min_ctime * 1e9, scan.large_files))
        return sorted(filter(self.plan.shows_live_file, paths))

    async def _read_large_file(self, path: bytes, copies: list[tuple[str, Entry]]) -> dict[str, bytes]:
        """Return its version under each of its names. Where it is not large, it must have the pinned digest."""
        scan, location, name = self._state.scan, self._state.location, self.plan.name
        assert scan and location
        source, salt = scan.get_source(path), self.tree.live.get_salt(location)
        tools = [name_large_file(name, path)]
        for other_name, entry in copies:
            if entry.is_large:
                tools.append(name_proxy(name, path, name_large_file(other_name, entry.path)))
            elif entry.digest != await self._calls.run_call(hash_version, source, (scan.large_files[path], salt)):
                reason = f"differs from the job's pinned version of {describe_tree(other_name)}"
                raise ExecutionError(ErrorKind.TERMINATED, f"{format_path(name, path)!r} {reason}")
        return dict.fromkeys(tools, await self._calls.run_call(hash_large_file, source, salt, False))

    async def _check_large_files(self, paths: list[bytes]) -> None:
        def list_changed_paths(scan: Scan) -> list[bytes]:
            return [path for path in paths if get_version(read_status(scan.get_source(path))) != scan.large_files[path]]

        scan = self._state.scan
        if scan and paths and (changed_paths := await self._calls.run_own_call(partial(list_changed_paths, scan))):
            await self.tree.live.scan_tree(time.monotonic())
            path = format_path(self.plan.name, changed_paths[0])
            raise self._build_error(f"was written to while the task ran, at {path!r}", ErrorKind.TERMINATED)

    def _build_error(self, reason: str, kind: ErrorKind = ErrorKind.MOUNT_CHANGED) -> ExecutionError:
        self.tree.discard_plan(self.plan)
        return ExecutionError(kind, f"{describe_tree(self.plan.name)} {reason}")
