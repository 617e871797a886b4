import asyncio

import pytest
import uvloop

from forerun.worker.command.staging import StagingMethod
from forerun.worker.command.trial import METHOD_VARIABLE
from tests.unit.executor.harness import Harness


@pytest.fixture
def harness(tmp_path):
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        harness = Harness(runner, tmp_path)
        yield harness
        harness.close()


@pytest.fixture
def worker(harness):
    return harness.start_worker()


@pytest.fixture
def peer(harness):
    return harness.start_worker()


@pytest.fixture(params=[True, False], ids=["confined", "unconfined"])
def confined(request):
    return request.param


@pytest.fixture(params=list(StagingMethod))
def method(request, monkeypatch):
    """Where the filesystem has no reflinks, that method copies."""
    monkeypatch.setenv(METHOD_VARIABLE, request.param)
    return request.param
