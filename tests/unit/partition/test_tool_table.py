"""What a job's table of pins says about a worker that differs."""

from forerun.job.format.spec import JobSettings
from forerun.partition.tools.table import ToolTable
from forerun.tools.names import ABSENT, FILE, name_pin


def test_worker_with_a_program_that_is_pinned_as_absent_gets_its_own_remedy():
    table, tool = ToolTable(JobSettings()), f"{FILE}/usr/bin/tool"
    table.add_pins({tool: ABSENT})
    table.record_versions("large", "domain", {tool: b"v1"})

    (description,) = table.describe_differences([tool])

    assert "/usr/bin/tool is on large, but the job has pinned its absence" in description
    assert "Install it on every worker" in description


def test_generated_file_is_pinned_for_each_worker_that_has_it_and_the_pinned_tools():
    table, program, tool = ToolTable(JobSettings()), f"{FILE}/usr/bin/tex", f"{FILE}/var/lib/texmf/tex.fmt"
    table.add_pins({program: b"1"})
    assert table.pin_generated_tools("first", {program: b"1", tool: b"a"}) == [name_pin(tool, "first")]
    assert list(table.queried_tools) == [tool]
    for name, versions in ("idle", (b"1", b"b")), ("installing", (b"1", b"")), ("outdated", (b"0", b"c")):
        table.record_versions(name, name, dict(zip((program, tool), versions, strict=True)))
    proposals = table.take_proposals()
    assert proposals == [{name_pin(tool, "first"): b"a"}, {name_pin(tool, "idle"): b"b"}]
    table.add_pins(proposals[0] | proposals[1])
    assert table.is_usable("idle", [tool])
    for name in list(table.workers):
        table.record_versions(name, name, {program: b"1", tool: b"d"})
    assert [name for name in table.workers if not table.is_usable(name, [tool])] == ["idle"]
