"""Classifies a failed execution of a command and writes its report."""

import errno
import os
import re
import signal

from forerun.messages.worker import ErrorKind
from forerun.sandbox.external_signals import LIMIT_SIGNALS, SHUTDOWN_SIGNALS
from forerun.sandbox.protocol import Launch, ProcessResult
from forerun.worker.command.trial import build_unavailable_error
from forerun.worker.request import ExecutionError

MAX_QUOTED_COMMAND_LENGTH = 4096

FULL_DISK_MESSAGES = (os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT))
_MISSING_PROGRAM_MESSAGE = ": command not found"
_MACHINE_FAULT_MESSAGES = (
    *map(os.strerror, (errno.EIO, errno.ESTALE, errno.ENOTCONN, errno.EUCLEAN)),
    ": error while loading shared libraries",
    *("ModuleNotFoundError: ", "there is no package called", ".pm in @INC"),
)
# A program whose allocation fails, or whose child the kernel kills, often exits with an ordinary status.
_find_memory_errors = re.compile(
    r"(?i)MemoryError|bad_alloc|(out of|not enough|insufficient) memory|memory exhausted|memory allocation"
    r"|(cannot|could not|couldn't|unable to|failed to) allocate|\bkilled\b|SIGKILL|signal 9\b"
).finditer
_FULL_HEAP_MESSAGES = ("OutOfMemoryError: Java heap space", "OutOfMemoryError: GC overhead limit exceeded")
_SIGNALS_BY_EXIT_STATUS: dict[int | None, signal.Signals] = {128 + number: number for number in signal.Signals}
# The errors by which a sandbox differs from a plain directory.
_SANDBOX_HINTS = {
    errno.EROFS: "`mounts` and system directories are read-only; write to the working directory or to /tmp",
    errno.EXDEV: "use `cp` or `ln -s` for a file of a mount, and `mv` to rename a directory of an image",
    errno.ELOOP: "if the path is an automounted directory, list that directory itself in `mounts`",
}


def classify_failure(result: ProcessResult, launch: Launch) -> ExecutionError:
    """Return the error of a result that is no success."""
    match result.outcome:
        case "no-sandbox":
            return build_unavailable_error(result.detail)
        case "io-error":
            is_full = any(message in result.detail for message in FULL_DISK_MESSAGES)
            kind = ErrorKind.OUT_OF_SPACE if is_full else ErrorKind.WORKER_FAULT
            return ExecutionError(kind, f"I/O error on the worker: {result.detail}")
        case "directory-full":
            reason = f"No space left in {result.detail} while the command ran; write to $TMPDIR instead"
            return ExecutionError(ErrorKind.TASK_FAILED, reason, is_inconclusive=True)
        case "disk-full" if result.is_over_quota:
            return ExecutionError(ErrorKind.OUT_OF_SPACE, "Disk quota exceeded on the worker while the command ran")
        case "disk-full":
            return ExecutionError(ErrorKind.OUT_OF_SPACE, "No space left on the worker's disk while the command ran")
        case "invalid-outputs":
            if reason := _describe_full_heap(result, launch):  # A JVM exits with 0 unless its main thread failed.
                return ExecutionError(ErrorKind.OUT_OF_MEMORY, f"{reason}; {result.detail}")
            return ExecutionError(ErrorKind.TASK_FAILED, result.detail)
        case "not-started":
            return ExecutionError(ErrorKind.TASK_FAILED, f"cannot start the command: {result.detail}")
        case "lost" | "cancelled" | "shared-write" | "search-path":
            cause = f"failed: {result.detail}" if result.detail else "was killed, and not by the worker"
            return ExecutionError(ErrorKind.TERMINATED, f"the command's supervisor {cause}")
        case "memory":
            reason = f"out of memory: the command exceeded memory_mb={launch.memory_mb}"
            return ExecutionError(ErrorKind.OUT_OF_MEMORY, reason)
        case "timeout":
            reason = f"the command exceeded timeout_s={launch.timeout_s:g}; still running: {result.detail}"
            return ExecutionError(ErrorKind.TASK_FAILED, reason)
        case "idle":
            return ExecutionError(
                ErrorKind.TASK_FAILED,
                f"the script exited, but left background processes that stayed idle for {launch.idle_timeout_s:g} s "
                f"or more: {result.detail}. The outputs may be incomplete. `wait` for these processes or `kill` them.",
            )
        case "signalled":
            return _build_signal_error(int(result.detail))
        case "exited":
            return _classify_exit_status(result, launch)


