"""What a job's table of pins says about a worker that differs."""

from forerun.job.format.spec import JobSettings
from forerun.partition.tools.table import ToolTable
from forerun.tools.names import ABSENT, FILE


def test_worker_with_a_program_that_is_pinned_as_absent_gets_its_own_remedy():
    table, tool = ToolTable(JobSettings()), f"{FILE}/usr/bin/tool"
    table.add_pins({tool: ABSENT})
    table.record_versions("large", "domain", {tool: b"v1"})

    (description,) = table.describe_differences([tool])

    assert "/usr/bin/tool is on large, but the job has pinned its absence" in description
    assert "Install it on every worker" in description
