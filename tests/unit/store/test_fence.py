"""Deletions beside writes, in fence_model. FENCE_SEED_COUNT sets the number of orders for each scenario."""

import copy
import os
from contextlib import nullcontext
from functools import partial

import pytest
from msgspec.structs import replace

from forerun.sink.blob_protocol import LogPosition, get_parent_bucket, get_result_bucket, get_retained_bucket
from forerun.store import commands
from forerun.store.acknowledgements import PendingAcknowledgements
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.fence import Fence
from forerun.store.replica import Replica
from tests.unit.store.fence_model import STORE_NAME, FenceModel, LostBlobError, run_in_standard_loop

SEED_COUNT = int(os.environ.get("FENCE_SEED_COUNT", 100))
MAX_SEEDS_PER_BUG = 5000
CUT, RESULT = b"cut", b"result"


@pytest.fixture(autouse=True)
def remove_timeouts(monkeypatch):
    """They only save work, so the fence must be safe without them."""
    monkeypatch.setattr("forerun.store.maintenance.collection.ABANDONED_UPLOAD_TIMEOUT_S", -1)
    monkeypatch.setattr("forerun.store.maintenance.unlogged.UNLOGGED_TIMEOUT_S", -1)


async def submit_job_with_freed_cut(model, job_id="job"):
    job = await model.submit_job(job_id)
    await model.append_entry(job, 0, 0, retained=[CUT])
    await model.append_entry(job, 0, 1, freed=[CUT])
    return job


async def abandon_append(model, job, partition, log_index, **contents):
    blobs = model.build_append(job, partition, log_index, **contents).blobs
    await model.replicate_blobs(job, replace(blobs, log_position=LogPosition(partition, log_index)))


# Each scenario prepares the model, and returns the functions that then run concurrently.


async def retain_freed_cut(model):
    job = await submit_job_with_freed_cut(model)
    return partial(model.append_entry, job, 1, 0, retained=[CUT]), model.repair_jobs


async def retain_freed_cut_beside_revocation(model):
    job = await submit_job_with_freed_cut(model)

    async def append_and_revoke():
        await model.append_entry(job, 1, 0, retained=[CUT])
        await abandon_append(model, job, 1, 1)
        await model.maintenance._fence.revoke_acknowledgements(get_result_bucket(job))

    return append_and_revoke, model.repair_jobs


async def share_cut_between_jobs(model):
    jobs = [await submit_job_with_freed_cut(model, job_id) for job_id in ("first", "second")]
    appends = (partial(model.append_entry, job, 1, 0, retained=[CUT]) for job in jobs)
    return *appends, model.repair_jobs, model.delete_unlogged_blobs


async def commit_unlogged_blobs(model):
    job = await model.submit_job("job")
    await abandon_append(model, job, 0, 0, published=[RESULT], retained=[CUT])
    return partial(model.append_entry, job, 0, 0, published=[RESULT], retained=[CUT]), model.delete_unlogged_blobs


async def commit_unlogged_blobs_on_other_stores(model):
    append_entry, delete_unlogged_blobs = await commit_unlogged_blobs(model)

    async def append_and_repair():
        model.bypass_store()
        await append_entry()
        await model.repair_jobs()

    return append_and_repair, delete_unlogged_blobs


async def seal_entries(model):
    job = await model.submit_job("job")
    for log_index in range(4):
        await model.append_entry(job, 0, log_index)
    await model.cancel_job(job)
    return partial(model.seal_entries, job), model.delete_unlogged_blobs


async def submit_deleted_job(model):
    await model.delete_job(await model.submit_job("job"))

    async def collect_twice():
        await model.collect_buckets()
        await model.collect_buckets()

    return partial(model.submit_job, "job"), collect_twice


async def restore_deleted_job(model):
    await model.delete_job(await model.restore_job("job", retained=[CUT]))
    return partial(model.restore_job, "job", retained=[CUT]), model.collect_buckets


async def restore_over_expired_job(model):
    await model.delete_job(await model.restore_job("job", [RESULT], [CUT]), files_only=True)
    return partial(model.restore_job, "job", [RESULT], [CUT]), model.repair_jobs, model.collect_buckets


async def restore_over_job_with_freed_cut(model):
    await model.append_entry(await model.restore_job("job", retained=[CUT]), 0, 1, freed=[CUT])
    return partial(model.restore_job, "job", retained=[CUT]), model.repair_jobs


async def restart_store(model):
    job = await submit_job_with_freed_cut(model)
    return partial(model.append_entry, job, 1, 0, retained=[CUT]), model.restart_store, model.repair_jobs


async def restart_store_during_submission(model):
    return partial(model.submit_job, "job"), model.restart_store


async def replace_disk(model):
    job = await model.submit_job("job")
    disk = model.random.choice([{}, copy.deepcopy(model.disk)])
    await model.append_entry(job, 0, 0, retained=[CUT])
    return partial(model.append_entry, job, 1, 0, published=[RESULT]), partial(model.restart_store, disk)


SCENARIOS = [
    *(retain_freed_cut, retain_freed_cut_beside_revocation, share_cut_between_jobs, commit_unlogged_blobs),
    *(commit_unlogged_blobs_on_other_stores, seal_entries, submit_deleted_job, restore_deleted_job),
    *(restore_over_expired_job, restore_over_job_with_freed_cut, restart_store, restart_store_during_submission),
    replace_disk,
]


async def run_scenario(scenario, seed):
    await (model := FenceModel(seed)).start_store()
    await model.run_concurrently(*await scenario(model))
    return model