def _describe_full_heap(result: ProcessResult, launch: Launch) -> str:
    """Return an empty string unless a JVM has reported a full heap that a larger memory_mb would enlarge."""
    text = f"{result.stderr_text}\n{result.stdout_text}"
    if launch.memory_mb and any(message in text for message in _FULL_HEAP_MESSAGES):
        return f"out of memory: a JVM filled its heap under memory_mb={launch.memory_mb}"
    return ""


def _mentions_lack_of_memory(text: str, task_id: str) -> bool:
    """A match within a longer segment of task_id, such as the sample "heat-killed-2", does not count."""
    name_spans = [each.span() for name in task_id.split("/") for each in re.finditer(re.escape(name), text)]
    return any(
        not any(
            start <= match.start() and match.end() <= end and match.span() != (start, end) for start, end in name_spans
        )
        for match in _find_memory_errors(text)
    )


def _build_signal_error(signal_number: int) -> ExecutionError:
    name = next((each.name for each in signal.Signals if each == signal_number), f"signal {signal_number}")
    if signal_number in LIMIT_SIGNALS:
        reason = f"the command got a {name} from a resource limit of the worker; see `ulimit -t` and `ulimit -f`"
        return ExecutionError(ErrorKind.TASK_FAILED, reason, is_inconclusive=True)
    reason = f"the command got a {name} that the worker did not send"
    if signal_number == signal.SIGKILL:
        return ExecutionError(ErrorKind.OUT_OF_MEMORY, f"probably out of memory: {reason}")
    return ExecutionError(ErrorKind.TERMINATED, reason)


def _classify_exit_status(result: ProcessResult, launch: Launch) -> ExecutionError:
    fatal_signal = _SIGNALS_BY_EXIT_STATUS.get(result.exit_status)
    text = f"{result.stderr_text}\n{result.stdout_text}"  # A script may redirect either stream to the other.
    if fatal_signal and fatal_signal in (signal.SIGKILL, *SHUTDOWN_SIGNALS):
        return _build_signal_error(fatal_signal)
    if reason := _describe_full_heap(result, launch):
        return ExecutionError(ErrorKind.OUT_OF_MEMORY, reason)
    if any(message in text for message in FULL_DISK_MESSAGES):  # A quota leaves the disk with space.
        return ExecutionError(ErrorKind.OUT_OF_SPACE, "the worker's disk is full")
    reason = "the command failed"
    if fatal_signal is signal.SIGPIPE:
        reason += (
            " with SIGPIPE: a program wrote to a pipe whose reader, such as `head` or `grep -q`, had exited. "
            "Run `set +o pipefail` before that pipeline if this is intended"
        )
    elif fatal_signal is not None:
        reason += f" with {fatal_signal.name} ({signal.strsignal(fatal_signal)})"
    hints = [hint for code, hint in _SANDBOX_HINTS.items() if os.strerror(code) in text]
    if _MISSING_PROGRAM_MESSAGE in text:
        hints.append("a job sees only the programs that most hosts have; list others in `mounts`, or use an image")
    # A sign of a machine's fault overrides EX_DATAERR, because a script may map every error to that status.
    is_inconclusive = (
        result.exit_status != os.EX_DATAERR
        or bool(hints)
        or any(message in text for message in _MACHINE_FAULT_MESSAGES)
        or _mentions_lack_of_memory(text, launch.environment.get("FORERUN_TASK_ID", ""))
    )
    return ExecutionError(ErrorKind.TASK_FAILED, "\nhint: ".join([reason, *hints]), is_inconclusive=is_inconclusive)


def format_failure(reason: str, command: str, result: ProcessResult | None) -> str:
    if len(command) > MAX_QUOTED_COMMAND_LENGTH:
        command = f"{command[:MAX_QUOTED_COMMAND_LENGTH]}... ({len(command):,} characters)"
    lines = [reason, f"command: {command.strip()}"]
    if result is not None and result.exit_status is not None:
        lines.append(f"exit status: {result.exit_status}")
        if result.stdout_text:
            lines.append(f"end of stdout:\n{result.stdout_text.rstrip()}")
        lines.append(f"end of stderr:\n{result.stderr_text.rstrip()}" if result.stderr_text else "stderr is empty")
    return "\n".join(lines)
