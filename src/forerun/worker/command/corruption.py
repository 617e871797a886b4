"""Applies an injected fault to a command's output."""

from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from forerun.blocking import read_chunks
from forerun.outputs import OutputFile
from forerun.worker.synthetic.large import write_output
from forerun.worker.synthetic.outputs import CORRUPTION_BYTES, corrupt_output

_INJECTED_FILE = OutputFile("injected-corruption", b"", 0, data=b"")


def corrupt_files(files: list[OutputFile], directory: Path, corruption: bytes) -> list[OutputFile]:
    """Alter the first regular one of files, whose blobs are in directory, or else add one. Blocks."""
    file = next((each for each in files if not each.is_directory), _INJECTED_FILE)
    chunks = read_chunks(directory / file.digest.hex()) if file.data is None else iter([file.data])
    start = corrupt_output(next(chunks).ljust(CORRUPTION_BYTES, b"\0"), corruption)
    written = write_output(chain([start], chunks), path := directory / _INJECTED_FILE.path)
    path.replace(directory / written.digest.hex())
    altered = replace(file, digest=written.digest, size=written.size, data=None if file.data is None else start)
    return sorted([altered, *(each for each in files if each is not file)], key=lambda each: each.path)
