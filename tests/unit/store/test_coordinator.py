"""The time at which a store dates a submission."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec import Struct

from forerun.net.access import User
from forerun.store.coordinator import Coordinator
from tests.harness.coroutines import run_async


class SubmittedJob(Struct):
    id: str = "job"
    actions: tuple = ()
    state: str = ""
    run: int = 0
    submit_s: float = 0
    submitted_at: float = 0


@pytest.mark.parametrize(("lead_s", "is_later"), [(-30, True), (30, True), (86_400, False)])
@run_async
async def test_job_is_dated_after_one_that_a_slightly_faster_clock_dated(lead_s, is_later):
    metadata = AsyncMock()
    last_job = metadata.find_last_job.return_value = SubmittedJob(submitted_at=time.time() + lead_s)
    request = SimpleNamespace(job=SubmittedJob(), blobs=None, pin_sets=None, deletion_revision=0)
    await Coordinator(AsyncMock(), metadata).submit_job(request, User())
    assert (metadata.create_job.call_args.args[0].submitted_at > last_job.submitted_at) == is_later
