"""Applies filters to the files of a directory."""

import subprocess
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory

from forerun.normalize.names import resolve_filters
from forerun.normalize.outputs import apply_filters
from forerun.normalize.workspace import Workspace
from forerun.outputs import OutputFile
from tests.harness.programs import SYSTEM_PATH


def run_script(directory, script, **variables):
    """Return its stdout. It must succeed without a warning of htslib."""
    directory.mkdir(exist_ok=True)
    command = ["bash", "-euo", "pipefail", "-c", script]
    result = subprocess.run(command, cwd=directory, env={"PATH": SYSTEM_PATH, **variables}, capture_output=True)
    assert result.returncode == 0 and b"[W::" not in result.stderr and b"[E::" not in result.stderr, result.stderr
    return result.stdout


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def filter_files(contents, names=("auto",), input_contents=()):
    """Return the filtered contents by path, after checking that the filters would not change them again."""
    filtered = _filter_once(contents, names, input_contents)
    assert _filter_once(filtered, names, input_contents) == filtered
    return filtered


def filter_directory(directory, names=("auto",)):
    """Return a new directory with the filtered files."""
    destination = directory.with_name(f"{directory.name}-filtered")
    for path, content in sorted(filter_files(read_tree(directory), names).items()):  # An index follows its file.
        (destination / path).parent.mkdir(parents=True, exist_ok=True)
        (destination / path).write_bytes(content)
    run_script(destination, "find . -exec touch -d @1700000000 {} +")
    return destination


def _filter_once(contents, names, input_contents):
    files = [OutputFile(path, sha256(data).digest(), len(data), data=data) for path, data in sorted(contents.items())]
    with TemporaryDirectory() as directory:
        workspace = Workspace(files, None, Path(directory))
        apply_filters(workspace, resolve_filters(names), {sha256(each).digest() for each in input_contents}, ())
        filtered = {}
        for path, file in workspace.files.items():
            with workspace.open_file(file) as reader:
                filtered[path] = reader.read()
            assert (file.digest, file.size) == (sha256(filtered[path]).digest(), len(filtered[path]))
        return filtered
