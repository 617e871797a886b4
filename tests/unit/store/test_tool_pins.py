"""The sink's table of pins of each job."""

from hashlib import sha256

import pytest
from msgspec.structs import replace

from forerun.sink.records import PinSet
from forerun.store import commands, tool_pins
from forerun.store.tables import format_job_key
from forerun.tools.installation import decode_page, name_page
from forerun.tools.modules import encode_module_names
from forerun.tools.names import ABSENT, INSTALLATION, compute_pin_key, name_large_file, name_pin, name_proxy
from tests.unit.store.job_records import JobRecords

FILE, TOOL, OTHER = name_large_file("/mount", b"/\xff"), "program /usr/bin/tool", "program /usr/bin/other"
V1, V2 = b"1" * 8, b"2" * 8
PINS = {"/mount": b"m" * 32, FILE: V1, TOOL: V1, "program /usr/local/bin/tool": ABSENT}


def pin_tools(records, job, *groups):
    return records.run_command(commands.PinTools(job, list(groups)))


def create_pinned_job(records):
    job = records.create_job("first")
    assert pin_tools(records, job, PINS) == PINS
    return job


def delete_job(records, job):
    records.run_command(commands.CancelJob(job))
    records.run_command(commands.DeleteJob(replace(job, state="cancelled")))


def list_pin_records(records):
    return [name for (name, _), value in records.transaction.changes.items() if value and "pin" in name]


def test_group_is_pinned_as_a_whole_and_only_if_it_contradicts_no_pin():
    job = create_pinned_job(records := JobRecords())
    assert pin_tools(records, job, {TOOL: V2, OTHER: V2}, {FILE: None}) == {TOOL: V1, FILE: V1}
    assert pin_tools(records, job, {OTHER: None}, {TOOL: V1, OTHER: V1}, {OTHER: V2}) == {TOOL: V1, OTHER: V1}
    delete_job(records, job)
    assert list_pin_records(records) == []


@pytest.mark.parametrize("is_proxy_first", [True, False])
def test_proxy_shares_the_pin_of_its_target(is_proxy_first):
    job = (records := JobRecords()).create_job("first")
    targets = {"/mount": PINS["/mount"], FILE: V1}
    proxies = {name_proxy("/outer", b"/inner", tool): version for tool, version in targets.items()}
    first, second = (proxies, targets) if is_proxy_first else (targets, proxies)
    pin_tools(records, job, first, dict.fromkeys(second, V2))
    assert pin_tools(records, job, dict.fromkeys(targets | proxies)) == targets | proxies


def test_pins_outlast_a_retry_unless_it_accepts_changed_mounts():
    job = create_pinned_job(records := JobRecords())
    retried = records.run_command(commands.RetryJob(records.run_command(commands.CancelJob(job)), False))
    assert [pin_tools(records, each, dict.fromkeys(PINS, V2)) for each in (job, retried)] == [{}, PINS]
    assert pin_tools(records, records.run_command(commands.RetryJob(retried, True)), dict.fromkeys(PINS)) == {}


@pytest.mark.parametrize("max_count", [3, 2])
def test_restored_job_has_its_pins_or_matches_no_version(monkeypatch, max_count):
    monkeypatch.setattr(tool_pins, "MAX_PIN_SET_SIZE", max_count)
    job = create_pinned_job(records := JobRecords())
    restored = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))
    programs = {tool: version for tool, version in PINS.items() if tool.startswith("program")}
    expected = programs if max_count == 3 else dict.fromkeys(programs, b"lost")
    assert pin_tools(other, restored, dict.fromkeys(programs, V2)) == expected
    assert (tool_pins.export_pin_sets(other.transaction, restored.key) == {"": PinSet(None)}) == (max_count == 2)


@pytest.mark.parametrize("worker_count", [7, 30])
def test_pins_of_workers_do_not_displace_the_other_pins_of_a_backup(monkeypatch, worker_count):
    monkeypatch.setattr(tool_pins, "MAX_PIN_SET_SIZE", 10)
    job = create_pinned_job(records := JobRecords())
    tools = [name_pin("file /var/lib/texmf/ls-R", f"worker-{index}") for index in range(worker_count)]
    pin_tools(records, job, dict.fromkeys(tools, V1))
    for _ in range(2):
        pin_sets = tool_pins.export_pin_sets(records.transaction, job.key)
        job = (records := JobRecords()).create_job("first", pin_sets)
        assert pin_tools(records, job, {TOOL: V2}) == {TOOL: V1}
        assert list(pin_tools(records, job, dict.fromkeys(tools)).values()) == [V1] * worker_count
        assert pin_tools(records, job, dict.fromkeys(tools, V1)) == dict.fromkeys(tools, V1)
    delete_job(records, job)
    assert list_pin_records(records) == []


