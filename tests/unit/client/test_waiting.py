"""Waiting for a job through an outage of the stores."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from forerun.client.submit import waiting
from forerun.errors import ClusterUnavailableError
from tests.harness.coroutines import run_async


@run_async
async def test_final_report_outlasts_an_outage(monkeypatch):
    monkeypatch.setattr(waiting, "build_report", lambda *_: SimpleNamespace(state="succeeded"))
    monitor = AsyncMock()
    monitor.sink.get_job.return_value = "job", []
    monitor.create_full_report.side_effect = [ClusterUnavailableError("restarting"), "report"]
    assert [report async for report in waiting.watch_job(monitor, "job", None, None)] == ["report"]
