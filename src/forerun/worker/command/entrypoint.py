"""Runs a script through an image's entry point, which may skip it, change its directory or drop its exit status."""

import os

from forerun.images.unpack import Image
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import ROOT_NAME, Entry, Launch
from forerun.worker.command.layout import FILE_MODES
from forerun.worker.command.staging import TASK_DIRECTORY, WORKING_DIRECTORY
from forerun.worker.request import ExecutionError

_WRAPPER_NAME = f"{TASK_DIRECTORY}/start.sh"
_MARKER_NAME = f"{TASK_DIRECTORY}/succeeded"
# An exported SHELLOPTS would pass the option --posix on. Turning it off would also unset an exported POSIXLY_CORRECT.
_LEAVE_POSIX_MODE = '[[ $(export -p) == *"export POSIXLY_CORRECT="* ]] || set +o posix'
_WRAPPER_SCRIPT = f'{_LEAVE_POSIX_MODE}; cd /{WORKING_DIRECTORY} && "$@" && : > /{_MARKER_NAME}'

WRAPPER_ENTRY: Entry = (_WRAPPER_NAME, FILE_MODES[False], _WRAPPER_SCRIPT.encode(), None)


def list_entrypoint_arguments(image: Image, uses_entrypoint: bool, setup_script: str) -> list[str]:
    """The shell looks the entry point up on the command's PATH. In POSIX mode, it reads no BASH_ENV.

    setup_script is that of the command's Environment.
    """
    shell = [image.shell, "--posix"]
    return [
        *shell,
        "-c",
        f'{_LEAVE_POSIX_MODE}; forerun_arguments=("$@"); {setup_script}exec "${{forerun_arguments[@]}}"',
        "entrypoint",
        *(image.entrypoint if uses_entrypoint else ()),
        *shell,
        f"/{_WRAPPER_NAME}",
    ]


def check_script_success(launch: Launch) -> None:
    """Raise ExecutionError if the exit status 0 of launch is only that of an entry point."""
    marker_path = f"{launch.directory}/{ROOT_NAME}/{_MARKER_NAME}"
    if f"/{_WRAPPER_NAME}" in launch.arguments and not os.path.lexists(marker_path):
        raise ExecutionError(
            ErrorKind.TASK_FAILED,
            "the image's entry point exited with status 0, but did not run the script or ignored its failure; "
            'end it with `exec "$@"`, or set "entrypoint" to false',
            is_inconclusive=True,
        )
