"""Runs commands. This process only plans an execution: its supervisor stages, runs, hashes and deletes the files."""

import asyncio
import logging
import os
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager
from pathlib import Path

from msgspec.structs import astuple

from forerun.blocking import raise_if_cancelled, run_blocking
from forerun.errors import ForerunError
from forerun.gpus import GpuDriver
from forerun.images.unpack import Image
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.spec import SANDBOX_VERSION, CommandSpec, ExternalFile, JobSettings, list_output_rules
from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.normalize.names import DIRECTORY_ORDER
from forerun.outputs import FileSet, OutputFile
from forerun.sandbox.directory import measure_tree, remove_tree
from forerun.sandbox.launcher import Launcher, SupervisorConnection
from forerun.sandbox.protocol import SHELL, Entry, Launch, ProcessResult
from forerun.sandbox.root import list_root_entries
from forerun.sandbox.search_paths import list_declared_directories
from forerun.sandbox.trees import create_tree
from forerun.sink.records import CommandRecord
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.cache.disk import DiskSpaceError
from forerun.worker.command.copy_policy import CopyPolicy
from forerun.worker.command.corruption import corrupt_files
from forerun.worker.command.devices import add_driver, lock_gpus
from forerun.worker.command.disk_shares import DiskClaim, DiskShares
from forerun.worker.command.entrypoint import WRAPPER_ENTRY, check_script_success, list_entrypoint_arguments
from forerun.worker.command.environment import build_environment
from forerun.worker.command.failure import classify_failure, format_failure
from forerun.worker.command.filters import filter_outputs
from forerun.worker.command.images import hold_image, list_image_entries
from forerun.worker.command.layout import DIRECTORY_MODE, FILE_MODES, DirectoryLayout
from forerun.worker.command.redirected_log import append_redirected_log
from forerun.worker.command.shared_trees import SharedTree, SharedTrees
from forerun.worker.command.shell import replace_script
from forerun.worker.command.staging import TASK_DIRECTORY, WORKING_DIRECTORY, Stager, Staging, StagingMethod
from forerun.worker.command.startup import StartupWindow
from forerun.worker.command.trial import (
    TRIAL_ENTRIES,
    TRIAL_SCRIPT,
    build_trial_root,
    build_unavailable_error,
    list_candidate_methods,
)
from forerun.worker.request import ExecutionError, ExecutionRequest, ProducedOutput

logger = logging.getLogger(__name__)

IDLE_TIMEOUT_S = 10.0  # For the processes that outlive a script.

_MAX_SHARING_JOB_COUNT = 1000
_MAX_STEP_COUNT = 10_000
_SCRIPT_NAME = f"{TASK_DIRECTORY}/command.sh"
_INPUT_LIST_NAME = f"{TASK_DIRECTORY}/inputs.txt"


class _SharedWriteError(Exception):
    """The command may have noticed that a file was shared."""


class _NewStubsError(Exception):
    """The command was about to search a directory whose stubs its root has only now."""


class _CopyRefusedError(Exception):
    """The disk refused optional copies for which it had reported free space, as it does under a quota."""


