"""Whichever disks an operator mounts, no store erases a job: the stores wait, or a copy is set aside."""

import os
import shutil

import pytest

from forerun.errors import FencedError
from forerun.sink.records import CommitBatch, PartitionSummary
from tests.cluster.test_store_damage import wait_for_current_file
from tests.harness.coroutines import run_async, wait_until
from tests.harness.stores import run_stores, serve_worker_blobs
from tests.harness.support import run_forerun


async def finish_job(cluster, job_id):
    """Commit a small and a large published blob on every running store. Return what check_jobs expects."""
    writer = await cluster.claim_partition(await cluster.submit_job(job_id))
    contents = [os.urandom(1000), os.urandom(2 << 20)]
    async with serve_worker_blobs(cluster, contents) as (sources, digests):
        await writer.append_batch(dict.fromkeys(digests, sources))
    await writer.append_batch(settled=True)
    await wait_until(lambda: len({frozenset(cluster.list_blobs(name)) for name in cluster.processes}) == 1)
    for name in cluster.processes:  # The acknowledgement shows only that a majority has flushed the job's end.
        await wait_for_current_file(cluster, name)
    return {job_id: (writer.batches, digests, contents)}


async def check_jobs(cluster, expected_jobs):
    jobs = await cluster.client.list_jobs()
    assert sorted(job.id for job in jobs) == sorted(expected_jobs)
    for job in jobs:
        batches, digests, contents = expected_jobs[job.id]
        assert job.state == "succeeded"
        assert await cluster.client.read_batches((await cluster.client.read_logs(job, {0: 0}))[0]) == batches
        assert await cluster.client.blobs.read_blobs(digests) == dict(zip(digests, contents, strict=True))


def run_command(cluster, *arguments, expected_status=0):
    result = run_forerun(*arguments, "--cluster", cluster.config_directory, expected_status=expected_status)
    return result.stdout + result.stderr


async def restart_with_disks(cluster, images, **options):
    """Cut the power, and start with images by store; None is an empty disk. Return the disks that they replace."""
    await cluster.kill_stores(*cluster.processes)
    previous = {name: cluster.get_data_dir(name).rename(cluster.directory / os.urandom(8).hex()) for name in images}
    for name, image in images.items():
        shutil.rmtree(previous[name] / "etcd", ignore_errors=True)  # 128 MB that nothing reads.
        if image:
            shutil.copytree(image, cluster.get_data_dir(name))
    cluster.start_nodes(*cluster.stores, **options)
    return previous


def take_snapshots(cluster):
    images = {name: cluster.copy_disk(name) for name in cluster.stores}
    for image in images.values():
        shutil.rmtree(image / "etcd")
    return images


async def wait_for_details(cluster, text):
    for name in cluster.stores:
        status = await cluster.wait_for_status(name, lambda status: text in status.detail or status.state == "ready")
        assert status.state == "waiting"


async def list_set_aside_copies(cluster):
    """Return the copies by store, once every store is ready. `status` must name each."""
    await cluster.wait_until_ready()
    copies = {path.parent.parent.name: path for path in cluster.directory.glob("data/*/set-aside/*")}
    for name in copies:
        await cluster.wait_for_status(name, lambda status: status.set_aside_paths)

    def read_status_with_copies():  # `status` shows nothing of a store that takes over 1 s to answer.
        output = run_command(cluster, "status")
        return all(str(path) in output for path in copies.values()) and output

    output = await wait_until(read_status_with_copies)
    assert ("set aside" in output) == bool(copies)
    return copies


def restore_job(cluster, copy, job_id):
    """The procedure of docs/recovery.md."""
    assert job_id in run_forerun("salvage", copy).stdout
    run_forerun("salvage", copy, cluster.directory / job_id, "--job", job_id)
    run_command(cluster, "restore", cluster.directory / job_id, "--job", job_id)


async def lose_two_disks(cluster, **options):
    """Return a job that every store has, one that store-2 lacks, and the unmounted disks of the other two."""
    early = await finish_job(cluster, "early")
    await cluster.restart_stores("store-2")
    await cluster.kill_stores("store-2")
    late = await finish_job(cluster, "late")
    disks = await restart_with_disks(cluster, {"store-0": None, "store-1": None}, **options)
    await wait_for_details(cluster, "store-0, store-1 hold no records")
    return early, late, disks


@pytest.mark.parametrize("bootstrap", [False, True])
@run_async
async def test_empty_majority_waits_until_its_disks_are_mounted(tmp_path, bootstrap):
    async with run_stores(tmp_path) as cluster:
        early, late, disks = await lose_two_disks(cluster, bootstrap=bootstrap)
        assert "forerun recover" in run_command(cluster, "status", expected_status=3)
        output = run_command(cluster, "recover", "--dry-run")
        assert "may be lost" in output and "'early'" in output
        await wait_for_details(cluster, "hold no records")

        await restart_with_disks(cluster, disks)
        assert await list_set_aside_copies(cluster) == {}
        await check_jobs(cluster, early | late)


