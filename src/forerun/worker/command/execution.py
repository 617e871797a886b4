"""The blocking steps of one start of a command: staging before it, and collection after it."""

from contextlib import ExitStack

from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.spec import CommandSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet, OutputFile
from forerun.worker.command.collection import collect_outputs
from forerun.worker.command.directory import ExecutionDirectory, remove_tree
from forerun.worker.command.environment import build_environment, build_jvm_options, check_no_jvm_announcement
from forerun.worker.command.external_files import ExternalLayout
from forerun.worker.command.failure import classify_failure
from forerun.worker.command.files import write_file
from forerun.worker.command.images import hold_image
from forerun.worker.command.launcher.protocol import SHELL, UNKNOWN_FILE, InterceptionLevel, Launch, ProcessResult
from forerun.worker.command.output_listing import OutputLister
from forerun.worker.command.sandbox import (
    SANDBOX_DIRECTORY,
    SANDBOX_TEMPORARY_DIRECTORY,
    Sandbox,
    list_mount_points,
    map_visible_temporary_directories,
)
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.command.staging import StagedFiles, Stager, StagingPolicy
from forerun.worker.command.task_files import TaskFiles
from forerun.worker.command.timestamps import STAGED_MTIME_NS
from forerun.worker.request import ExecutionError, ExecutionRequest

IDLE_TIMEOUT_S = 10.0  # For the processes that outlive a script.


class CommandExecution:
    """sandbox is None if the command is unconfined."""

    def __init__(
        self,
        request: ExecutionRequest,
        spec: CommandSpec,
        directory: ExecutionDirectory,
        shared_files: SharedFiles,
        sandbox: Sandbox | None,
    ) -> None:
        self._request = request
        self._spec = spec
        self._directory = directory
        self._shared_files = shared_files
        self._sandbox = sandbox
        self._policy = StagingPolicy()
        self._jvm_options = ""

    @property
    def mounts_directories(self) -> bool:
        return self._policy.mounts_directories

    def disable_interception(self) -> None:
        """Adapt to a supervisor that can neither notice a write to a mount nor report the task's resources."""
        self._policy.copy_everything()
        self._jvm_options = build_jvm_options(self._request)

    def prepare_launch(self, layout: ExternalLayout, holds: ExitStack) -> tuple[StagedFiles, Launch]:
        request, sandbox, directory = self._request, self._sandbox, self._directory
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"
        if sandbox is not None:
            sandbox.check_in_place_files(layout)
        archive = request.settings.image
        image = holds.enter_context(hold_image(self._shared_files, archive.digest)) if archive else None
        directory.create_directories()
        if request.omits_all_inputs:
            (directory.work / INPUTS_DIRECTORY).mkdir()
        staged = Stager(directory, self._shared_files, self._policy, holds).stage_files(inputs, layout)
        visible_directory = ExecutionDirectory(directory.root.resolve()) if sandbox is None else SANDBOX_DIRECTORY
        texts = {str(visible_directory.script): self._spec.command}
        # With a newline in an id, the list would name other paths. A command that needs it then fails instead.
        if not any("\n" in each.task_id for each in inputs):
            texts[str(visible_directory.input_list)] = "".join(
                f"{INPUTS_DIRECTORY}/{each.task_id}\n" for each in inputs
            )
        if sandbox is None:
            temporary_directory, mounts = visible_directory.temporary, []
            for path, text in texts.items():
                write_file(path, text.encode(), 0o644, STAGED_MTIME_NS)
        else:
            temporary_directory = SANDBOX_TEMPORARY_DIRECTORY
            mounts = sandbox.list_mounts(request.settings, image, directory, staged.mounts)
            mounts += [("text", text, path) for path, text in texts.items()]
        return staged, Launch(
            arguments=[image.shell if image else SHELL, "-euo", "pipefail", str(visible_directory.script)],
            environment=build_environment(
                request, image, temporary_directory, visible_directory.input_list, self._jvm_options
            ),
            working_directory=str(visible_directory.work),
            timeout_s=self._spec.timeout_s,
            cpus=request.cpus,
            memory_mb=request.memory_mb,
            idle_timeout_s=IDLE_TIMEOUT_S,
            mounts=mounts,
            interception_level=int(staged.interception_level),
        )

    def needs_restart(self, result: ProcessResult) -> bool:
        return result.outcome == "blocked" or (result.outcome == "interrupted" and self._policy.tolerates_interruption)

    def prepare_restart(self, staged: StagedFiles, result: ProcessResult) -> None:
        """Adapt the staging to a command that was blocked or interrupted. Being confined, it has had no side effect."""
        if result.outcome == "interrupted":
            self._policy.record_interruption(result.duration_s, staged.mounted_bytes)
        elif file := staged.find_mounted_file(result.blocked_file):
            self._policy.copy_file(file)
        elif staged.interception_level is InterceptionLevel.DIRECTORIES and result.blocked_file != UNKNOWN_FILE:
            self._policy.expand_directories()
        else:
            self._policy.copy_everything()
        remove_tree(self._directory.root)

    def collect_result(self, staged: StagedFiles, launch: Launch, result: ProcessResult) -> list[OutputFile]:
        files = TaskFiles(self._map_visible_paths(), staged.mount_sources)
        try:
            work = files.find_directory(launch.working_directory)
        except FileNotFoundError:
            kind = ErrorKind.TASK_FAILED if self._sandbox is None else ErrorKind.WORKER_FAULT
            raise ExecutionError(kind, "the working directory was deleted") from None
        try:
            if result.outcome != "exited" or result.exit_status != 0:
                raise classify_failure(result, launch, self._directory.root)
            entries = OutputLister(files, work, self._spec, staged.external_versions).list_outputs()
            if self._jvm_options:
                check_no_jvm_announcement(entries, self._jvm_options)
            return collect_outputs(self._directory, entries, self._request.corruption, self._request.inline_bytes)
        finally:  # After the collection, which reads an input if an output links to it.
            staged.verify_unchanged()

    def _map_visible_paths(self) -> dict[str, str]:
        """Return the host_paths of TaskFiles."""
        directory = self._directory
        if self._sandbox is None:
            return {
                str(directory.root.resolve() / path.name): str(path) for path in (directory.work, directory.temporary)
            }
        settings = self._request.settings
        temporary_directories = map_visible_temporary_directories(settings, directory)
        return {
            str(SANDBOX_DIRECTORY.work): str(directory.work),
            **temporary_directories,
            # Of a mount in a temporary directory, only the empty mount point is left.
            **{str(path): "" for path in list_mount_points(settings)},
        }
