"""The sink's pins of trees and of large mounted files, and those that earlier releases have left."""

import zlib

import pytest
from msgspec.structs import replace

from forerun.sink.protocol import Pins
from forerun.sink.records import PinSet, TreePin
from forerun.store import commands, tool_pins
from forerun.store.tables import format_job_key
from forerun.tools.names import ABSENT, compute_pin_key, name_large_file, name_proxy
from forerun.tools.sets import pack_pins
from forerun.trees.versions import SYSTEM, TreeId
from tests.unit.store.job_records import JobRecords

FILE, SECOND, OTHER = (name_large_file("/mount", suffix) for suffix in (b"/\xff", b"/second", b"/other"))
V1, V2 = b"1" * 8, b"2" * 8
PINS = {FILE: V1, SECOND: V1}
FIRST_TREE, LATER_TREE = (TreePin((TreeId(each, each, each),) * 2, ("a", "b")) for each in (V1, V2))


def pin_files(records, job, *groups):
    return records.run_command(commands.PinTools(job, {}, list(groups))).files


def pin_trees(records, job, trees, has_earlier_pins=False):
    return records.run_command(commands.PinTools(job, trees, [], has_earlier_pins))


def create_pinned_job(records):
    job = records.create_job("first")
    assert records.run_command(commands.PinTools(job, {SYSTEM: FIRST_TREE}, [PINS])) == Pins({SYSTEM: FIRST_TREE}, PINS)
    return job


def delete_job(records, job):
    records.run_command(commands.CancelJob(job))
    records.run_command(commands.DeleteJob(replace(job, state="cancelled")))


def list_pin_records(records):
    return [name for (name, _), value in records.transaction.changes.items() if value and "pin" in name]


def test_first_proposal_for_each_tree_wins():
    job = create_pinned_job(records := JobRecords())
    proposal = {SYSTEM: LATER_TREE, "/mount": LATER_TREE}
    assert pin_trees(records, job, proposal).trees == proposal | {SYSTEM: FIRST_TREE}


def test_group_is_pinned_as_a_whole_and_only_if_it_contradicts_no_pin():
    job = create_pinned_job(records := JobRecords())
    assert pin_files(records, job, {SECOND: V2, OTHER: V2}, {FILE: None}) == PINS
    assert pin_files(records, job, {OTHER: None}, {SECOND: V1, OTHER: V1}, {OTHER: V2}) == {SECOND: V1, OTHER: V1}
    delete_job(records, job)
    assert list_pin_records(records) == []


@pytest.mark.parametrize("order", [1, -1])
def test_proxy_shares_the_pin_of_its_target(order):
    job = (records := JobRecords()).create_job("first")
    first, second = [FILE, name_proxy("/outer", b"/inner", FILE)][::order]
    assert pin_files(records, job, {first: V1}, {second: V2}) == {first: V1, second: V1}


def test_pins_outlast_a_retry_unless_it_accepts_changed_mounts():
    def propose_changes(job):
        return records.run_command(commands.PinTools(job, {SYSTEM: LATER_TREE}, [dict.fromkeys(PINS, V2)]))

    job = create_pinned_job(records := JobRecords())
    retried = records.run_command(commands.RetryJob(records.run_command(commands.CancelJob(job)), False))
    assert [propose_changes(job), propose_changes(retried)] == [Pins(), Pins({SYSTEM: FIRST_TREE}, PINS)]
    accepted = records.run_command(commands.RetryJob(retried, True))
    assert propose_changes(retried) == Pins()
    assert propose_changes(accepted) == Pins({SYSTEM: LATER_TREE}, dict.fromkeys(PINS, V2))


def test_restored_job_has_every_pin_and_keeps_those_of_sources_when_it_accepts_changed_mounts():
    source_pins = {f"source {index}": V1 for index in range(91_000)}
    job = create_pinned_job(records := JobRecords())
    pin_files(records, job, source_pins)

    restored = (other := JobRecords()).create_job("first", tool_pins.export_pin_sets(records.transaction, job.key))

    proposal = dict.fromkeys([*PINS, "source 0", "source 90999", "source unread"])
    assert pin_files(other, restored, proposal) == PINS | {"source 0": V1, "source 90999": V1}
    accepted = other.run_command(commands.RetryJob(restored, True))
    assert pin_files(other, accepted, proposal) == {"source 0": V1, "source 90999": V1}
    delete_job(other, accepted)
    assert list_pin_records(other) == []


def test_backup_that_has_lost_its_pins_matches_no_large_file_but_any_source():
    restored = (records := JobRecords()).create_job("first", {"": PinSet(None)})
    assert pin_files(records, restored, {FILE: V2}, {"source 0": V1}) == {FILE: b"lost", "source 0": V1}
    assert tool_pins.export_pin_sets(records.transaction, restored.key)[""] == PinSet(None)


def pack_earlier_pins(pins):
    """Return the pin set in which release 2a12099 kept the pins of a host's tools, with a page of their names."""
    page = zlib.compress("\n".join(pins).encode())
    pins = pins | {"page 0 of pinned names": page + bytes(-len(page) % 8)}
    return {"": PinSet(pack_pins({compute_pin_key(tool): version for tool, version in pins.items()}))}


def test_donors_must_be_compared_with_the_pins_of_an_earlier_release_also_after_a_backup():
    files = {"file /usr/bin/tool": V1, "file /usr/local/bin/tool": ABSENT}
    job = (records := JobRecords()).create_job("first", pack_earlier_pins(files | {"listing of /usr/bin": V1}))
    job = records.create_job("restored", tool_pins.export_pin_sets(records.transaction, job.key), {"/mount": b"m"})
    trees = {SYSTEM: FIRST_TREE, "/mount": FIRST_TREE}
    assert pin_trees(records, job, trees) == Pins(earlier=files | {"/mount": b"m"})
    assert pin_trees(records, job, trees, has_earlier_pins=True) == Pins(trees)
    assert pin_trees(records, records.run_command(commands.RetryJob(job, True)), trees) == Pins(trees)


def test_shared_pin_set_of_an_earlier_release_applies_and_is_deleted_with_its_last_job():
    records, fingerprints = JobRecords(), {"/mount": b"m"}
    first, second = (records.create_job(job_id, None, fingerprints) for job_id in ("first", "second"))
    key, put_record = compute_pin_key(FILE, fingerprints), records.transaction.put_record
    put_record(tool_pins._BUCKETS, f"{b'id'.hex()}/{key[0]}", {key: V1, key[:1] * 8: [(["host"], V2)]})
    put_record(tool_pins._REFERENCE_COUNTS, b"id".hex(), 2)
    for job in first, second:
        put_record(tool_pins._JOB_PIN_SETS, format_job_key(job.key), {"/mount": b"id"})
    delete_job(records, first)
    assert pin_files(records, second, {FILE: V2}) == {FILE: V1}
    delete_job(records, second)
    assert list_pin_records(records) == []