@pytest.mark.parametrize("scenario", SCENARIOS)
@run_in_standard_loop
async def test_store_keeps_every_blob_that_was_committed_with_its_acknowledgement(scenario):
    for seed in range(SEED_COUNT):
        await run_scenario(scenario, seed)


async def skip_call(*arguments):
    pass


async def reuse_incarnation(fence):
    records = await fence._catalog._records.read_records()
    previous = records.get_record(commands.tables.INCARNATIONS, STORE_NAME)
    return previous or await fence._catalog.register_incarnation(STORE_NAME)


async def list_write_at_its_end(replica, bucket, blobs):
    await replica._write_blob_set(bucket, blobs)
    return commands.Acknowledgement(replica.incarnation, replica.pending_acknowledgements.add_write(bucket, blobs))


def remove_next_position(pending, bucket, log_lengths, remove_logged=PendingAcknowledgements.remove_logged):
    remove_logged(pending, bucket, {partition: length + 1 for partition, length in log_lengths.items()})


def remove_revoked_writes(pending, bucket, sequence):
    writes = pending._writes[bucket]
    pending._writes[bucket] = {key: each for key, each in writes.items() if each.last_sequence > sequence}


def ignore_staging_scope(records, acknowledgements, *scopes, is_any_revoked=commands._is_any_revoked):
    return is_any_revoked(records, acknowledgements, scopes[0])


NO_REVOCATION = Fence, "revoke_acknowledgements", skip_call
NO_LOCK = BlobStorage, "lock_bucket", lambda *_: nullcontext()
OLD_INCARNATION = Fence, "register_incarnation", reuse_incarnation
SEEDED_BUGS = [
    (retain_freed_cut, (PendingAcknowledgements, "select_uncovered", lambda _, bucket, digests: set(digests))),
    (retain_freed_cut, (PendingAcknowledgements, "remove_logged", remove_next_position)),
    (retain_freed_cut, (Replica, "store_blobs", list_write_at_its_end)),
    (retain_freed_cut, NO_LOCK),
    (retain_freed_cut_beside_revocation, (PendingAcknowledgements, "record_revocation", remove_revoked_writes)),
    (commit_unlogged_blobs, NO_REVOCATION),
    (commit_unlogged_blobs, NO_LOCK),
    (commit_unlogged_blobs_on_other_stores, NO_LOCK),
    (seal_entries, NO_REVOCATION),
    (submit_deleted_job, NO_REVOCATION),
    (restore_deleted_job, NO_REVOCATION),
    (restore_over_expired_job, NO_REVOCATION),
    (restore_over_job_with_freed_cut, (commands, "_is_any_revoked", ignore_staging_scope)),
    (restart_store, OLD_INCARNATION),
    (restart_store_during_submission, OLD_INCARNATION),
    (replace_disk, OLD_INCARNATION),
]


@pytest.mark.parametrize(("scenario", "bug"), SEEDED_BUGS)
@run_in_standard_loop
async def test_model_finds_seeded_bug(monkeypatch, scenario, bug):
    monkeypatch.setattr(*bug)
    with pytest.raises(LostBlobError):
        for seed in range(MAX_SEEDS_PER_BUG):
            await run_scenario(scenario, seed)


@run_in_standard_loop
async def test_deletions_refuse_no_write_of_other_blobs(monkeypatch):
    monkeypatch.setattr("forerun.store.maintenance.collection.ABANDONED_UPLOAD_TIMEOUT_S", 3600)
    for seed in range(20):
        await (model := FenceModel(seed)).start_store()
        job = await submit_job_with_freed_cut(model)
        await abandon_append(model, unlogged := await model.submit_job("unlogged"), 0, 0, published=[RESULT])
        await model.delete_job(expired := await model.restore_job("expired", [RESULT], [CUT]), files_only=True)
        await model.delete_job(deleted := await model.submit_job("deleted"))
        (stored,) = [each for each in (await model.metadata.follow_jobs()()).values() if each.job.id == "unlogged"]
        await model.run_concurrently(
            partial(model.append_entry, job, 0, 2, published=[RESULT], retained=[b"next cut"]),
            partial(model.submit_job, "new"),
            partial(model.restore_job, "restored", [RESULT], [CUT]),
            partial(model.maintenance.unlogged_blobs._search_bucket, stored, get_result_bucket(unlogged)),
            model.repair_jobs,
            model.collect_buckets,
        )
        assert model.refusal_count == 0
        assert model.list_missing(get_retained_bucket(get_result_bucket(job)), model.add_blobs(CUT))
        assert all(model.list_missing(get_result_bucket(each), model.add_blobs(RESULT)) for each in (unlogged, expired))
        assert get_parent_bucket(get_result_bucket(deleted)) not in model.disk


@run_in_standard_loop
async def test_freed_cut_outlasts_an_abandoned_append_only_until_its_position_is_taken():
    await (model := FenceModel(0)).start_store()
    job = await submit_job_with_freed_cut(model)
    await abandon_append(model, job, 1, 0, retained=[CUT])
    bucket, digests = get_retained_bucket(get_result_bucket(job)), model.add_blobs(CUT)
    await model.repair_jobs()
    assert not model.list_missing(bucket, digests)
    await model.append_entry(job, 1, 0)
    await model.repair_jobs()
    assert model.list_missing(bucket, digests)
    assert model.revocation_count == 0
    assert model.replica.pending_acknowledgements.find_last_sequence(bucket, None) == 0
