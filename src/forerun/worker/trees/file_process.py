"""Hashes or copies many files in another process, because threads would mostly contend for the GIL."""

import asyncio
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress

from msgspec import msgpack

from forerun.trees.manifest import Entry
from forerun.worker.trees.calls import BlockingCalls, observe_progress, report_progress
from forerun.worker.trees.content import hash_readable_file, read_file, write_file

MIN_PROCESS_FILE_COUNT = 500  # Starting a process takes about as long as hashing these in a thread.

_LENGTH_BYTES = 4

# A real path, and for a copy its destination and entry.
FileJob = tuple[bytes, tuple[bytes, Entry] | None]
FileResult = tuple[bytes, bool] | None  # As from hash_file. None if the file is unreadable, or was not copied.


def run_in_process(jobs: Sequence[FileJob]) -> Iterator[FileResult]:
    """Yield the result of each of jobs. Blocks. Raises OSError."""
    pipe, command = subprocess.PIPE, [sys.executable, "-P", "-m", __name__]
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, start_new_session=True) as process:
        assert process.stdin and process.stdout and process.stderr
        try:
            with process.stdin:
                process.stdin.write(msgpack.encode(jobs))
            while length := int.from_bytes(process.stdout.read(_LENGTH_BYTES)):
                report_progress()
                if len(data := process.stdout.read(length)) == length:
                    yield from msgpack.decode(data, type=list[FileResult])
            reason = process.stderr.read().decode(errors="replace").strip().rpartition("\n")[2]
            if process.wait():
                raise OSError(f"reading files ended with status {process.returncode}: {reason}")
        finally:
            process.kill()


def _run_job(source: bytes, copy: tuple[bytes, Entry] | None) -> FileResult:
    if not copy:
        return hash_readable_file(source)
    with suppress(OSError):  # The caller tries again, and reports the error.
        if write_file(*copy, read_file(source)):
            return copy[1].digest, False
    return None


def _serve_jobs() -> None:
    results = list[FileResult]()

    def flush_results() -> None:
        """This fails once the worker has died."""
        data = msgpack.encode(results)
        sys.stdout.buffer.write(len(data).to_bytes(_LENGTH_BYTES) + data)
        sys.stdout.buffer.flush()
        results.clear()

    with observe_progress(flush_results):
        for job in msgpack.decode(sys.stdin.buffer.read(), type=list[FileJob]):
            results.append(_run_job(*job))
    flush_results()


if __name__ == "__main__":
    asyncio.run(BlockingCalls().run_call(_serve_jobs))
