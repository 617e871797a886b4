"""Applies an injected fault to a command's output."""

import shutil
from hashlib import sha256
from pathlib import Path

from forerun.blobs.files import hash_file
from forerun.outputs import OutputFile
from forerun.worker.synthetic.outputs import CORRUPTION_BYTES, corrupt_output

_INJECTED_FILE_NAME = "injected-corruption"


def corrupt_files(files: list[OutputFile], directory: Path, corruption: bytes) -> list[OutputFile]:
    """Alter the first regular one of files, whose blobs are in directory, or else add one. Blocks."""
    if (file := next((each for each in files if not each.is_directory), None)) is None:
        added_file = OutputFile(_INJECTED_FILE_NAME, sha256(corruption).digest(), len(corruption), data=corruption)
        return sorted([added_file, *files], key=lambda each: each.path)
    path = directory / _INJECTED_FILE_NAME
    if file.data is None:
        shutil.copyfile(directory / file.digest.hex(), path)
    else:
        path.write_bytes(file.data)
    with open(path, "r+b") as stream:
        start = stream.read(CORRUPTION_BYTES).ljust(CORRUPTION_BYTES, b"\0")
        stream.seek(0)
        stream.write(corrupt_output(start, corruption))
    digest, size = hash_file(path)
    corrupt_file = OutputFile(
        file.path, digest, size, file.executable, None if file.data is None else path.read_bytes()
    )
    path.replace(directory / digest.hex())
    return [corrupt_file if each is file else each for each in files]
