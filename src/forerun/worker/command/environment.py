"""The environment variables of a command. Nothing is inherited from the worker."""

from pathlib import Path

from forerun.blocking import read_chunks
from forerun.images.unpack import Image
from forerun.messages.worker import ErrorKind
from forerun.outputs import OutputFile
from forerun.sandbox.protocol import SANDBOX_USER_NAME, SHELL
from forerun.worker.request import ExecutionError, ExecutionRequest

# nproc, OpenBLAS and MKL follow OMP_NUM_THREADS too.
_CPU_COUNT_VARIABLES = ("FORERUN_CPUS", "OMP_NUM_THREADS", "GOMAXPROCS", "RAYON_NUM_THREADS", "PYTHON_CPU_COUNT")
_JVM_VARIABLE = "JAVA_TOOL_OPTIONS"
_JVM_NON_HEAP_MB = 200  # Classes, compiled code, thread stacks and the collector's tables.
_MIN_HEAP_PERCENT = 25
_MAX_HEAP_PERCENT = 75


def build_environment(
    request: ExecutionRequest, image: Image | None, temporary_directory: str, input_list: str, jvm_options: str
) -> dict[str, str]:
    job_environment = request.settings.environment
    if any("\0" in name + value for name, value in job_environment.items()):
        raise ExecutionError(ErrorKind.PERMANENT, "an environment variable contains a NUL character")
    environment = {
        "PATH": "/usr/local/bin:/usr/bin:/bin",
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        **(image.environment if image else {}),
        "HOME": image.home if image else temporary_directory,
        "TMPDIR": temporary_directory,
        "USER": SANDBOX_USER_NAME,
        "SHELL": image.shell if image else SHELL,
        **dict.fromkeys(_CPU_COUNT_VARIABLES, str(request.cpus)),
        "FORERUN_MEMORY_MB": str(request.memory_mb),
        "FORERUN_TASK_ID": request.spec.id,
        "FORERUN_INPUT_LIST": input_list,
        **job_environment,
    }
    if jvm_options:  # The last occurrence of an option applies, so the job's own options override these.
        environment[_JVM_VARIABLE] = f"{jvm_options} {environment.get(_JVM_VARIABLE, '')}".rstrip()
    return environment


def build_jvm_options(request: ExecutionRequest) -> str:
    """Return options that size a JVM for the task, for use where its system calls are not intercepted."""
    if not request.memory_mb and request.cpus == 1:  # A JVM announces the options on stderr.
        return ""
    options = f"-XX:ActiveProcessorCount={request.cpus}"
    if memory_mb := request.memory_mb:
        heap_percent = min(max(100 * (memory_mb - _JVM_NON_HEAP_MB) // memory_mb, _MIN_HEAP_PERCENT), _MAX_HEAP_PERCENT)
        options += f" -XX:MaxRAM={memory_mb}m -XX:MaxRAMPercentage={heap_percent}.0"  # Java 8 requires the fraction.
    return options


def check_no_jvm_announcement(files: list[OutputFile], blob_directory: Path, jvm_options: str) -> None:
    """Fail a task whose outputs hold a line that only jvm_options made a JVM print. Blocks."""
    announcement = f"Picked up {_JVM_VARIABLE}: {jvm_options}".encode()
    for file in files:
        data = b""
        for chunk in read_chunks(blob_directory / file.digest.hex()) if file.data is None else [file.data]:
            if announcement in (data := data[-len(announcement) :] + chunk):
                raise ExecutionError(
                    ErrorKind.TASK_FAILED,
                    f"output {file.path!r} contains the JVM's notice {announcement.decode()!r} about the task's cpus "
                    f"and memory_mb; filter that line, or run `env -u {_JVM_VARIABLE} java`",
                )
