"""Appends to one job from several clients, of which one is slow."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from forerun import Client, ClusterUnavailableError
from forerun.sink.client import MAX_REFUSAL_COUNT
from tests.cluster.test_open_jobs import OpenJob, create_command
from tests.faults.load import create_task

REFERENCE = create_command("reference", "echo reference > output", keep=True)
SAMPLES = [
    create_command("align", "cat inputs/*/output > output; echo align >> output", ["reference"]),
    create_command("call", "cat inputs/*/output > output; echo call >> output", ["align"]),
]


def test_slow_append_with_reuse_is_planned_once_and_gets_its_turn(shared_cluster, client, tmp_path, monkeypatch):
    (earlier := OpenJob(client, tmp_path, [REFERENCE, *SAMPLES])).finish()
    job = OpenJob(client, tmp_path, [REFERENCE], reuse=earlier.id)
    extend_job, other_appends, previews = client._sink.extend_job, [], []

    async def extend_after_another_append(*arguments):
        assert len(other_appends) < 10
        path = job.write_file([create_task(f"other{len(other_appends)}")])
        other_appends.append(executor.submit(other_client.submit, path, append=job.id))
        await asyncio.to_thread(wait, other_appends, 1 if other_appends[1:] else None)  # Later ones wait for this one.
        return await extend_job(*arguments)

    monkeypatch.setattr(client._sink, "extend_job", extend_after_another_append)
    with Client(shared_cluster.directory) as other_client, ThreadPoolExecutor(1) as executor:
        client.submit(job.write_file(SAMPLES), append=job.id, reuse=earlier.id, on_preview=previews.append)
        assert {each.result() for each in other_appends} == {job.id}

    report = job.finish()
    assert (len(previews), report.reused_count, report.committed_count) == (1, 3, 3 + len(other_appends))
    assert job.read_outputs()["call"] == b"reference\nalign\ncall\n"


def test_reuse_is_planned_again_after_a_retry_of_the_job(client, tmp_path, monkeypatch):
    (earlier := OpenJob(client, tmp_path, [create_task("sample")])).finish()
    job, previews = OpenJob(client, tmp_path, []), []

    def retry_job_once(preview):
        if not previews:
            client.cancel(job.id)
            client.retry(job.id)
        previews.append(preview)

    client.submit(job.write_file([create_task("sample")]), append=job.id, reuse=earlier.id, on_preview=retry_job_once)

    assert (len(previews), job.finish().reused_count) == (2, 1)


def test_append_that_the_stores_keep_refusing_ends_with_an_error(client, tmp_path, monkeypatch):
    job = OpenJob(client, tmp_path, [])
    with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError, match=f"{MAX_REFUSAL_COUNT} times"):
        patch.setattr(client._sink, "extend_job", lambda *_: asyncio.sleep(0, False))
        job.append([create_task("sample")])
    job.append([create_task("sample")])
    assert job.finish().committed_count == 1
