"""The environment variables of a command. Nothing is inherited from the worker."""

import shlex
from typing import NamedTuple

from forerun.gpus import GpuDriver
from forerun.images.unpack import Image
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import DEFAULT_SEARCH_PATH, SANDBOX_USER_NAME, SHELL
from forerun.worker.command.devices import DRIVER_DIRECTORY, build_unit_variables
from forerun.worker.request import ExecutionError, ExecutionRequest

# nproc, OpenBLAS and MKL follow OMP_NUM_THREADS too.
_CPU_COUNT_VARIABLES = ("FORERUN_CPUS", "OMP_NUM_THREADS", "GOMAXPROCS", "RAYON_NUM_THREADS", "PYTHON_CPU_COUNT")
_DEFAULTS = {"PATH": DEFAULT_SEARCH_PATH, "LANG": "C.UTF-8", "TZ": "UTC", "PYTHONHASHSEED": "0"}
_DRIVER_PATH_VARIABLES = ("PATH", "LD_LIBRARY_PATH")
# The script 10-docker2singularity.sh applies each ENV only to an unset variable. The others may refer to HOME.
# As for a Docker archive, that is created if it is missing.
_SOURCE_SIF_SCRIPTS = (
    "forerun_home=$HOME; for forerun_script in /.singularity.d/env/*.sh; do "
    "[[ $forerun_script != */10-docker* ]] || unset HOME; "
    '[[ -f $forerun_script ]] && . "$forerun_script"; export HOME=${HOME:-$forerun_home}; done; '
    '[[ -d $HOME || $HOME = "$forerun_home" ]] || mkdir -p -- "$HOME" 2> /dev/null || HOME=$forerun_home'
)


class Environment(NamedTuple):
    variables: dict[str, str]
    setup_script: str = ""  # A shell that has variables must run this before it starts the command.


def build_environment(
    request: ExecutionRequest, image: Image | None, input_list: str, driver: GpuDriver | None
) -> Environment:
    """The image's variables come first. Defaults fill the gaps, fixed variables override, and the driver is prepended.

    A SIF file sets its variables in scripts, so the later steps follow those in the sandbox.
    """
    fixed = _build_fixed_variables(request, image, input_list) | build_unit_variables(request, driver)
    variables = (image.environment if image else {}) | {"HOME": image.home if image else "/tmp"} | fixed
    driver_path_names = _DRIVER_PATH_VARIABLES if driver else ()
    if image and image.is_sif:
        steps = [
            f"forerun_fixed=$(declare -p {shlex.join(fixed)})",
            _SOURCE_SIF_SCRIPTS,
            *(f'export {name}="${{{name}-{value}}}"' for name, value in _DEFAULTS.items()),
            'eval "$forerun_fixed"',
            *(f'export {name}="{DRIVER_DIRECTORY}${{{name}:+:${name}}}"' for name in driver_path_names),
        ]
        return Environment(variables, "".join(f"{step}; " for step in steps))
    variables = _DEFAULTS | variables
    for name in driver_path_names:
        variables[name] = ":".join(filter(None, [DRIVER_DIRECTORY, variables.get(name)]))
    return Environment(variables)


def _build_fixed_variables(request: ExecutionRequest, image: Image | None, input_list: str) -> dict[str, str]:
    """Return the variables that an image cannot set."""
    job_environment = request.settings.environment
    if any("\0" in name + value for name, value in job_environment.items()):
        raise ExecutionError(ErrorKind.PERMANENT, "an environment variable contains a NUL character")
    return {
        "TMPDIR": "/tmp",
        "USER": SANDBOX_USER_NAME,
        "SHELL": image.shell if image else SHELL,
        **dict.fromkeys(_CPU_COUNT_VARIABLES, str(request.cpus)),
        "FORERUN_MEMORY_MB": str(request.memory_mb),
        "FORERUN_TASK_ID": request.spec.id,
        "FORERUN_INPUT_LIST": input_list,
        **job_environment,
    }
