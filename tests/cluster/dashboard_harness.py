"""A real browser, and a dashboard server over a stub of a cluster that is too large to start in a test."""

import asyncio
import queue
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from unittest.mock import Mock, patch

import pytest
from playwright.sync_api import expect, sync_playwright

from forerun.client.status.monitor import ClusterMonitor
from forerun.dashboard.server import run_dashboard
from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.messages.status import LevelCounts, PartitionStatus, SchedulerStatus, WorkerStatus
from forerun.sink.client import SinkClient
from forerun.sink.records import Counters, JobRecord, PartitionSummary, StoreStatus
from tests.harness.config import create_config
from tests.harness.support import TIMEOUT_S

CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
MARKUP = '<img src="missing.png"><b>&amp;'

requires_chromium = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")


@contextmanager
def open_page(url, **options):
    """Yield a Page, then assert that it had no script error or CSP violation and requested only paths under url.

    Playwright runs an event loop in this thread, so asyncio.run is unavailable within the context.
    """
    errors, requested_urls = [], []
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=shutil.which("chromium"), args=CHROMIUM_FLAGS) as browser,
    ):
        page = browser.new_page(viewport={"width": 1440, "height": 1000}, **options)
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
        page.on("request", lambda request: requested_urls.append(request.url))
        page.goto(url)
        yield page
    assert errors == []
    assert [each for each in requested_urls if not each.startswith(url)] == []


def locate_statistic(page, label):
    return page.locator(f"#summary dt:text-is('{label}') + dd")


class StubMonitor(ClusterMonitor):
    """Replaces the sink and the scheduler: 1,000 workers run a job of 2M tasks and 1M levels in two partitions."""

    def __init__(self):
        with (
            patch("forerun.client.status.monitor.SinkClient", return_value=self),
            patch("forerun.client.status.monitor.follow_renewals", Mock()),
            patch("forerun.client.status.monitor.asyncio"),  # No event loop runs yet.
        ):
            super().__init__(create_config({}, {"scheduler-0": "unused:1"}))
        self.status_count = 0
        self.history = b""
        self.lost_workers = {}
        self.job = JobRecord("deep", 1, MARKUP, b"", b"", 2_000_000, 2, True, "running", 1, 1.0, time.time())
        self.workers = [
            WorkerStatus(f"worker-{index}", f"host-{index // 10}", 1, 1024, "healthy", index % 2, 4000, 0)
            for index in range(1000)
        ]
        levels = LevelCounts(1_000_000, 31_250, [31_250] * 32, [10] * 32, [5000] * 32, [20_000] * 32, [0] * 32)
        levels.verified = [100] * 32
        self.partitions = [
            PartitionStatus(1, index, 1, 7, 0, 320, 160_000, 640_000, Counters(), [MARKUP], levels) for index in (0, 1)
        ]
        for partition in self.partitions:
            partition.verified_count = 3200
        self.summaries = [PartitionSummary(committed_count=640_000)] * 2

    async def call_schedulers(self, request, reply_type):
        self.status_count += 1
        names = [each.name for each in self.workers]
        return [SchedulerStatus("scheduler-0", self.partitions, names, self.workers, 0, {}, self.lost_workers)]

    async def _query_expiry_times(self):
        return {}

    async def call_stores(self, request, reply_type):
        return []

    async def get_store_statuses(self):
        return [StoreStatus("store-0", "unused:1", "ready")]

    async def read_generation(self):
        return 1

    async def list_actions(self, count):
        return []

    async def list_jobs(self):
        return [self.job]

    list_jobs_by_submission = SinkClient.list_jobs_by_submission

    async def get_job(self, job_id):
        if job_id != self.job.id:
            raise InvalidInputError("unknown job")
        return self.job, self.summaries

    async def read_history(self, job):
        return self.history, time.time()

    async def read_blob(self, digest):
        compiled = compile_tasks([{"id": "task", "synthetic": {}}])
        return compiled.blobs[compiled.manifest_digest]


@contextmanager
def serve_monitor(monitor):
    """Run a dashboard of monitor in a thread, and yield its URL."""
    started = queue.Queue()

    async def run_server():
        with suppress(asyncio.CancelledError):
            await run_dashboard(monitor, 0, lambda url: started.put((url, asyncio.current_task())))

    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(asyncio.run, run_server())
        url, task = started.get(timeout=TIMEOUT_S)
        try:
            yield url
        finally:
            task.get_loop().call_soon_threadsafe(task.cancel)
    outcome.result()
