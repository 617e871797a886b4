"""Observes the tools around each execution, and on request. A worker knows no pins: schedulers compare its reports."""

import asyncio
import logging
import os
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing
from functools import cached_property, partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from forerun.job.format.spec import CommandSpec, ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.sink.records import CommandRecord
from forerun.tools import names
from forerun.tools.names import ABSENT, VERSION_BYTES, describe_tool
from forerun.tools.sets import ToolSet, encode_tool_set
from forerun.tools.words import list_words
from forerun.worker.host.monitor import HostPrograms
from forerun.worker.host.programs import describe_program, hash_file
from forerun.worker.host.resolver import ProgramResolver, Resolution
from forerun.worker.host.scripts import ReadFile, ScriptWords
from forerun.worker.listings import find_changed_path
from forerun.worker.mounts.monitor import MountMonitor
from forerun.worker.mounts.scanner import MountScanner, MountState
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.watcher import Watcher
from forerun.worker.request import ExecutionError, ExecutionRequest

logger = logging.getLogger(__name__)

MAX_OPENED_FILE_COUNT = 100_000  # Of the large files of one mount, in one execution.
_MAX_CLOCK_SKEW_S = 60.0  # Between the submitting client and a mount's filesystem.
_REHASH_REPEAT_COUNTS = frozenset(2 * 8**power for power in range(8))  # A lasting difference may be a misread, or real.


class _GuardedMount(NamedTuple):
    monitor: MountMonitor
    state: MountState  # Before the execution.
    open_position: int


class ToolGuard:
    """The tools of one execution."""

    def __init__(self, request: ExecutionRequest, mounts: dict[str, _GuardedMount], resolver: ProgramResolver) -> None:
        self.is_checked = False
        self._request = request
        self._mounts = mounts
        self._resolver = resolver
        self._words: set[str] = set()
        self._resolution: Resolution | None = None
        self._tools = ToolSet()
        self._stamps: list[bytes] = []

    async def record_programs(self, words: set[str]) -> None:
        self._words = words
        self._resolution = await self._resolve_programs() if self._words else None

    async def check_tools(self) -> None:
        """Raise ExecutionError unless the command, which has ended, saw one version of each tool."""
        self.is_checked = True
        versions = {}
        for path, (monitor, first_state, open_position) in self._mounts.items():
            _check_mount(path, state := await monitor.read_state(), first_state)
            if state.snapshot.large_files and (paths := monitor.list_opened_files(open_position)) != []:
                min_ctime = self._request.submitted_at - _MAX_CLOCK_SKEW_S
                digests, state = await monitor.hash_large_files(state, paths, min_ctime)
                _check_mount(path, state, first_state)
                if len(digests) > MAX_OPENED_FILE_COUNT:
                    reason = f"{len(digests):,} large files were opened; the limit is {MAX_OPENED_FILE_COUNT:,}"
                    raise ExecutionError(ErrorKind.TASK_FAILED, f"mount {path!r}: {reason}", is_inconclusive=True)
                versions.update({names.name_large_file(path, suffix): digest for suffix, digest in digests.items()})
            versions[path] = state.fingerprint
            self._stamps.append(state.stamp if state.stamp == first_state.stamp else b"changed")
        self._tools = ToolSet(versions)
        if self._resolution:
            before, after = self._resolution, await self._resolve_programs()
            if before.versions != after.versions:
                tool = min(before.versions.items() ^ after.versions.items())[0]
                raise ExecutionError(ErrorKind.TERMINATED, f"the {describe_tool(tool)} changed while the task ran")
            self._tools = ToolSet(versions | before.versions, await asyncio.shield(before.programs))

    def complete_record(self, record: CommandRecord | None) -> CommandRecord | None:
        """Return record with what check_tools has found."""
        return record and replace(record, mount_stamps=tuple(self._stamps), tool_set=encode_tool_set(self._tools))

    async def _resolve_programs(self) -> Resolution:
        mounts = {os.fsdecode(each.state.snapshot.root): each.state.fingerprint for each in self._mounts.values()}
        return await self._resolver.resolve_words(self._words, self._request.settings, mounts)


