"""What a job's table of pins says about a worker that differs."""

from unittest.mock import Mock

import pytest

from forerun.job.format.spec import JobSettings
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.partition.tools.table import ToolTable
from forerun.tools.names import ABSENT, FILE, name_pin


def test_worker_with_a_program_that_is_pinned_as_absent_gets_its_own_remedy():
    table, tool = ToolTable(JobSettings()), f"{FILE}/usr/bin/tool"
    table.add_pins({tool: ABSENT})
    table.record_versions("large", "domain", {tool: b"v1"})

    (description,) = table.describe_differences([tool])

    assert "/usr/bin/tool is on large, but the job has pinned its absence" in description
    assert "Install it on every worker" in description


PROGRAM, FORMAT = f"{FILE}/usr/bin/tex", f"{FILE}/var/lib/texmf/tex.fmt"


def accept_proposals(table):
    pins = {tool: version for each in table.take_proposals() for tool, version in each.items() if version is not None}
    table.add_pins(pins)
    return pins


def create_table_with_generated_file():
    (table := ToolTable(JobSettings())).add_pins({PROGRAM: b"1", "/database": b"1", f"{FILE}/usr/bin/bwa": b"1"})
    assert table.pin_generated_tools("first", {PROGRAM: b"1", FORMAT: b"a"}) == [name_pin(FORMAT, "first")]
    assert list(table.queried_tools) == [FORMAT]
    assert accept_proposals(table) == {name_pin(FORMAT, "first"): b"a"}
    return table


@pytest.mark.parametrize("versions", [{}, {FORMAT: ABSENT}, {"/database": ABSENT}, {f"{FILE}/usr/bin/bwa": b"0"}])
def test_generated_file_is_pinned_for_each_worker_that_has_the_tools_of_its_user(versions):
    table = create_table_with_generated_file()
    table.record_versions("idle", "idle", {PROGRAM: b"1", FORMAT: b"b"} | versions)
    accept_proposals(table)
    assert table.is_usable("idle", [FORMAT])
    table.record_versions("idle", "idle", {FORMAT: b"c"})
    assert not table.is_usable("idle", [FORMAT])


@pytest.mark.parametrize("version", [ABSENT, b"0"])
def test_generated_file_is_pinned_after_the_installation_or_repair_of_its_user(version):
    table = create_table_with_generated_file()
    table.record_versions("idle", "idle", {PROGRAM: version, FORMAT: version})
    table.record_versions("idle", "idle", {PROGRAM: b"1"})
    assert not accept_proposals(table) and FORMAT not in table.workers["idle"].versions
    table.record_versions("idle", "idle", {FORMAT: b"c"})
    assert accept_proposals(table) == {name_pin(FORMAT, "idle"): b"c"}
    assert table.is_usable("idle", [PROGRAM, FORMAT])


def test_pin_of_a_generated_file_compares_only_its_worker(monkeypatch):
    table = create_table_with_generated_file()
    table.record_versions("first", "first", {FORMAT: b"a"})
    table.record_versions("idle", "idle", {FORMAT: b"b"})
    monkeypatch.setattr(table, "find_conflicts", spy := Mock(wraps=table.find_conflicts))
    table.add_pins({name_pin(FORMAT, "idle"): b"earlier"})
    assert [call.args[0] for call in spy.call_args_list] == ["idle"]
    assert not table.is_usable("idle", [FORMAT])


@pytest.mark.parametrize("missing_version", [ABSENT, EMPTY_FINGERPRINT])
@pytest.mark.parametrize("first_workers", ["abcde", "abc", "de"])
def test_inner_mount_is_pinned_although_the_outer_pin_lacks_it(missing_version, first_workers):
    table = ToolTable(JobSettings(task_mounts=(outer := "/references", inner := "/references/kraken")))
    for names in first_workers, "abcde", "abcde":
        for name in names:
            versions = (b"small", missing_version) if name in "abc" else (name.encode(), b"kraken")
            table.record_versions(name, name, dict(zip((outer, inner), versions, strict=True)))
        table.count_votes({name: name for name in names}, lambda *_: True, 0)
        accept_proposals(table)
    assert table.pins == {outer: b"small", inner: b"kraken"}
