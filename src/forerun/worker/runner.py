"""The interface through which the executor runs synthetic and command tasks."""

from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import NamedTuple, Protocol

from forerun.outputs import Output
from forerun.sink.records import CommandRecord
from forerun.worker.request import ExecutionRequest


class ProducedOutput(NamedTuple):
    output: Output
    blob_paths: dict[bytes, Path]  # By digest, the files that are not inline. The caller moves or deletes them.
    command: CommandRecord | None = None


class TaskRunner(Protocol):
    def run_task(self, request: ExecutionRequest) -> AbstractAsyncContextManager[ProducedOutput]:
        """Run the task, whose inputs the caller holds in the cache, or raise ExecutionError.

        Leaving the context deletes the task's remaining files. Without an exception, it does not suspend.
        """
