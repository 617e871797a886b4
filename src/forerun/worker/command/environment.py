"""The environment variables of a command. Nothing is inherited from the worker."""

from forerun.images.unpack import Image
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import SANDBOX_USER_NAME, SHELL
from forerun.worker.request import ExecutionError, ExecutionRequest

# nproc, OpenBLAS and MKL follow OMP_NUM_THREADS too.
_CPU_COUNT_VARIABLES = ("FORERUN_CPUS", "OMP_NUM_THREADS", "GOMAXPROCS", "RAYON_NUM_THREADS", "PYTHON_CPU_COUNT")


def build_environment(request: ExecutionRequest, image: Image | None, input_list: str) -> dict[str, str]:
    return {
        "PATH": "/usr/local/bin:/usr/bin:/bin",
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        **(image.environment if image else {}),
        **build_fixed_variables(request, image, input_list),
    }


def build_fixed_variables(request: ExecutionRequest, image: Image | None, input_list: str) -> dict[str, str]:
    """Return the variables that an image cannot set."""
    job_environment = request.settings.environment
    if any("\0" in name + value for name, value in job_environment.items()):
        raise ExecutionError(ErrorKind.PERMANENT, "an environment variable contains a NUL character")
    return {
        "HOME": image.home if image else "/tmp",
        "TMPDIR": "/tmp",
        "USER": SANDBOX_USER_NAME,
        "SHELL": image.shell if image else SHELL,
        **dict.fromkeys(_CPU_COUNT_VARIABLES, str(request.cpus)),
        "FORERUN_MEMORY_MB": str(request.memory_mb),
        "FORERUN_TASK_ID": request.spec.id,
        "FORERUN_INPUT_LIST": input_list,
        **job_environment,
    }