class ToolObserver:
    """Fingerprints leave out private_paths. What was hashed of the mounts is saved below directory."""

    def __init__(self, directory: Path, private_paths: list[Path]) -> None:
        self._directory = directory
        self._private_paths = private_paths
        self._resources = ExitStack()
        self._threads = DaemonThreadPool()
        self._monitors: dict[str, MountMonitor] = {}
        self._resolver = ProgramResolver(self._threads)
        self._script_words = ScriptWords(self._threads)
        self.host_programs = HostPrograms(private_paths, lambda: self._watcher)

    async def read_versions(self, tools: list[str], repeat_count: int) -> dict[str, bytes]:
        """Answer GetToolVersions."""
        is_rehash, versions = repeat_count in _REHASH_REPEAT_COUNTS, {}
        for tool in tools:
            if names.is_mount(tool) and (is_rehash or not repeat_count):
                self._get_monitor(tool).request_scan(is_rehash)
            try:
                versions[tool] = await self._read_version(tool, is_rehash)
            except OSError as error:
                logger.warning("cannot read the %s: %s", describe_tool(tool), error)
                versions[tool] = ABSENT
        if is_rehash:
            self._resolver.clear_cache()
        for path in [path for path, monitor in self._monitors.items() if monitor.is_idle]:
            self._monitors.pop(path).close()
        return versions

    @asynccontextmanager
    async def guard_tools(
        self, request: ExecutionRequest, scripts: list[ExternalFile], read_file: ReadFile
    ) -> AsyncIterator[ToolGuard]:
        """The caller awaits check_tools before it accepts a result. A change also replaces an error of the block."""
        with ExitStack() as recordings:
            mounts = {}
            for path in sorted(set(request.settings.mounts)) if isinstance(request.spec, CommandSpec) else ():
                monitor = self._get_monitor(path)
                _check_mount(path, state := await monitor.read_recent_state(), state)
                mounts[path] = _GuardedMount(monitor, state, recordings.enter_context(monitor.record_opens()))
            request.mount_links = {path: mount.monitor.links for path, mount in mounts.items()}
            guard = ToolGuard(request, mounts, self._resolver)
            if isinstance(request.spec, CommandSpec) and not request.settings.image:
                words = list_words("\n".join([request.spec.command, *request.settings.environment.values()]))
                versions = {path: mount.state.fingerprint for path, mount in mounts.items()}
                await guard.record_programs(await self._script_words.expand_words(words, scripts, read_file, versions))
            try:
                yield guard
            except (ExecutionError, OSError) as error:
                if not guard.is_checked:
                    await guard.check_tools()
                    if isinstance(error, ExecutionError):
                        error.command = guard.complete_record(error.command)
                raise

    def close(self) -> None:
        for monitor in self._monitors.values():
            monitor.close()
        self._resources.close()

    async def _read_version(self, tool: str, is_rehash: bool) -> bytes:
        if names.is_mount(tool):
            return (await self._get_monitor(tool).read_state()).fingerprint
        if (path := tool.removeprefix(names.PROGRAM)) != tool:
            return (await self._threads.start_call(partial(describe_program, path, "", is_rehash))).versions[tool]
        if (path := tool.removeprefix(names.LIBRARY)) != tool:
            return (await self._threads.start_call(partial(hash_file, path, is_rehash)))[:VERSION_BYTES]
        if tool.startswith(names.LARGE_FILE):
            path, suffix = names.split_large_file(tool)
            if (state := await (monitor := self._get_monitor(path)).read_state()).error:
                return ABSENT
            digests, _ = await monitor.hash_large_files(state, [state.snapshot.root + suffix], is_rehash=is_rehash)
            return digests.get(suffix, ABSENT)
        if (path := tool.removeprefix(names.STAMP)) != tool:
            return (await self._get_monitor(path).read_state()).stamp
        if tool == names.HOST_PROGRAMS:
            return await self.host_programs.read_fingerprint()
        subject, *earlier_answers = tool.removeprefix(names.CHANGE).split("\0")
        earlier_digests = {bytes.fromhex(each)[:VERSION_BYTES] for each in earlier_answers}
        digest = (await self._read_version(subject, False))[:VERSION_BYTES]
        return await self._threads.start_call(partial(find_changed_path, subject, earlier_digests, digest))

    @cached_property
    def _watcher(self) -> Watcher:
        return self._resources.enter_context(closing(Watcher()))

    @cached_property
    def _large_file_watcher(self) -> Watcher:
        return self._resources.enter_context(closing(Watcher()))

    def _get_monitor(self, path: str) -> MountMonitor:
        if path not in self._monitors:
            digests_path = self._directory / sha256(path.encode()).hexdigest()
            scanner = MountScanner(path, self._private_paths, digests_path, self._watcher, self._large_file_watcher)
            self._monitors[path] = MountMonitor(scanner, self._threads)
        return self._monitors[path]


def _check_mount(path: str, state: MountState, first_state: MountState) -> None:
    if state.error:
        raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} is unreadable on this worker: {state.error}")
    if state.fingerprint != first_state.fingerprint:
        raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} changed while the task ran")
    if state.generation != first_state.generation:  # No pin would end its repetitions, so its kind has a limit.
        message = f"mount {path!r} was written to while the task ran; mount only what stays unchanged during the job"
        raise ExecutionError(ErrorKind.TERMINATED, message)
