"""The environment variables of a command. Nothing is inherited from the worker."""

from pathlib import Path

from forerun.net.messages import ErrorKind
from forerun.worker.command.launcher.protocol import SANDBOX_USER_NAME, SHELL
from forerun.worker.request import ExecutionError, ExecutionRequest

# nproc, OpenBLAS and MKL follow OMP_NUM_THREADS too.
_CPU_COUNT_VARIABLES = ("FORERUN_CPUS", "OMP_NUM_THREADS", "GOMAXPROCS", "RAYON_NUM_THREADS", "PYTHON_CPU_COUNT")
_JVM_VARIABLE = "JAVA_TOOL_OPTIONS"
_JVM_NON_HEAP_MB = 200  # Classes, compiled code, thread stacks and the collector's tables.
_MIN_HEAP_PERCENT = 25
_MAX_HEAP_PERCENT = 75


def build_environment(request: ExecutionRequest, temporary_directory: Path, input_list: Path) -> dict[str, str]:
    job_environment = request.settings.environment
    if any("\0" in name + value for name, value in job_environment.items()):
        raise ExecutionError(ErrorKind.PERMANENT, "an environment variable contains a NUL character")
    environment = {
        "PATH": "/usr/local/bin:/usr/bin:/bin",
        "HOME": str(temporary_directory),
        "TMPDIR": str(temporary_directory),
        "USER": SANDBOX_USER_NAME,
        "SHELL": SHELL,
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        **dict.fromkeys(_CPU_COUNT_VARIABLES, str(request.cpus)),
        "FORERUN_MEMORY_MB": str(request.memory_mb),
        "FORERUN_TASK_ID": request.spec.id,
        "FORERUN_INPUT_LIST": str(input_list),
        **job_environment,
    }
    # A JVM announces the variable on stderr, so a task that declares no resources is spared it.
    if request.memory_mb or request.cpus > 1:
        # The last occurrence of an option applies, so the job's own options override these.
        options = f"{_build_jvm_options(request)} {job_environment.get(_JVM_VARIABLE, '')}"
        environment[_JVM_VARIABLE] = options.rstrip()
    return environment


def _build_jvm_options(request: ExecutionRequest) -> str:
    """Return options that size a JVM's thread pools and default heap for the task instead of the host."""
    options = f"-XX:ActiveProcessorCount={request.cpus}"
    if memory_mb := request.memory_mb:
        heap_percent = min(max(100 * (memory_mb - _JVM_NON_HEAP_MB) // memory_mb, _MIN_HEAP_PERCENT), _MAX_HEAP_PERCENT)
        options += f" -XX:MaxRAM={memory_mb}m -XX:MaxRAMPercentage={heap_percent}.0"  # Java 8 requires the fraction.
    return options
