"""Hashes files in another process. Threads would spend most of their time on small files contending for the GIL."""

import subprocess
import sys
import time
from collections.abc import Iterator

from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.content import hash_readable_file

_FLUSH_INTERVAL_S = 0.2


def hash_in_process(paths: list[bytes]) -> Iterator[tuple[bytes, tuple[bytes, bool]]]:
    """Yield each readable one of paths with the result of hash_file. Blocks. Raises OSError."""
    pipe, command = subprocess.PIPE, [sys.executable, "-P", "-m", __name__]
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, start_new_session=True) as process:
        assert process.stdin and process.stdout and process.stderr
        try:
            with process.stdin:
                process.stdin.write(b"\0".join(paths))
            for line in process.stdout:
                report_progress()
                if len(fields := line.split()) == 3 and line.endswith(b"\n"):
                    yield paths[int(fields[0])], (bytes.fromhex(fields[1].decode()), fields[2] == b"1")
            reason = process.stderr.read().decode(errors="replace").strip().rpartition("\n")[2]
            if process.wait():
                raise OSError(f"hashing ended with status {process.returncode}: {reason}")
        finally:
            process.kill()


def _print_digests() -> None:
    flushed_at = time.monotonic()

    def flush_output() -> None:
        nonlocal flushed_at
        if time.monotonic() > flushed_at + _FLUSH_INTERVAL_S:
            print(flush=True)
            flushed_at = time.monotonic()

    for index, path in enumerate(sys.stdin.buffer.read().split(b"\0")):
        if result := hash_readable_file(path, flush_output):
            print(index, result[0].hex(), int(result[1]))
        flush_output()


if __name__ == "__main__":
    _print_digests()
