"""The directory of one run. Until the run has succeeded, the same invocation finds it again."""

import filecmp
import json
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path

from forerun.atomic import open_atomically, sync_path
from forerun.client.api import generate_job_id
from forerun.client.export.destinations import create_output_directory
from forerun.locks import hold_lock_file
from forerun.wdl.host_paths import MAX_SAMPLE_SHEET_BYTES


class RunDirectory:
    def __init__(self, state_file: Path, name: str, input_digest: str) -> None:
        self._state_file, self._input_digest = state_file, input_digest
        state = json.loads(state_file.read_bytes()) if state_file.exists() else {}
        if state and (state_file.with_name(f"{state['run_id']}-{name}") / "outputs.json").exists():
            state = {}
        if state.get("input_digest", input_digest) != input_digest:
            del state["run_id"]  # Other input content starts a new run, which reuses the earlier one's jobs.
        self.run_id: str = state.get("run_id") or generate_job_id()
        self.earlier_job_ids: list[str] = state.get("job_ids", [])  # The last of each earlier invocation, newest first.
        self.job_offset: int = state.get("job_offset", 0)  # The number of jobs in the invocations that failed.
        self._job_ids = self.earlier_job_ids
        self._exported_job_ids: list[str] = state.get("exported_job_ids", [])
        self.path = state_file.with_name(f"{self.run_id}-{name}")
        self.cluster_path = state_file.with_name(state.get("cluster_parent", self.path.name)) / "cluster"
        if not self.cluster_path.exists():
            self.cluster_path = self.path / "cluster"
        self.path.mkdir(exist_ok=True)
        self._write_state()

    def record_job(self, job_id: str) -> None:
        self._job_ids = list(dict.fromkeys([job_id, *self.earlier_job_ids]))
        self._write_state()

    def record_failure(self, job_ids: list[str]) -> None:
        """Make the next invocation submit new jobs, because only a submission compares the hosts' programs."""
        self.job_offset += len(job_ids)
        self._exported_job_ids += job_ids
        self._write_state()

    @contextmanager
    def preserve_export(self) -> Iterator[None]:
        """Move an existing export to previous/. It stays there unless the block exports all of its results again."""
        paths = [path for path in (self.path / "ledger.jsonl", self.path / "calls") if path.exists()]
        archive = self.path / "previous" / generate_job_id()
        if paths:
            archive.mkdir(parents=True)
            for path in paths:
                path.rename(archive / path.name)
            for path in archive, archive.parent, self.path:
                sync_path(path)
        yield
        if paths and _contains_export(self.path, archive):
            shutil.rmtree(archive)
            if not any(archive.parent.iterdir()):
                archive.parent.rmdir()

    def end_run(self, job_ids: list[str]) -> None:
        """Let the same invocation start a new run, and delete the local cluster if all its results are exported.

        job_ids are the jobs that this invocation ran on the local cluster.
        """
        self._state_file.unlink()
        sync_path(self._state_file.parent)
        if job_ids and {*job_ids, *self._exported_job_ids}.issuperset(self.earlier_job_ids):
            shutil.rmtree(self.path / "cluster", ignore_errors=True)

    def _write_state(self) -> None:
        state = {
            "version": 2,  # Version 1 has only run_id and job_ids.
            "run_id": self.run_id,
            "job_ids": self._job_ids,
            "job_offset": self.job_offset,
            "exported_job_ids": self._exported_job_ids,
            "input_digest": self._input_digest,
            "cluster_parent": self.cluster_path.parent.name,
        }
        with open_atomically(self._state_file) as file:
            file.write(json.dumps(state).encode())


def _contains_export(directory: Path, archive: Path) -> bool:
    return _read_digests(archive) <= _read_digests(directory) and all(
        (copy := directory / path.relative_to(archive)).is_file() and filecmp.cmp(path, copy, shallow=False)
        for path in (archive / "calls").rglob("*")
        if not path.is_dir()
    )


def _read_digests(directory: Path) -> set[tuple[str, str]]:
    ledger = directory / "ledger.jsonl"
    lines = map(json.loads, ledger.read_bytes().splitlines() if ledger.exists() else ())
    return {(line.get("id"), line.get("digest")) for line in lines}


def _compute_input_digest(paths: Iterable[str]) -> str:
    """Covers the content of each file that can be a sample sheet, and the size and mtime of the other files."""
    digest = sha256()
    for root in map(Path, sorted(set(paths))):
        for path in filter(Path.is_file, [root, *sorted(root.rglob("*"))]):
            stat = path.stat()
            is_hashed = path == root and stat.st_size <= MAX_SAMPLE_SHEET_BYTES
            version = sha256(path.read_bytes()).hexdigest() if is_hashed else stat.st_mtime_ns
            digest.update(json.dumps([str(path), stat.st_size, version]).encode())
    return digest.hexdigest()


@contextmanager
def open_run_directory(
    parent: Path, name: str, invocation_key: object, input_paths: Iterable[str] = ()
) -> Iterator[RunDirectory]:
    """invocation_key is JSON data that identifies the invocation."""
    create_output_directory(parent)
    state_file = parent / f".forerun-{sha256(json.dumps(invocation_key, sort_keys=True).encode()).hexdigest()[:16]}"
    conflict_message = f"another process runs {name!r} with the same inputs in {str(parent)!r}"
    with hold_lock_file(state_file.with_suffix(".lock"), conflict_message):
        yield RunDirectory(state_file, name, _compute_input_digest(input_paths))
