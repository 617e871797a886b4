"""The command with which a worker tries a staging method at start-up."""

import os
from pathlib import Path
from tempfile import TemporaryFile

from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import Entry
from forerun.sandbox.root import Root
from forerun.sandbox.trees import clone_file
from forerun.worker.command.layout import DIRECTORY_MODE, FILE_MODES
from forerun.worker.command.staging import TASK_DIRECTORY, WORKING_DIRECTORY, StagingMethod
from forerun.worker.request import ExecutionError

METHOD_VARIABLE = "FORERUN_STAGING"

_PROGRAM_DIRECTORIES = ("/usr", "/bin", "/lib", "/lib64")

TRIAL_ENTRIES: list[Entry] = [
    *((name, DIRECTORY_MODE, b"", None) for name in (TASK_DIRECTORY, WORKING_DIRECTORY, f"{WORKING_DIRECTORY}/input")),
    (f"{WORKING_DIRECTORY}/input/file", FILE_MODES[True], b"", None),
]
TRIAL_SCRIPT = """
fail() { echo "in the worker's data directory, a command cannot $1" >&2; exit 1; }
[[ -x input/file ]] || fail 'execute files, probably because it is mounted noexec'
[[ ! -e input/FILE ]] || fail 'tell names apart by case'
echo >> input/file || fail 'change an input'
ln input/file /tmp/link || fail 'make hard links'
rm -r input && mkdir input && [[ ! -e input/file ]] || fail 'replace a directory'
"""


def build_trial_root() -> Root:
    """Return the host's programs. Only TRIAL_SCRIPT sees them. Blocks."""
    return Root(tuple((os.path.realpath(path), path) for path in _PROGRAM_DIRECTORIES if os.path.isdir(path)))


def build_unavailable_error(reason: str) -> ExecutionError:
    """Return the refusal of a command. It uses a retry, because another worker may have a sandbox."""
    message = f'the sandbox is unavailable: {reason.rstrip(".")}. See "Workers without a sandbox" in docs/commands.md.'
    return ExecutionError(ErrorKind.TASK_FAILED, message, is_inconclusive=True)


def list_candidate_methods(scratch_root: Path) -> list[StagingMethod]:
    """Return the methods to try, in order. Blocks."""
    if name := os.environ.get(METHOD_VARIABLE):
        if name not in list(StagingMethod):
            raise build_unavailable_error(f"{METHOD_VARIABLE} is {name!r}; expected one of {', '.join(StagingMethod)}")
        return [StagingMethod(name)]
    scratch_root.mkdir(exist_ok=True)  # The disk may have been full at start-up.
    with TemporaryFile(dir=scratch_root) as source, TemporaryFile(dir=scratch_root) as destination:
        os.write(source.fileno(), b"x")
        has_reflinks = clone_file(source.fileno(), destination.fileno())
    return [method for method in StagingMethod if has_reflinks or method is not StagingMethod.REFLINK]
