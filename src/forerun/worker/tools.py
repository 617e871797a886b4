"""Observes the tools around each execution, and on request. A worker knows no pins: schedulers compare its reports."""

import asyncio
import logging
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager, closing
from functools import cached_property, partial
from pathlib import Path

from msgspec.structs import replace

from forerun.host_cache import get_cache_root
from forerun.job.format.paths import normalize_mount
from forerun.job.format.spec import CommandSpec, JobSettings
from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.sandbox.path_recorder import Trace
from forerun.sandbox.program_recorder import ProgramTrace
from forerun.sink.records import CommandRecord
from forerun.tools import names
from forerun.tools.installation import is_installed
from forerun.tools.names import ABSENT, VERSION_BYTES, describe_tool
from forerun.tools.sets import Program, ToolSet, encode_tool_set
from forerun.worker.command.sandbox import list_host_roots
from forerun.worker.host.mount_table import MountTable
from forerun.worker.host.scan import HostPrograms
from forerun.worker.host.used_files import TraceReader, build_change_error, read_program_directories, read_program_files
from forerun.worker.host.versions import read_host_version
from forerun.worker.listings import find_changed_path
from forerun.worker.mounts.calls import BlockingCalls
from forerun.worker.mounts.content import hash_large_file
from forerun.worker.mounts.layout import is_inside
from forerun.worker.mounts.scanner import MountScanner
from forerun.worker.mounts.snapshot import MountSnapshot
from forerun.worker.mounts.watcher import Watcher
from forerun.worker.request import ExecutionError, ExecutionRequest

logger = logging.getLogger(__name__)

MAX_OPENED_FILE_COUNT = 100_000  # Of the large files of one mount, in one execution.
MAX_SNAPSHOT_AGE_S = 1.0  # Before an execution. The check after it finds a change in that time.
_MOUNT_IDLE_TIMEOUT_S = 3600.0
_MAX_CONFIRMED_ANSWER_COUNT = 64
_MAX_QUERIED_PROGRAM_COUNT = 100_000
_MAX_CLOCK_SKEW_S = 60.0  # Between the submitting client and a mount's filesystem.
_REHASH_REPEAT_COUNTS = frozenset(2 * 8**power for power in range(8))  # A lasting difference may be a misread, or real.

# Raises ExecutionError unless a command, which has ended, saw one version of each tool. Adds those to its record.
CheckTools = Callable[[CommandRecord | None], Awaitable[CommandRecord | None]]


