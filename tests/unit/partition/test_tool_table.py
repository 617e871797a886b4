"""What a job's table of pins says about a worker that differs."""

from unittest.mock import Mock

import pytest

from forerun.job.format.spec import JobSettings
from forerun.messages.fingerprints import EMPTY_FINGERPRINT
from forerun.partition.tools.table import ToolTable
from forerun.tools.names import ABSENT, ALIASES, FILE, encode_aliases, name_pin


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


def pin_mounts(mounts, hosts, pins=(), count_limit=None):
    """hosts has, by the workers' names, the version of each path or the target of each link."""
    (table := ToolTable(JobSettings(task_mounts=mounts))).add_pins(dict(pins))
    files_by_worker = {name: files for names, files in hosts.items() for name in names}
    for _ in range(count_limit or len(mounts) + 2):
        for name, files in files_by_worker.items():
            links = {path: target for path, target in files.items() if isinstance(target, str)}
            versions = {tool: files.get(links.get(tool, tool), ABSENT) for tool in table.queried_tools}
            aliases = {ALIASES + each: encode_aliases([links[each]] if each in links else []) for each in mounts}
            table.record_versions(name, name, versions | aliases)
        table.count_votes({name: name for name in files_by_worker}, lambda *_: True, 0)
        accept_proposals(table)
    return [table.pins.get(each) for each in mounts]


OLD_HOST, NEW_HOST = {"/opt": b"old", "/opt/tool": b"v1"}, {"/opt": b"new", "/opt/tool": b"v2"}
LINK = {"/current": "/opt/tool"}


def test_outer_mount_is_pinned_before_a_link_into_it():
    hosts = {"ab": OLD_HOST | LINK} | {name: NEW_HOST | LINK | {"/opt": name.encode()} for name in "cde"}
    assert pin_mounts(["/current", "/opt"], hosts) == [b"v1", b"old"]


@pytest.mark.parametrize(("version", "expected"), [(b"v1", b"v1"), (b"v2", None)])
def test_outer_pin_binds_a_link_that_its_hosts_lack(version, expected):
    hosts = {"abc": OLD_HOST, "de": NEW_HOST | LINK | {"/opt/tool": version}}
    assert pin_mounts(["/current", "/opt"], hosts) == [expected, b"old"]


@pytest.mark.parametrize("pins", [{"/current": b"v1"}, {"/opt/tool": b"v1"}])
@pytest.mark.parametrize(("mount", "expected"), [("/opt", b"old"), ("/opt/tool", b"v1")])
def test_pin_binds_a_mount_of_the_same_or_an_outer_directory(pins, mount, expected):
    mounts = ["/current", mount, *pins.keys() - {"/current", mount}]
    assert pin_mounts(mounts, {"ab": OLD_HOST | LINK, "cde": NEW_HOST | LINK}, pins)[:2] == [b"v1", expected]


@pytest.mark.parametrize("pins", [{}, {"/opt/2": b"v2"}])
def test_link_does_not_bind_a_directory_to_which_it_leads_only_on_other_hosts(pins):
    hosts = {"abc": {"/current": "/opt/1", "/opt/1": b"v1"}, "de": {"/current": "/opt/2", "/opt/2": b"v2"}}
    assert pin_mounts(["/current", "/opt/2"], hosts, pins) == [b"v1", b"v2"]


def test_two_spellings_of_a_mount_have_one_version():
    hosts = {names: dict.fromkeys(["/opt", "/opt/"], names.encode()) for names in ("ab", "cde")}
    assert pin_mounts(["/opt", "/opt/"], hosts, {"/opt/": b"ab"}) == [b"ab", b"ab"]


@pytest.mark.parametrize("pins", [{}, {"/samples/7/tool": b"v1"}])
def test_many_links_to_one_directory_get_one_version_in_a_few_counts(pins):
    links = {f"/samples/{index}/tool": "/opt/tool" for index in range(20)}
    hosts = {"ab": OLD_HOST | links, "cde": NEW_HOST | links}
    assert pin_mounts(list(links), hosts, pins, count_limit=3) == [b"v1" if pins else b"v2"] * len(links)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first answer decides a tie")
def test_tie_between_versions_of_a_mount_goes_to_the_hosts_that_have_every_mount():
    hosts = {"ab": NEW_HOST, "cd": OLD_HOST | LINK}
    assert pin_mounts(["/current", "/opt/tool"], hosts) == [b"v1", b"v1"]
