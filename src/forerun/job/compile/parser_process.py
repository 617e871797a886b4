"""The main module of a parser process: reads pickled chunks on stdin and writes pickled results to stdout."""

import gc
import pickle
import signal
import sys

from forerun.job.compile.parser import parse_chunk
from forerun.job.format.schema import LineError


def serve_chunks() -> None:
    """Answer each Chunk with a ParsedChunk or a LineError, until the parent closes stdin or exits."""
    gc.disable()  # Parsing creates no reference cycles.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    while True:
        try:
            chunk = pickle.load(sys.stdin.buffer)
        except (EOFError, pickle.UnpicklingError):
            return
        try:
            pickle.dump(parse_chunk(chunk), sys.stdout.buffer)
        except LineError as error:
            pickle.dump(error, sys.stdout.buffer)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve_chunks()
