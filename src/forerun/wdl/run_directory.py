"""The directory of one run. Until the run has succeeded, the same invocation finds it again."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path

from forerun.atomic import open_atomically
from forerun.client.api import generate_job_id
from forerun.client.export.destinations import create_output_directory
from forerun.locks import hold_lock_file


class RunDirectory:
    def __init__(self, state_file: Path, name: str) -> None:
        self._state_file = state_file
        state = json.loads(state_file.read_bytes()) if state_file.exists() else {}
        self.run_id: str = state.get("run_id") or generate_job_id()
        self.earlier_job_ids: list[str] = state.get("job_ids", [])  # The last of each earlier invocation, newest first.
        self.path = state_file.with_name(f"{self.run_id}-{name}")
        self.path.mkdir(exist_ok=True)
        self._write_state(self.earlier_job_ids)

    def record_job(self, job_id: str) -> None:
        self._write_state([job_id, *self.earlier_job_ids])

    def end_run(self) -> None:
        """Let the same invocation start a new run."""
        self._state_file.unlink()

    def _write_state(self, job_ids: list[str]) -> None:
        with open_atomically(self._state_file) as file:
            file.write(json.dumps({"run_id": self.run_id, "job_ids": job_ids}).encode())


@contextmanager
def open_run_directory(parent: Path, name: str, invocation_key: object) -> Iterator[RunDirectory]:
    """invocation_key is JSON data that identifies the invocation."""
    create_output_directory(parent)
    state_file = parent / f".forerun-{sha256(json.dumps(invocation_key, sort_keys=True).encode()).hexdigest()[:16]}"
    conflict_message = f"another process runs {name!r} with the same inputs in {str(parent)!r}"
    with hold_lock_file(state_file.with_suffix(".lock"), conflict_message):
        yield RunDirectory(state_file, name)
