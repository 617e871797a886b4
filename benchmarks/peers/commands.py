"""One execution of a command task on a peer's worker, in plain bash on a filesystem that all workers share.

The primary execution leaves its files where consumers read them, so nothing is staged, transferred or hashed twice.
"""

import hashlib
import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct, json

from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.spec import CommandSpec
from forerun.outputs import FileSet, OutputFile, compute_output_digest


class CommandOutput(Struct, array_like=True):
    """Travels as a line of JSON."""

    task_id: str
    digest: bytes


OUTPUT_DECODER = json.Decoder(CommandOutput)

_cleanup_executor = ThreadPoolExecutor(1)


def execute_command(spec: CommandSpec, inputs: bytes, is_audit: bool, corruption: bytes | None) -> bytes:
    """Return an encoded CommandOutput. inputs holds those of the task's inputs.

    Outputs must be literal files, and external files in place.
    """
    shared_directory = Path.home() / "outputs"
    root = Path(tempfile.mkdtemp(dir=Path.home()))
    (work := root / "work").mkdir()
    (work / INPUTS_DIRECTORY).symlink_to(shared_directory)
    for external_file in spec.files:
        (work / external_file.name).symlink_to(external_file.shared_path)
    input_list = root / "input-list"
    input_list.write_text(
        "".join(f"{INPUTS_DIRECTORY}/{each.task_id}\n" for each in OUTPUT_DECODER.decode_lines(inputs))
    )
    environment = {"PATH": os.environ["PATH"], "FORERUN_INPUT_LIST": str(input_list)}
    subprocess.run(["bash", "-euo", "pipefail", "-c", spec.command], cwd=work, env=environment, check=True)
    files = [_hash_output(work, str(name), corruption) for name in sorted(spec.outputs, key=str)]
    for file in () if is_audit else files:
        (path := shared_directory / spec.id / file.path).parent.mkdir(parents=True, exist_ok=True)
        os.replace(work / file.path, path)
    _cleanup_executor.submit(shutil.rmtree, root)
    return json.encode(CommandOutput(spec.id, compute_output_digest(FileSet(files, spec.id)))) + b"\n"


def _hash_output(work: Path, name: str, corruption: bytes | None) -> OutputFile:
    with open(work / name, "r+b") as file:
        if corruption:
            os.pwrite(file.fileno(), corruption, 0)
        return OutputFile(name, hashlib.file_digest(file, "sha256").digest(), file.tell())
