import asyncio

import pytest

from forerun.worker.command import startup
from forerun.worker.request import Slot


@pytest.mark.parametrize("has_idle_slots", [False, True])
def test_work_waits_for_a_starting_command_only_without_an_idle_slot(monkeypatch, has_idle_slots):
    monkeypatch.setattr(startup, "MAX_STARTUP_S", 600)
    monkeypatch.setattr(Slot, "has_idle_slots", lambda _: has_idle_slots)

    async def start_command():
        (window := startup.StartupWindow())._mean_duration_s = 3600
        with window.track_command():
            task = asyncio.create_task(window.wait_until_passed(Slot()))
            for _ in range(5):
                await asyncio.sleep(0)
            assert task.done() == has_idle_slots
        await task

    asyncio.run(start_command())
