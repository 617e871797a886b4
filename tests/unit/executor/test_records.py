"""What a worker records of a command: its logs and its resources."""

from forerun.job.format.spec import SANDBOX_VERSION
from forerun.tools.sets import decode_tool_set
from tests.unit.executor.harness import SYSTEM_TREES, create_command


def test_record_has_the_ends_of_the_streams_and_the_resources(worker):
    wait_for_other = "open F, qq(>$ARGV[0]); select $_, $_, $_, 0.01 until -e q(a) && -e q(b)"
    allocate = f"perl -e '$x = 1; $x x= 100 << 20; {wait_for_other}; sleep 1'"
    burn = "perl -e '1 while (times)[0] + (times)[1] < 0.2'"
    command = f"seq 5000; printf '\\377' >&2; {allocate} a | {allocate} b; {burn} & touch out"
    record = worker.run(create_command(command)).command
    assert (len(record.stdout), record.stdout[-5:], record.stderr) == (4096, b"5000\n", b"\xff")
    assert record.duration_s >= 1.2
    assert record.cpu_s >= 0.2
    assert 185 <= record.peak_memory_mb <= 250
    assert (decode_tool_set(record.tool_set).trees, record.sandbox_version) == (SYSTEM_TREES, SANDBOX_VERSION)


def test_failure_has_a_record(worker):
    assert worker.get_error("echo reason >&2; false").command.stderr == b"reason\n"
