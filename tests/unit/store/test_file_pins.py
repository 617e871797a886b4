"""The votes by which a job pins the large files of its mounts."""

import pytest
from msgspec.structs import replace

from forerun.store import commands, file_pins
from tests.unit.store.job_records import JobRecords

KEY, V1, V2 = b"k" * 8, b"1" * 8, b"2" * 8


def cast_vote(records, job, domain_names, digest):
    outcome = records.cast_votes(job, "/mount", domain_names.split(), {KEY: digest})
    return outcome and ("refused" if outcome.refused_keys else "unpinned" if outcome.unpinned_keys else "pinned")


def create_pinned_job(records):
    job = records.create_job("first")
    assert [cast_vote(records, job, name, V1) for name in "ab"] == ["unpinned", "pinned"]
    return job


def test_two_domains_pin_a_digest_and_one_does_not():
    job = (records := JobRecords()).create_job("job")
    votes = [("a kernel", V2), ("container kernel", V2), ("b", V1), ("c", V1), ("a kernel", V2), ("d", V2)]
    outcomes = [cast_vote(records, job, *vote) for vote in votes]
    assert outcomes == ["unpinned", "unpinned", "refused", "pinned", "refused", "refused"]


def test_pins_outlast_a_retry_unless_it_accepts_changed_mounts():
    job = create_pinned_job(records := JobRecords())
    retried = records.run_command(commands.RetryJob(records.run_command(commands.CancelJob(job)), False))
    assert [cast_vote(records, each, "a", V2) for each in (job, retried)] == [None, "refused"]
    assert cast_vote(records, records.run_command(commands.RetryJob(retried, True)), "a", V2) == "unpinned"


def test_shared_pins_are_deleted_with_their_last_job(monkeypatch):
    monkeypatch.setattr(file_pins, "_MAX_EXPORTED_PIN_COUNT", 0)
    first = create_pinned_job(records := JobRecords())
    second = records.create_job("second", file_pins.export_pin_sets(records.transaction, first.key))
    records.run_command(commands.DeleteJob(records.run_command(commands.CancelJob(first))))
    assert cast_vote(records, second, "a", V2) == "refused"
    records.run_command(commands.CancelJob(second))
    records.run_command(commands.DeleteJob(replace(second, state="cancelled")))
    assert [name for (name, _), value in records.transaction.changes.items() if value and "pin" in name] == []


@pytest.mark.parametrize(("max_count", "expected"), [(1, "pinned"), (0, "refused")])
def test_restored_job_has_its_pins_or_refuses_every_version(monkeypatch, max_count, expected):
    monkeypatch.setattr(file_pins, "_MAX_EXPORTED_PIN_COUNT", max_count)
    job = create_pinned_job(records := JobRecords())
    restored = (other := JobRecords()).create_job("first", file_pins.export_pin_sets(records.transaction, job.key))
    assert [cast_vote(other, restored, "c", digest) for digest in (V2, V1)] == ["refused", expected]


def test_job_adds_its_pins_to_an_older_copy_of_their_pin_set():
    job = create_pinned_job(records := JobRecords())
    (pin_set,) = file_pins.export_pin_sets(records.transaction, job.key).values()
    (other := JobRecords()).create_job("saved earlier", {"/mount": replace(pin_set, pins=b"")})
    restored = other.create_job("saved later", {"/mount": pin_set})
    assert [cast_vote(other, restored, "c", digest) for digest in (V2, V1)] == ["refused", "pinned"]


def test_job_whose_pins_contradict_their_pin_set_refuses_every_version():
    first = create_pinned_job(records := JobRecords())
    (pin_set,) = file_pins.export_pin_sets(records.transaction, first.key).values()
    second = records.create_job("second", {"/mount": replace(pin_set, pins=KEY + V2)})
    assert [cast_vote(records, second, "c", digest) for digest in (V1, V2)] == ["refused", "refused"]
    assert cast_vote(records, first, "c", V1) == "pinned"