@pytest.mark.parametrize("max_worker_pin_count", [0, 1])
def test_restored_job_refuses_a_changed_generated_file_whose_pin_did_not_fit(monkeypatch, max_worker_pin_count):
    monkeypatch.setattr(tool_pins, "MAX_PIN_SET_SIZE", 3)
    monkeypatch.setattr(tool_pins, "MAX_WORKER_PIN_COUNT", max_worker_pin_count)
    job = create_pinned_job(records := JobRecords())
    pin_tools(records, job, {(tool := name_pin("file /var/lib/texmf/ls-R", "worker")): V1})
    job = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))
    assert pin_tools(other, job, {tool: V2}) != {tool: V2}


def test_job_is_not_created_with_the_staged_pins_of_another_restore():
    records, part = JobRecords(), compute_pin_key(tool := name_pin("file /var/lib/texmf/ls-R", "worker"), {}) + V1
    records.run_command(commands.StagePins("first", 0, part[:-1] + b"2"))
    assert records.create_job("first", staged_digests=[sha256(part).digest()]) is None
    records.run_command(commands.StagePins("first", 0, part))
    job = records.create_job("first", staged_digests=[sha256(part).digest()])
    assert pin_tools(records, job, {tool: V2}) == {tool: V1}
    assert "staged-pins" not in list_pin_records(records)
    records.run_command(commands.StagePins("first", 0, part))
    delete_job(records, job)
    assert list_pin_records(records) == []


def test_restored_job_has_the_module_names_of_a_step():
    pins = PINS | {"modules in /usr/lib": encode_module_names(f"module{index}" for index in range(100))}
    pin_tools(records := JobRecords(), job := records.create_job("first"), pins)
    restored = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))
    assert pin_tools(other, restored, {"/mount": pins["/mount"]}, dict.fromkeys(pins)) == pins


def test_installation_is_pinned_only_by_a_proposal_that_knows_every_page_of_names():
    job = (records := JobRecords()).create_job("first")
    pin_tools(records, job, {"file /usr/a": V1}, {"file /usr/a": V1, "file /usr/b": ABSENT, FILE: V1})
    job = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))
    for index, tool in enumerate(["file /usr/a", "file /usr/b"]):
        (page,) = pin_tools(other, job, {INSTALLATION: V1, name_page(index): ABSENT}).values()
        assert decode_page(page) == [tool]
    assert pin_tools(other, job, {INSTALLATION: V1, name_page(2): ABSENT})[INSTALLATION] == V1


def test_file_is_pinned_only_together_with_the_pinned_installation():
    pin_tools(records := JobRecords(), job := records.create_job("first"), {INSTALLATION: V1})
    assert pin_tools(records, job, {"file /usr/a": V2}) == {INSTALLATION: V1}
    assert pin_tools(records, job, proposal := {"file /usr/a": V1, INSTALLATION: V1}) == proposal


def test_backup_without_room_for_the_names_keeps_the_pins_and_matches_no_installation(monkeypatch):
    monkeypatch.setattr(tool_pins, "MAX_PIN_SET_SIZE", 110)
    pins = {f"file /usr/{index}": V1 for index in range(100)}
    pin_tools(records := JobRecords(), job := records.create_job("first"), pins)
    job = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))
    assert pin_tools(other, job, dict.fromkeys(pins)) == pins
    (tool,) = decode_page(pin_tools(other, job, {name_page(0): None})[name_page(0)])
    assert tool not in pins and pin_tools(other, job, {tool: ABSENT}) != {tool: ABSENT}


def test_shared_pin_set_of_an_earlier_release_applies_and_is_deleted_with_its_last_job():
    records = JobRecords()
    first, second = map(records.create_job, ("first", "second"))
    key, put_record = compute_pin_key(FILE, {"/mount": b"m"}), records.transaction.put_record
    put_record(tool_pins._BUCKETS, f"{b'id'.hex()}/{key[0]}", {key: V1, key[:1] * 8: [(["host"], V2)]})
    put_record(tool_pins._REFERENCE_COUNTS, b"id".hex(), 2)
    for job in first, second:
        put_record(tool_pins._JOB_PIN_SETS, format_job_key(job.key), {"/mount": b"id"})
    delete_job(records, first)
    assert pin_tools(records, second, {"/mount": b"m"}, {FILE: V2})[FILE] == V1
    delete_job(records, second)
    assert list_pin_records(records) == []