class CommandRunner:
    """The commands of one worker have directories below root."""

    def __init__(self, cache: BlobCache, root: Path, cluster_id: str) -> None:
        self.startup_window = StartupWindow()
        self._cache = cache
        self._root = root
        self._trees = SharedTrees(cache.directory, root)
        self._stager = Stager(cache, self._trees, cluster_id)
        self._disk_shares = DiskShares(cache)
        self._sharing_jobs = LruCache[int, bool](_MAX_SHARING_JOB_COUNT)  # Those that had a _CopyRefusedError.
        self._changed_suffixes = LruCache[tuple[int, int], set[str]](_MAX_STEP_COUNT)  # By job and step.
        self._launchers = {has_network: Launcher(root, has_network) for has_network in (False, True)}
        self._method: StagingMethod | None = None
        self._method_lock = asyncio.Lock()
        self._needs_overlay = False  # Files of a noexec filesystem can be executed only through one.

    async def choose_method(self) -> StagingMethod:
        """Return the first method that passes its trial, which then stays. Raises ExecutionError if there is none."""
        async with self._method_lock:
            self._method = self._method or await self._try_methods()
            return self._method

    async def hold_image(self, archive: ExternalFile, holds: AsyncExitStack) -> Image:
        """The caller holds archive in the cache."""
        return await hold_image(self._cache, self._trees, archive, holds)

    @asynccontextmanager
    async def run_task(
        self, request: ExecutionRequest, layouts: list[DirectoryLayout], method: StagingMethod
    ) -> AsyncIterator[ProducedOutput]:
        """The caller holds what Stager.stage_files needs. After a success, leaving the context does not suspend."""
        if (suffixes := self._changed_suffixes.get(step_key := (request.job_key, request.step))) is None:
            suffixes = self._changed_suffixes[step_key] = set()
        policy = CopyPolicy(suffixes, expects_every_change=bool(request.shell_fds))  # A shell is never repeated.
        while True:
            if self._disk_shares.is_blamed(claim := DiskClaim(request.job_key, request.spec.id)):
                policy.disable_optional_copies()  # A task that has filled the disk may fit without copies.
            if self._sharing_jobs.get(request.job_key):  # Each refusal stops the other commands on the disk.
                policy.disable_optional_copies()
            policy.set_disk_share(self._disk_shares.get_share(claim))
            try:
                async with AsyncExitStack() as holds:
                    yield await self._run_command(request, layouts, method, policy, claim, holds)
                self._disk_shares.record_success(claim)
                return
            except (_SharedWriteError, _NewStubsError, _CopyRefusedError):
                pass
            except ExecutionError as error:
                if error.kind is not ErrorKind.OUT_OF_SPACE:
                    raise
                await self._trees.remove_unused_trees(is_forced=True)
                if isinstance(error, DiskSpaceError):
                    raise
                can_blame_task = self._disk_shares.record_full_disk(claim)
                if not (policy.has_optional_copies and claim.used_space and self._disk_shares.is_blamed(claim)):
                    raise self._cache.disk.build_full_error(
                        str(error),
                        can_blame_task=can_blame_task,
                        needed_bytes=claim.used_space[0] if claim.used_space else 0,
                    ) from error
            finally:
                self._disk_shares.release_claim(claim)

    async def close(self) -> None:
        """The caller has ended its executions."""
        await asyncio.gather(*(launcher.close() for launcher in self._launchers.values()))
        await self._trees.close()
        await run_blocking(remove_tree, self._root)

    async def _run_command(
        self,
        request: ExecutionRequest,
        layouts: list[DirectoryLayout],
        method: StagingMethod,
        policy: CopyPolicy,
        claim: DiskClaim,
        holds: AsyncExitStack,
    ) -> ProducedOutput:
        """The supervisor deletes the execution's files when holds closes."""
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        shell_fds = request.shell_fds
        result, driver, started_at = None, None, 0.0
        try:
            driver = await lock_gpus(request, holds) if request.units else None
            preparation = holds.enter_context(ExitStack())
            staging = await self._stager.stage_files(request, layouts, method, policy, holds, preparation)
            supervisor = await self._take_supervisor(spec.network, shell_fds, holds)
            launch = await self._build_launch(
                request, method, directory := supervisor.directory, staging, holds, driver
            )
            launch = add_driver(launch, driver) if driver else launch
            result = await supervisor.prepare_command(replace_script(launch, shell_fds[0]) if shell_fds else launch)
            preparation.close()
            if (
                result
                and policy.has_optional_copies
                and classify_failure(result, launch).kind is ErrorKind.OUT_OF_SPACE
            ):
                self._sharing_jobs[request.job_key] = True
                raise _CopyRefusedError
            if result is None:
                result = await self._run_script(supervisor, request, claim)
                started_at = time.time() - result.duration_s
                request.set_programs(result.programs + result.followed_links)
                if result.outcome == "shared-write":
                    policy.record_changes(result.written_paths)
                    raise _SharedWriteError
                # A deleted shared file enlarges its directory, which `tar --remove-files` takes for a change.
                if result.outcome == "exited" and policy.record_deletions(result.deleted_paths):
                    raise _SharedWriteError
                if not (_is_final(result) or (result.outcome == "disk-full" and policy.has_optional_copies)):
                    request.slot.release()
                await self.startup_window.wait_until_passed(request.slot)
            if shell_fds and result.outcome == "exited" and result.exit_status is not None:
                return ProducedOutput(bytes([result.exit_status]), {})
            if _has_succeeded(result):
                check_script_success(launch)
                result = await supervisor.collect_outputs(result)
            if not _has_succeeded(result):
                if result.outcome == "no-sandbox":  # Another program may have deleted a layer.
                    self._trees.retire_trees()
                elif result.outcome == "disk-full":
                    byte_count, entry_count = await run_blocking(measure_tree, directory)
                    byte_count = max(byte_count + result.freed_bytes, result.refused_bytes)
                    claim.record_usage(byte_count, entry_count, result.is_over_quota)
                result = await run_blocking(append_redirected_log, result, spec.command, launch)
                raise classify_failure(result, launch)
            files = [OutputFile(*fields) for fields in result.files]
            if request.settings.filters:
                files = await run_blocking(filter_outputs, files, directory, request, layouts)
            if request.corruption:
                files = await run_blocking(corrupt_files, files, directory, request.corruption)
        except ExecutionError as error:
            if result and _has_succeeded(result):
                result = await run_blocking(append_redirected_log, result, spec.command, launch)
            record = _create_record(request, result, driver) if result else None
            error.set_report(format_failure(str(error), spec.command, result), record)
            raise
        blob_paths = {file.digest: directory / file.digest.hex() for file in files if file.data is None}
        return ProducedOutput(FileSet(files, spec.id), blob_paths, _create_record(request, result, driver, started_at))

    async def _run_script(
        self, supervisor: SupervisorConnection, request: ExecutionRequest, claim: DiskClaim
    ) -> ProcessResult:
        """Releases the slot if the result _is_final. It passes to the next script within one callback of the loop."""
        slot = request.slot

        def start_script() -> None:
            supervisor.start_step(lambda result: slot.release() if _is_final(result) else None)

        slot.set_grant_callback(lambda: None if self._disk_shares.get_share(claim) else start_script())
        await slot.acquire()
        with slot.report_blocked():
            await self._disk_shares.acquire_claim(claim)
        with self.startup_window.track_command():
            if not supervisor.is_busy:
                start_script()
            while (result := await supervisor.wait_for_result()).outcome == "search-path":
                if request.add_stubs and await request.add_stubs(result.search_directories):
                    raise _NewStubsError
                start_script()
            return result

    async def _take_supervisor(
        self, has_network: bool, shell_fds: list[int], holds: AsyncExitStack
    ) -> SupervisorConnection:
        try:
            return await self._launchers[has_network].take_supervisor(shell_fds, holds)
        except ForerunError as error:
            raise build_unavailable_error(str(error)) from error

    async def _build_launch(
        self,
        request: ExecutionRequest,
        method: StagingMethod,
        directory: Path,
        staging: Staging,
        holds: AsyncExitStack,
        driver: GpuDriver | None = None,
    ) -> Launch:
        spec, settings = request.spec, request.settings
        assert isinstance(spec, CommandSpec)
        entries: list[Entry] = [
            (TASK_DIRECTORY, DIRECTORY_MODE, b"", None),
            (_SCRIPT_NAME, FILE_MODES[False], spec.command.encode(), None),
            *(staging.entries or [(WORKING_DIRECTORY, DIRECTORY_MODE, b"", None)]),
        ]
        input_ids = [value.task_id for value in request.inputs if isinstance(value, FileSet)]
        # With a newline in an id, the list would name other paths. A command that needs it then fails instead.
        if not any("\n" in each for each in input_ids):
            input_list = "".join(f"{INPUTS_DIRECTORY}/{each}\n" for each in input_ids)
            entries.append((_INPUT_LIST_NAME, FILE_MODES[False], input_list.encode(), None))
        image = await self.hold_image(settings.image, holds) if settings.image else None
        layers, root = staging.layers, request.root
        if image:
            entries += await run_blocking(list_image_entries, image)
            layers = [*layers, os.path.relpath(image.root, self._root)] if method.has_overlay else []
        else:
            entries += list_root_entries(root)
            if self._needs_overlay and method.has_overlay and not layers:
                layers = [await self._hold_layer((), holds)]
        arguments = [image.shell if image else SHELL, "-euo", "pipefail", f"/{_SCRIPT_NAME}"]
        environment = build_environment(request, image, f"/{_INPUT_LIST_NAME}", driver)
        if image and (environment.setup_script or (image.entrypoint and settings.entrypoint)):
            arguments[:0] = list_entrypoint_arguments(image, settings.entrypoint, environment.setup_script)
            entries.append(WRAPPER_ENTRY)
        may_repeat = not (image or request.shell_fds)  # With stubs.
        temporary_directories = (
            list_declared_directories(settings.environment, spec.command, True) if may_repeat else ()
        )
        return Launch(
            arguments=arguments,
            environment=environment.variables,
            working_directory=f"/{WORKING_DIRECTORY}",
            timeout_s=spec.timeout_s,
            cpus=request.cpus,
            memory_mb=request.memory_mb,
            idle_timeout_s=IDLE_TIMEOUT_S,
            mounts=list(root.binds[root.system_bind_count :]),
            system_mounts=root.binds[: root.system_bind_count],
            system_key=root.system_key,
            inodes=root.inodes,
            directory=str(directory),
            entries=entries,
            layers=layers,
            outputs=list(map(astuple, list_output_rules(spec.outputs))),
            link_names=tuple(spec.links),
            inline_bytes=request.inline_bytes,
            shared_paths=staging.shared_paths,
            digests=staging.digests,
            has_host_system=not image,
            stub_links=root.stub_links,
            temporary_directories=tuple(temporary_directories),
            directory_order=1 if DIRECTORY_ORDER in settings.filters else request.directory_order,
            copied_root=image.root if image and not method.has_overlay else "",
        )

    async def _hold_layer(self, entries: tuple[Entry, ...], holds: AsyncExitStack) -> str:
        async def build_tree(tree: SharedTree) -> None:
            await run_blocking(create_tree, str(tree.path), list(entries), raise_if_cancelled)

        return (await self._trees.hold_tree(entries, [], build_tree, holds)).name

    async def _try_methods(self) -> StagingMethod:
        reason = ""
        for method in await run_blocking(list_candidate_methods, self._root):
            if (result := await self._run_trial(method)).exit_status == 0:
                logger.info("staging files with the method %r", method.value)
                self._needs_overlay = bool((await run_blocking(os.statvfs, self._root)).f_flag & os.ST_NOEXEC)
                return method
            reason = result.detail or result.stderr_text.strip() or f"the trial ended as {result.outcome!r}"
            logger.info("cannot stage files with the method %r: %s", method.value, reason)
        raise build_unavailable_error(reason)

    async def _run_trial(self, method: StagingMethod) -> ProcessResult:
        spec = CommandSpec("trial", 0, 0, TRIAL_SCRIPT, [], [], None)
        request = ExecutionRequest(
            0, 0, 0, spec, JobSettings(), [], [], 1, 0, None, root=await run_blocking(build_trial_root)
        )
        async with AsyncExitStack() as holds:
            holds.callback(self._launchers[False].retire_process)  # The worker may never get a command.
            holds.push_async_callback(self._trees.remove_unused_trees, is_forced=True)
            layers = [] if method is StagingMethod.COPY else [await self._hold_layer(tuple(TRIAL_ENTRIES), holds)]
            supervisor = await self._take_supervisor(False, [], holds)
            staging = Staging([] if layers else TRIAL_ENTRIES[1:], layers)
            launch = await self._build_launch(request, method, supervisor.directory, staging, holds)
            if result := await supervisor.prepare_command(launch):
                return result
            supervisor.start_step()
            return await supervisor.wait_for_result()


def _create_record(
    request: ExecutionRequest, result: ProcessResult, driver: GpuDriver | None, started_at: float = 0
) -> CommandRecord:
    return CommandRecord(
        result.duration_s,
        result.cpu_s,
        result.peak_memory_mb,
        result.stdout_tail,
        result.stderr_tail,
        image.digest if (image := request.settings.image) else b"",
        SANDBOX_VERSION,
        started_at=started_at,
        gpu_driver=driver.version if driver else "",
    )


def _is_final(result: ProcessResult) -> bool:
    """Return True only if the script will not be repeated in its slot."""
    return result.outcome == "exited" and not result.deleted_paths


def _has_succeeded(result: ProcessResult) -> bool:
    return result.outcome == "exited" and result.exit_status == 0