@pytest.mark.parametrize("mounting", ["after a stop", "under a running store"])
@run_async
async def test_disks_that_return_after_recover_erase_nothing_and_are_not_erased(tmp_path, mounting):
    async with run_stores(tmp_path) as cluster:
        early, late, disks = await lose_two_disks(cluster)
        assert "may be lost" in run_command(cluster, "recover")
        await cluster.wait_until_ready()
        await check_jobs(cluster, early)
        recent = await finish_job(cluster, "recent")

        if mounting == "after a stop":
            await restart_with_disks(cluster, disks)
            name, job_id = "store-2", "recent"
        else:
            with cluster.keep_paused("store-0"):
                cluster.replace_disk("store-0", disks["store-0"])
            await wait_until(lambda: cluster.count_messages("store-0", "set aside"))
            name, job_id = "store-0", "late"
        copies = await list_set_aside_copies(cluster)
        assert list(copies) == [name]
        restore_job(cluster, copies[name], job_id)
        await check_jobs(cluster, early | late | recent)


async def fork_history(cluster):
    """Return the jobs, the snapshots from before the fork, and those of the abandoned branch."""
    jobs = await finish_job(cluster, "common")
    await cluster.restart_stores(*cluster.stores)
    ancestors = take_snapshots(cluster)
    for _ in range(2):
        await cluster.restart_stores(*cluster.stores)
    jobs |= await finish_job(cluster, "abandoned")
    await cluster.restart_stores("store-2")
    abandoned = take_snapshots(cluster)
    await restart_with_disks(cluster, ancestors)
    await cluster.wait_until_ready()
    for job_id in ("first", "second"):
        jobs |= await finish_job(cluster, job_id)
    return jobs, ancestors, abandoned


@pytest.mark.parametrize("restarted", [["store-2"], ["store-0", "store-2"]], ids=["join", "cold start"])
@run_async
async def test_greater_generation_of_another_branch_is_set_aside(tmp_path, restarted):
    async with run_stores(tmp_path) as cluster:
        jobs, _, abandoned = await fork_history(cluster)
        await cluster.kill_stores(*restarted)
        cluster.replace_disk("store-2", abandoned["store-2"])
        cluster.start_nodes(*restarted)
        await check_jobs(cluster, {job_id: jobs[job_id] for job_id in ("common", "first", "second")})
        copies = await list_set_aside_copies(cluster)
        assert list(copies) == ["store-2"]

        await cluster.client.delete_job("common")
        await wait_until(lambda: cluster.list_blobs("store-2").isdisjoint(jobs["common"][1] + jobs["abandoned"][1]))
        await cluster.restart_stores(*cluster.stores)
        assert await list_set_aside_copies(cluster) == copies
        for job_id in ("abandoned", "common"):
            restore_job(cluster, copies["store-2"], job_id)
        shutil.rmtree(copies["store-2"])
        await wait_until(lambda: "set aside" not in run_command(cluster, "status"))
        await check_jobs(cluster, jobs)


@run_async
async def test_common_ancestor_votes_for_neither_branch(tmp_path):
    async with run_stores(tmp_path) as cluster:
        jobs, ancestors, abandoned = await fork_history(cluster)
        await cluster.restart_stores("store-0")
        await restart_with_disks(cluster, {"store-1": ancestors["store-1"], "store-2": abandoned["store-2"]})
        await wait_for_details(cluster, "store-0, store-2 have forked")
        output = run_command(cluster, "recover", expected_status=2)
        assert "--from" in output and "'second'" in output and "'abandoned'" in output
        assert "--from" in run_command(cluster, "recover", "--from=store-1", expected_status=2)
        assert "unknown store" in run_command(cluster, "recover", "--from=store-3", expected_status=2)

        assert "store-2 will set its copy aside" in run_command(cluster, "recover", "--from=store-0")
        restore_job(cluster, (await list_set_aside_copies(cluster))["store-2"], "abandoned")
        await check_jobs(cluster, jobs)
        assert "already serve" in run_command(cluster, "recover", "--from=store-2", expected_status=2)


@run_async
async def test_store_is_ready_only_with_the_results_of_a_job_that_both_branches_finished(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.submit_job("job")
        await cluster.restart_stores(*cluster.stores)
        ancestors = take_snapshots(cluster)
        await finish_job(cluster, "job")
        await cluster.restart_stores("store-2")
        abandoned = await restart_with_disks(cluster, ancestors)
        await cluster.wait_until_ready()
        _, digests, _ = (await finish_job(cluster, "job"))["job"]
        await restart_with_disks(cluster, {"store-2": abandoned["store-2"]})
        await cluster.wait_until_ready("store-2")
        assert cluster.list_blobs("store-2").issuperset(digests)


@run_async
async def test_recover_warns_before_empty_stores_create_a_sink_without_the_only_copy(tmp_path):
    async with run_stores(tmp_path) as cluster:
        await cluster.kill_stores(*cluster.stores)
        for name in ("store-0", "store-1"):
            cluster.replace_disk(name)
            cluster.start_nodes(name, bootstrap=True)
            await cluster.wait_for_status(name, lambda status: "waiting for" in status.detail)
        assert "may be lost" in run_command(cluster, "recover", "--without=store-2", "--dry-run")


@run_async
async def test_scheduler_that_has_not_seen_a_cold_start_commits_nothing(tmp_path):
    async with run_stores(tmp_path) as cluster:
        writer = await cluster.claim_partition(await cluster.submit_job("job"))
        known = await cluster.scheduler.watch_assignments(0)
        await cluster.restart_stores(*cluster.stores)
        arguments = writer.job, 0, writer.ownership, 0, CommitBatch(1), PartitionSummary(), {}
        with pytest.raises(FencedError, match="another generation"):
            await cluster.scheduler.append_batch(*arguments, known.generation)
        current = await cluster.scheduler.watch_assignments(known.revision, known.generation)
        await cluster.restart_stores("store-0")
        await cluster.scheduler.append_batch(*arguments, current.generation)