class ToolObserver:
    """Fingerprints leave out private_paths, and the cache to which their own scans write."""

    def __init__(self, private_paths: list[Path], can_trace: Callable[[], Awaitable[bool]]) -> None:
        self._can_trace = can_trace
        self._private_paths = [*private_paths, get_cache_root()]
        self._resources = ExitStack()
        self._calls = BlockingCalls()
        self._scanners: dict[str, MountScanner] = {}
        self._mount_roots: dict[str, bytes] = {}  # The real path of each mount at its last answer.
        self._used_mounts = Counter[str]()  # The number of executions.
        self._confirmed_answers = LruCache[int, bool](_MAX_CONFIRMED_ANSWER_COUNT)  # By hash.
        self._queried_programs = LruCache[int, set[str]](_MAX_QUERIED_PROGRAM_COUNT, len)  # By job.
        self.host_programs = HostPrograms(self._private_paths, self._calls, lambda: self._watcher)

    async def read_versions(self, tools: list[str], repeat_count: int, job_key: int = 0) -> dict[str, bytes]:
        """Answer GetToolVersions."""
        if programs := {tool for tool in tools if tool.startswith(names.PROGRAM_FILE)}:
            self._queried_programs[job_key] = programs.union(self._queried_programs.get(job_key) or ())
        is_rehash, versions = repeat_count in _REHASH_REPEAT_COUNTS, dict.fromkeys(tools, ABSENT)
        for tool in sorted(tools, key=names.INSTALLATION.__ne__):
            if names.is_mount(tool) and (is_rehash or not repeat_count):
                self._get_scanner(tool).request_scan(is_rehash)
            try:
                versions[tool] = await self._read_version(tool, is_rehash, is_rehash or not repeat_count)
            except OSError as error:
                logger.warning("cannot read the %s: %s", describe_tool(tool), error)
        if names.INSTALLATION in versions and any(map(is_installed, versions)):
            await self._confirm_installation(versions)
        for path, scanner in list(self._scanners.items()):
            if not self._used_mounts[path] and time.monotonic() > scanner.read_at + _MOUNT_IDLE_TIMEOUT_S:
                self._scanners.pop(path).close()
        return versions

    @asynccontextmanager
    async def guard_tools(self, request: ExecutionRequest) -> AsyncIterator[CheckTools]:
        """The caller awaits the check before it accepts a result. A change also replaces an error of the block."""
        spec, settings = request.spec, request.settings
        scanners = {path: self._get_scanner(path) for path in sorted(settings.mounts) if isinstance(spec, CommandSpec)}
        snapshots = {path: await scanner.read_snapshot(MAX_SNAPSHOT_AGE_S) for path, scanner in scanners.items()}
        for path, snapshot in snapshots.items():
            _check_mount(path, snapshot, snapshot)
        open_position = self._large_file_watcher.read_events() if scanners else 0
        request.set_mount_links({path: snapshot.links for path, snapshot in snapshots.items()})
        is_checked, started_ns, host_mounts = False, time.time_ns(), self._mount_table.list_mounts()

        async def check_mounts() -> tuple[dict[str, bytes], list[bytes]]:
            versions, stamps = {}, []
            for path, scanner in scanners.items():
                opened_paths = self._large_file_watcher.list_opened_files(scanner.large_file_watches, open_position)
                if opened_paths is None:  # Do not hash every large file in vain.
                    _check_mount(path, await scanner.read_snapshot(), snapshots[path])
                suffixes = snapshots[path].select_large_files(opened_paths, request.submitted_at - _MAX_CLOCK_SKEW_S)
                if len(suffixes) > MAX_OPENED_FILE_COUNT:
                    reason = f"{len(suffixes):,} large files were opened; the limit is {MAX_OPENED_FILE_COUNT:,}"
                    raise ExecutionError(ErrorKind.TASK_FAILED, f"mount {path!r}: {reason}", is_inconclusive=True)
                for suffix in suffixes:
                    if digest := await self._hash_large_file(snapshots[path], suffix, False):
                        versions[names.name_large_file(path, suffix)] = digest
                versions |= await self._read_proxies(path, snapshots[path].root, suffixes, settings)
                _check_mount(path, snapshot := await scanner.read_snapshot(), snapshots[path])
                versions[path] = snapshot.fingerprint
                stamps.append(snapshot.stamp if snapshot.stamp == snapshots[path].stamp else b"changed")
            return versions, stamps

        async def check_tools(record: CommandRecord | None) -> CommandRecord | None:
            nonlocal is_checked
            is_checked = True
            try:  # It reads the mounted programs that ran, so the mounts are checked afterwards.
                host_tools = await self._observe_host(request, record, started_ns, host_mounts) if record else ToolSet()
            except (ExecutionError, OSError):
                await check_mounts()
                raise
            versions, stamps = await check_mounts()
            tool_set = encode_tool_set(ToolSet(versions | host_tools.versions, host_tools.programs))
            return record and replace(record, mount_stamps=tuple(stamps), tool_set=tool_set)

        self._used_mounts.update(scanners.keys())
        try:
            yield check_tools
        except (ExecutionError, OSError) as error:
            if not is_checked and isinstance(error, ExecutionError):
                error.set_report(str(error), await check_tools(error.command))
            elif not is_checked:
                await check_tools(None)
            raise
        finally:
            self._used_mounts.subtract(scanners.keys())

    def close(self) -> None:
        self._resources.close()

    async def _observe_host(
        self, request: ExecutionRequest, record: CommandRecord, started_ns: int, host_mounts: set[tuple[str, str, str]]
    ) -> ToolSet:
        """Return what the command has used of its host. Raises ExecutionError if that has changed since started_ns."""
        settings = request.settings
        if settings.image or request.trace is None:
            return ToolSet()
        versions, programs = dict[str, bytes](), dict[str, Program]()
        if trace := Trace(*request.trace) if request.trace and settings.confined else None:
            key_paths = [path for links in request.mount_links.values() for path in links.cluster_keys or ()]
            masked_paths = [*self._private_paths, *key_paths]
            arguments = (
                list_host_roots(),
                settings.mounts,
                masked_paths,
                started_ns,
                request.list_unlisted_directories(),
            )
            checked_mounts = None
            while checked_mounts != (checked_mounts := self._mount_table.list_mounts()):
                reader = TraceReader(trace, *arguments, {point for _, _, point in host_mounts ^ checked_mounts})
                versions, programs = await self._calls.run_call(reader.read_tools)
            if settings.image_summaries:  # A task with an image pins the host's files only through its mounts.
                paths = await self._calls.run_call(partial(_list_used_paths, versions))
                versions |= await self._read_proxies("", b"", paths, settings)
        if settings.confined:
            versions[names.TRACING] = names.TRACING_VERSION if trace else ABSENT
        else:
            versions |= await self._calls.run_call(read_program_directories, _list_search_paths(settings), started_ns)
            if request.trace:
                program_trace, mounts = ProgramTrace(*request.trace), map(normalize_mount, settings.mounts)
                roots = (*list_host_roots(), *mounts, *map(str, self._private_paths))
                versions |= await self._calls.run_call(partial(read_program_files, program_trace, roots, started_ns))
            if not (request.trace and program_trace.is_complete):  # It may have used any program of the other steps.
                for tool in sorted(self._queried_programs.get(request.job_key) or ()):
                    if version := await self._read_version(tool, False):
                        versions.setdefault(tool, version)
        if not (trace and trace.is_complete):
            if not record.tools or record.tools != await self.host_programs.read_fingerprint():
                raise build_change_error(names.INSTALLATION)
            versions[names.INSTALLATION] = record.tools[:VERSION_BYTES]
        return ToolSet(versions, programs)

    async def _read_proxies(
        self, path: str, outer_root: bytes, suffixes: list[bytes], settings: JobSettings
    ) -> dict[str, bytes]:
        """Return what covers the files at suffixes in the other tasks' mounts that lie in the mount at path.

        outer_root is its real path. Both are empty for files of the host. A directory's first mount stands for all.
        """
        versions, covered_roots = {}, set()
        for mount in sorted(set(settings.task_mounts).difference(settings.mounts)) if suffixes else ():
            root = self._mount_roots.get(mount) or os.fsencode(normalize_mount(mount))
            if root in covered_roots or not (root + b"/").startswith(outer_root + b"/"):
                continue
            prefix = root.removeprefix(outer_root)
            if not (
                inner_suffixes := [each[len(prefix) :] for each in suffixes if (each + b"/").startswith(prefix + b"/")]
            ):
                continue
            if (inner := await self._get_scanner(mount).read_snapshot()).root != root:
                continue
            covered_roots.add(root)
            versions[names.name_proxy(path, prefix, mount)] = inner.fingerprint
            for suffix in inner.large_files.keys() & inner_suffixes:
                if digest := await self._hash_large_file(inner, suffix, False):
                    versions[names.name_proxy(path, prefix + suffix, names.name_large_file(mount, suffix))] = digest
        return versions

    async def _confirm_installation(self, versions: dict[str, bytes]) -> None:
        """Make INSTALLATION, which was read first, ABSENT if it has changed while the other versions were read."""
        if self._confirmed_answers.get(key := hash(frozenset(versions.items()))):
            return
        if (await self.host_programs.read_fingerprint())[:VERSION_BYTES] == versions[names.INSTALLATION]:
            self._confirmed_answers[key] = True
        else:
            versions[names.INSTALLATION] = ABSENT

    async def _hash_large_file(self, snapshot: MountSnapshot, suffix: bytes, is_rehash: bool) -> bytes:
        return await self._calls.run_call(hash_large_file, snapshot.root + suffix, snapshot.image_id, is_rehash)

    async def _read_version(self, tool: str, is_rehash: bool, needs_scan: bool = False) -> bytes:
        if names.is_mount(tool := names.resolve_proxy(tool)):
            snapshot = await self._get_scanner(tool).read_snapshot()
            self._mount_roots[tool] = snapshot.root
            return snapshot.fingerprint
        if tool.startswith(names.LARGE_FILE):
            path, suffix = names.split_large_file(tool)
            snapshot = await self._get_scanner(path).read_snapshot()
            return (
                await self._hash_large_file(snapshot, suffix, is_rehash) if suffix in snapshot.large_files else ABSENT
            )
        if (path := tool.removeprefix(names.STAMP)) != tool:
            return (await self._get_scanner(path).read_snapshot()).stamp
        if (path := tool.removeprefix(names.ALIASES)) != tool:  # The query names the mount first.
            return names.encode_aliases(self._get_scanner(path).aliases)
        if tool.startswith(names.HOST_KINDS):
            return await self._calls.run_call(read_host_version, tool, is_rehash)
        if tool == names.TRACING:
            return names.TRACING_VERSION if await self._can_trace() else ABSENT
        if tool == names.INSTALLATION:
            scan = self.host_programs.read_fingerprint() if needs_scan else self.host_programs.get_current_scan()
            return (await asyncio.shield(scan))[:VERSION_BYTES]
        if tool == names.HOST_PROGRAMS:
            return await self.host_programs.read_fingerprint()
        if not tool.startswith(names.CHANGE):  # A result of an earlier release has named it.
            return ABSENT
        subject, *earlier_answers = tool.removeprefix(names.CHANGE).split("\0")
        earlier_digests = frozenset(bytes.fromhex(each)[:VERSION_BYTES] for each in earlier_answers)
        digest = (await self._read_version(subject, False))[:VERSION_BYTES]
        return await self._calls.run_call(find_changed_path, subject, earlier_digests, digest)

    @cached_property
    def _mount_table(self) -> MountTable:
        return self._resources.enter_context(closing(MountTable()))

    @cached_property
    def _watcher(self) -> Watcher:
        return self._resources.enter_context(closing(Watcher()))

    @cached_property
    def _large_file_watcher(self) -> Watcher:
        return self._resources.enter_context(closing(Watcher()))

    def _get_scanner(self, path: str) -> MountScanner:
        if path not in self._scanners:
            watchers = self._watcher, self._large_file_watcher
            self._scanners[path] = MountScanner(path, self._private_paths, *watchers, self._calls)
        return self._scanners[path]


