"""A failure shows the end of the file to which stderr was redirected."""

import pytest

from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError

TOOL = "tool() { seq 5000 >&2; echo \"$@\" | tr - ' ' >&2; return 1; }\n"


def run_failing_command(worker, command, **options):
    with pytest.raises(ExecutionError) as caught:
        worker.run_command(TOOL + command, **options)
    assert caught.value.kind is ErrorKind.TASK_FAILED
    return caught.value


@pytest.mark.parametrize(
    ("command", "path"),
    [
        ("tool bad-record 2> tool.log", "tool.log"),
        ("tool bad-record >./tool.log 2>&1", "tool.log"),
        ("tool bad-record &>> 'a b'", "a b"),
        ('s=x; mkdir logs; exec 2>"logs/${s}.err"; tool bad-record', "logs/x.err"),
        ("mkdir d; cd d; tool bad-record 2>log", "d/log"),
        ("tool old 2>z || touch -d yesterday z; tool bad-record 2>a", "a"),
        ("tool bad-record 2>log || true", "log"),
    ],
)
def test_failure_ends_with_the_log(worker, command, path):
    message = str(run_failing_command(worker, command))
    log = message.partition(f"end of {path!r}, to which stderr was redirected:\n")[2]
    assert log.endswith("5000\nbad record")
    assert len(log) <= 4096


def test_log_in_the_private_temporary_directory_is_found(worker):
    assert str(run_failing_command(worker, "tool bad-record 2> /tmp/log")).endswith("bad record")


@pytest.mark.parametrize("replacement", ["ln -s {path} log", "ln -s log log", "mkfifo log", "mkdir log", "true"])
def test_only_a_regular_file_of_the_sandbox_is_read(worker, tmp_path, replacement):
    (tmp_path / "other").write_text("not the task's")
    command = f"true 2> log; rm log; {replacement.format(path=tmp_path / 'other')}; tool 2> /dev/null"
    assert str(run_failing_command(worker, command)).endswith("stderr is empty")


@pytest.mark.parametrize("redirection", ["", "2> log"])
@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("truncated-file", False),
        ("MemoryError", True),
        ("std::bad_alloc", True),
        ("Cannot-allocate-memory", True),
        ("line-3:--17-Killed", True),
        ("Input/output-error", True),
    ],
)
def test_lack_of_memory_or_a_machine_fault_cannot_omit_a_task(worker, line, expected, redirection):
    assert run_failing_command(worker, f"tool {line} {redirection} || exit 65").is_inconclusive is expected


@pytest.mark.parametrize(
    ("task_id", "line", "expected"),
    [
        ("heat-killed-2/check", "heat-killed-2.fastq is truncated", False),
        ("check/UV killed", "UV killed: no reads", False),
        ("heat-killed-2/check", "heat-killed-2: line 3: 17 Killed", True),
        ("Killed/check", "line 3: 17 Killed", True),
        ("s1/allocate", "Cannot allocate memory", True),
    ],
)
def test_name_of_the_task_is_no_sign_of_a_lack_of_memory(worker, task_id, line, expected):
    assert worker.get_error(f"echo '{line}' >&2; exit 65", task_id=task_id).is_inconclusive is expected


@pytest.mark.parametrize("command", ["exit 1", "exit 64", "exit 255", "kill -XCPU $$", "(exit 65) | false"])
def test_only_exit_status_65_is_a_data_error(worker, command):
    assert worker.get_error(command).is_inconclusive


@pytest.mark.parametrize("message", ["No space left on device", "Input/output error", "tool: command not found"])
def test_machine_fault_on_stdout_overrides_exit_status_65(worker, message):
    assert worker.get_error(f"echo {message}; exit 65").is_inconclusive
