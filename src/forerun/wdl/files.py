"""The files that a workflow's expressions can see: its inputs, what it writes, and its job's committed outputs."""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from pathlib import Path

from WDL import Error

from forerun.job.format.patterns import PathPattern
from forerun.outputs import FileSet, OutputFile, compute_output_digest
from forerun.wdl.host_paths import HostPaths
from forerun.wdl.paths import INPUT_PREFIX, WORK_DIRECTORY, CallOutput, is_uri, list_ancestors, parse_output_path
from forerun.wdl.values import PendingError

# Reuse compares the order of the times of a task's files, which must not depend on when an expression was evaluated.
WRITTEN_FILE_TIME = 1_600_000_000


@dataclass
class JobResults:
    """It only grows."""

    file_sets: dict[str, FileSet] = field(default_factory=dict)  # Of the committed tasks, by id.
    publisher_ids: dict[str, list[str]] = field(default_factory=dict)  # By the id of the call's task.
    read_file: Callable[[OutputFile], bytes] | None = None
    failed_ids: set[str] = field(default_factory=set)  # The tasks that were uncommitted when the job was last idle.


class RunFiles:
    """Serves all expansions for one job. A question about an uncommitted output raises PendingError."""

    def __init__(self, directory: Path, host_paths: HostPaths, results: JobResults) -> None:
        self._directory = directory
        self.host_paths = host_paths
        host_paths.add_path(str(directory))
        self.resolved_paths: set[str] = set()  # Host paths that replaced sandbox paths in tasks' String outputs.
        self.results = results
        self._listings: dict[str, dict[str, list[OutputFile]]] = {}
        self._expected_outputs: set[tuple[CallOutput, bool]] = set()  # Each with whether it is a directory.
        self._kept_outputs: dict[str, Collection[CallOutput]] = {}  # By task id.
        self._verified_inputs: dict[str, Collection[CallOutput]] = {}  # Likewise.
        self._source_ids: dict[str, None] = {}
        self._hidden_task_id: str | None = None
        self._stored_paths: dict[str, str] = {}  # By name.
        self._missed_reads: dict[CallOutput, None] = {}
        self._written_paths: dict[str, Callable[[str], str]] = {}  # Each with the resolve_text of write_file.
        self.written_path_pattern = re.compile(re.escape(str(directory)) + "/[0-9a-f]{64}")
        self._printed_lines: set[bytes] = set()
        self._unscanned_paths: set[str] = set()  # Fetched outputs whose lines are not in _printed_lines yet.
        self._evaluated_task_id: str | None = None
        # By task id: the paths that the output section of a committed task names, but that it did not keep.
        self.uncollected_outputs: defaultdict[str, set[CallOutput]] = defaultdict(set)

    def list_source_digests(self) -> dict[str, str]:
        """Return the output digest of each task from which a value was taken."""
        return {task_id: compute_output_digest(self.results.file_sets[task_id]).hex() for task_id in self._source_ids}

    @property
    def unavailable_outputs(self) -> list[CallOutput]:
        """The files that an expression could not read."""
        return list(self._missed_reads)

    def is_published(self, output: CallOutput) -> bool:
        if output.is_pattern or not self.is_committed(output.task_id):
            return False
        return output.path not in self._get_listing(output.task_id) or self.find_publisher_id(output) is not None

    def find_publisher_id(self, output: CallOutput) -> str | None:
        """Return the id of a published task that has every file of output."""
        entry_count = len(self._get_listing(output.task_id)[output.path])
        for task_id in self.results.publisher_ids.get(output.task_id, ()):
            if self.is_committed(task_id) and len(self._get_listing(task_id).get(output.path, ())) == entry_count:
                return task_id
        return None

    def is_committed(self, task_id: str) -> bool:
        return task_id in self.results.file_sets and task_id != self._hidden_task_id

    @contextmanager
    def hide_result(self, task_id: str) -> Iterator[None]:
        """Treat a task as uncommitted meanwhile."""
        self._hidden_task_id = task_id
        try:
            yield
        finally:
            self._hidden_task_id = None

    def expect_output(self, output: CallOutput, is_directory: bool) -> None:
        """Let output exist before its task is committed, because the task fails without it."""
        self._expected_outputs.add((output, is_directory))

    def declare_outputs(self, task_id: str, outputs: Collection[CallOutput], inputs: Collection[CallOutput]) -> None:
        """inputs are those whose change fails the task. A committed task has those of the line that was appended."""
        if not (self.is_committed(task_id) and task_id in self._kept_outputs):
            self._kept_outputs[task_id], self._verified_inputs[task_id] = outputs, inputs

    @contextmanager
    def record_uncollected_outputs(self, task_id: str) -> Iterator[None]:
        """Meanwhile, a question about a path that the committed task did not keep is pending instead of an error."""
        self._evaluated_task_id = task_id
        try:
            yield
        finally:
            self._evaluated_task_id = None

    @contextmanager
    def discard_reads(self) -> Iterator[None]:
        """The files that expressions read meanwhile are not published."""
        missed_reads = self._missed_reads
        self._missed_reads = {}
        try:
            yield
        finally:
            self._missed_reads = missed_reads

    def require_collected(self, outputs: Iterable[CallOutput], is_directory: bool = False) -> None:
        if uncollected := [
            each
            for each in outputs
            if each.task_id == self._evaluated_task_id
            and self.is_committed(each.task_id)
            and not self._is_collected(each, is_directory)
        ]:
            self.uncollected_outputs[uncollected[0].task_id].update(uncollected)
            raise PendingError

    def require_verified(self, staged_input: CallOutput) -> None:
        """Like require_collected, for an input that the command must have left unchanged."""
        task_id = staged_input.task_id
        is_evaluated = task_id == self._evaluated_task_id and self.is_committed(task_id)
        if is_evaluated and staged_input not in self._verified_inputs[task_id]:
            self.uncollected_outputs[task_id].add(staged_input)
            raise PendingError

    def _is_collected(self, output: CallOutput, is_directory: bool = False) -> bool:
        """Return whether the task keeps output if it exists."""
        kept = self._kept_outputs.get(output.task_id, ())
        patterns = (each.path for each in kept if each.is_pattern and (each.matches_directories or not is_directory))
        return (
            output in kept
            or any(CallOutput(output.task_id, path) in kept for path in list_ancestors(output.path))
            or (not output.is_pattern and any(PathPattern(each).matches(output.path) for each in patterns))
        )

    def is_known_output(self, output: CallOutput) -> bool:
        """Return whether output is a file of a committed task, or a path that its task declares and may create."""
        is_declared = output in self._kept_outputs.get(output.task_id, ())
        if not self.is_committed(output.task_id):
            return is_declared
        entries = self._get_listing(output.task_id).get(output.path)
        return entries is not None and (is_declared or entries[0].path == output.path)

    def has_same_files(self, task_id: str, other_id: str) -> bool:
        """Return whether two committed tasks agree on each path that both have."""
        digests = {file.path: file.digest for file in self.results.file_sets[task_id].files}
        return all(
            digests.get(file.path, file.digest) == file.digest for file in self.results.file_sets[other_id].files
        )

    def is_written(self, path: str) -> bool:
        return path in self._written_paths

    def has_other_outputs(self, task_id: str, paths: Collection[str]) -> bool:
        """Return whether the task can have an output that is not among paths."""
        return any(each.is_pattern or each.format_path() not in paths for each in self._kept_outputs.get(task_id, ()))

    def list_entries(self, output: CallOutput) -> list[OutputFile]:
        """Return the file at a path, or the files and empty directories below it."""
        if not self.is_committed(output.task_id):
            raise PendingError
        self._source_ids[output.task_id] = None
        return self._get_listing(output.task_id).get(output.path, [])

    def has_path(self, path: str, is_directory: bool) -> bool:
        if output := parse_output_path(path):
            self.require_collected([output])
            if (output, is_directory) not in self._expected_outputs:
                entries = self.list_entries(output)
            elif self.is_committed(output.task_id):
                entries = self._get_listing(output.task_id).get(output.path, [])
            else:
                return True
            if not (entries or self._is_collected(output)):
                raise Error.InputError(
                    f"{output.path!r} is not an output of the call {output.task_id!r}, so it was not collected; "
                    "name it in the task's output section"
                )
            return bool(entries) and is_directory == (entries[0].path != output.path)
        return self.host_paths.has_path(path, is_directory)

    def check_path_type(self, path: str, is_directory: bool) -> bool:
        """Like has_path, but raises for a call's output that exists with the other type."""
        if self.has_path(path, is_directory):
            return True
        output = parse_output_path(path)
        self.require_collected(filter(None, [output]), is_directory)
        if output and output.path != WORK_DIRECTORY and self.has_path(path, not is_directory):
            raise Error.InputError(f"{output.path!r} exists, but is not a {'directory' if is_directory else 'file'}")
        return False

    def measure_size(self, path: str) -> int:
        output = parse_output_path(path)
        if is_uri(path):
            self.host_paths.check_path(path)
        is_directory = not output and self.host_paths.is_directory(path)
        if not (self.has_path(path, is_directory) or self.check_path_type(path, True)):
            raise Error.InputError(f"size(): {path!r} does not exist")
        return sum(file.size for file in self.list_entries(output)) if output else self.host_paths.measure_size(path)

    def fetch_file(self, path: str) -> str:
        """Return a path of this host that has the file's content."""
        if not (output := parse_output_path(path)):
            return path if self.is_written(path) else self._snapshot_host_file(self.host_paths.check_path(path))
        self.require_collected([output])
        self._missed_reads[output] = None
        files = [file for file in self.list_entries(output) if file.path == output.path]
        if not files:
            raise Error.InputError(f"the call {output.task_id!r} has no file {output.path.partition('/')[2]!r}")
        if files[0].data is None and not self.is_published(output):
            raise PendingError
        del self._missed_reads[output]
        assert self.results.read_file
        path = self._store_content(files[0].digest.hex(), files[0].digest, partial(self.results.read_file, files[0]))
        self._unscanned_paths.add(path)
        return path

    def _snapshot_host_file(self, path: str) -> str:
        snapshot_paths = self.host_paths.snapshot_paths
        if path not in snapshot_paths:
            digest = sha256(content := self.host_paths.read_file(path)).digest()
            snapshot_paths[path] = self._store_content(digest.hex(), digest, lambda: content)
        return snapshot_paths[path]

    def list_printed_lines(self) -> set[bytes]:
        """Return the stripped lines that name an output, of the commands' files that expressions have read."""
        while self._unscanned_paths:
            lines = Path(self._unscanned_paths.pop()).read_bytes().splitlines()
            self._printed_lines.update(each.strip() for each in lines if INPUT_PREFIX.encode() in each)
        return self._printed_lines

    def write_file(self, content: bytes, call_site: str = "", resolve_text: Callable[[str], str] = str) -> str:
        """Equal content from another call_site gets another path, because a command may move or edit either file.

        resolve_text replaces the paths in content that are valid only in one call's sandbox.
        """
        digest = sha256(content).digest()
        path = self._store_content(sha256(digest + call_site.encode()).hexdigest(), digest, lambda: content)
        self._written_paths[path] = resolve_text
        return path

    def read_written_file(self, path: str) -> str:
        return self._written_paths[path](Path(path).read_bytes().decode())

    def _store_content(self, name: str, digest: bytes, read_content: Callable[[], bytes]) -> str:
        """Two fsyncs would take longer than the rest of a call's expansion, so an existing file is checked instead."""
        if name not in self._stored_paths:
            path = self._directory / name
            if not path.exists() or sha256(path.read_bytes()).digest() != digest:
                self._directory.mkdir(exist_ok=True)
                path.write_bytes(read_content())
            os.utime(path, (WRITTEN_FILE_TIME, WRITTEN_FILE_TIME))
            self._stored_paths[name] = str(path)
        return self._stored_paths[name]

    def _get_listing(self, task_id: str) -> dict[str, list[OutputFile]]:
        if task_id not in self._listings:
            listing = self._listings[task_id] = {}
            for file in self.results.file_sets[task_id].files:
                for path in list_ancestors(file.path.rstrip("/")):
                    listing.setdefault(path, []).append(file)
        return self._listings[task_id]