def _list_used_paths(versions: dict[str, bytes]) -> list[bytes]:
    """Return the host's existing files and listed directories. A failed search of PATH has none. Blocks."""
    tools = (names.split_host_tool(tool) for tool, version in versions.items() if version != ABSENT)
    return [
        os.fsencode(path)
        for kind, path in tools
        if kind == names.DIRECTORY or (kind == names.FILE and os.path.isfile(path))
    ]


def _list_search_paths(settings: JobSettings) -> tuple[str, ...]:
    """Return the directories with programs and libraries that no fingerprint covers."""
    paths = {path for name in ("PATH", "LD_LIBRARY_PATH") for path in settings.environment.get(name, "").split(":")}
    covered_paths = (*list_host_roots(), *map(normalize_mount, settings.mounts))
    directories = map(normalize_mount, filter(os.path.isabs, paths))
    return tuple(sorted(path for path in directories if not is_inside(path, *covered_paths)))


def _check_mount(path: str, snapshot: MountSnapshot, first_snapshot: MountSnapshot) -> None:
    if snapshot.error:
        raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} is unreadable on this worker: {snapshot.error}")
    if snapshot.fingerprint != first_snapshot.fingerprint:
        raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} changed while the task ran")
    if snapshot.generation != first_snapshot.generation:  # No pin would end its repetitions, so its kind has a limit.
        message = f"mount {path!r} was written to while the task ran; mount only what stays unchanged during the job"
        raise ExecutionError(ErrorKind.TERMINATED, message)
