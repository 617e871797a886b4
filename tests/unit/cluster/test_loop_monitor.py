import asyncio
import logging
import time

from forerun.cluster.loop_monitor import monitor_event_loop


def test_blocked_loop_is_logged_with_its_stack(caplog, monkeypatch):
    monkeypatch.setattr("forerun.cluster.loop_monitor.REPORT_INTERVAL_S", 1.0)
    caplog.set_level(logging.INFO)

    def block_until_reported():
        deadline = time.monotonic() + 60
        while not any("block_until_reported" in str(vars(each).get("stacks")) for each in caplog.records):
            assert time.monotonic() < deadline
            time.sleep(0.05)

    async def run_monitored():
        with monitor_event_loop():
            block_until_reported()

    asyncio.run(run_monitored())
    assert "the event loop was blocked" in caplog.text
