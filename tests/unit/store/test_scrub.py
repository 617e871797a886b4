import asyncio
from contextlib import suppress
from types import SimpleNamespace

from forerun.errors import ClusterUnavailableError
from forerun.store.catalog import StoredJob
from forerun.store.maintenance import scrub
from forerun.store.maintenance.retries import ErrorLog
from tests.harness.coroutines import run_async


@run_async
async def test_scrub_returns_to_a_job_after_errors_and_checks_the_others_meanwhile(monkeypatch):
    error_counts, scrubbed, finished = {"new": 20, "old": 0}, [], asyncio.Event()

    async def visit_references(cursor, job, sealed_digests, visit):
        if error_counts[job]:
            error_counts[job] -= 1
            raise ClusterUnavailableError("no majority")
        scrubbed.append(job)
        if len(scrubbed) == len(error_counts):
            finished.set()

    monkeypatch.setattr(scrub, "REPAIR_INTERVAL_S", 0)
    monkeypatch.setattr(scrub.ReferenceCursor, "visit_new_references", visit_references)
    jobs = {1: StoredJob("old", []), 2: StoredJob("new", [])}
    scrubber = scrub.Scrubber(SimpleNamespace(read_blobs=None), None, None, SimpleNamespace(jobs=jobs), ErrorLog())
    task = asyncio.create_task(scrubber.scrub_continuously())
    with suppress(TimeoutError):
        await asyncio.wait_for(finished.wait(), 20)
    task.cancel()
    assert scrubbed == ["old", "new"]
