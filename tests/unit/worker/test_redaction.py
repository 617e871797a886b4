import pytest

from forerun.job.format.spec import CommandSpec, JobSettings
from forerun.worker.redaction import redact_environment


@pytest.mark.parametrize(
    ("value", "message", "expected"),
    [
        ("s3cret", "+ mysql -ps3cret", "+ mysql -p${NAME}"),
        ("mysql://lab:Zx81-qq7-KEY@db", "denied: Zx81-qq7-KEY", "denied: ${NAME}"),
        ("first-line\nsecond-line", r"'first-line\nsecond-line'", r"'${NAME}\n${NAME}'"),
        ("/Zx81+qq7/KEY0123456789", "'/Zx81+qq7/KEY01'", "'${NAME}'"),
        ("/opt/bin:/usr/bin", "/usr/bin/which: none in /opt/bin:/usr/bin", "/usr/bin/which: none in ${NAME}"),
        ("1", "exit status: 1", "exit status: 1"),
        ("1", "command.sh: line 1: x", "command.sh: line 1: x"),
        ("65", "exit status: 65", "exit status: 65"),
        ("Zx81q", "+ mysql -pZx81q", "+ mysql -p${NAME}"),
        ("admin", "+ mysql -padmin --badmin", "+ mysql -p${NAME} --badmin"),
        ("4821", "+ unlock -p4821 148210", "+ unlock -p${NAME} 148210"),
        ("on", "no connection on", "no connection ${NAME}"),
        ("sam", "samtools: wrong key sam", "samtools: wrong key ${NAME}"),
        ("stderr", "end of stderr:", "end of stderr:"),
        ("NA12878", "no reads of NA12878", "no reads of NA12878"),
        ("samtools", "command: samtools view", "command: samtools view"),
    ],
)
def test_values_are_redacted_and_other_text_is_kept(value, message, expected):
    spec = CommandSpec("NA12878/view", 0, 0, "samtools view", [], [], None)
    assert redact_environment(message, spec, JobSettings(environment={"NAME": value}), {}) == expected
    assert redact_environment(message, spec, JobSettings(), {value: "NAME"}) == expected


def test_value_of_the_header_is_redacted_if_the_task_overrides_it():
    spec = CommandSpec("load", 0, 0, "false", [], [], None, environment={"TOKEN": "of-this-task"})
    settings = JobSettings(environment={"TOKEN": "Zx81-qq7-KEY"})

    assert redact_environment("Zx81-qq7-KEY and of-this-task", spec, settings, {}) == "${TOKEN} and ${TOKEN}"
