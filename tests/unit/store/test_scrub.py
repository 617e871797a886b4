import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

from forerun.errors import ClusterUnavailableError
from forerun.store import maintenance
from forerun.store.catalog import RetainedJob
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

    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 0)
    monkeypatch.setattr(maintenance.ReferenceCursor, "visit_new_references", visit_references)
    jobs = {1: RetainedJob("old", []), 2: RetainedJob("new", [])}
    catalog = SimpleNamespace(follow_jobs=lambda: AsyncMock(return_value=jobs))
    service = maintenance.Maintenance(SimpleNamespace(read_blobs=None), None, catalog, None, set())
    service._jobs.update(jobs)
    scrub = asyncio.create_task(service._scrub_continuously())
    with suppress(TimeoutError):
        await asyncio.wait_for(finished.wait(), 20)
    scrub.cancel()
    assert scrubbed == ["old", "new"]
