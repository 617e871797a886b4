"""Runs tests that are coroutine functions."""

import asyncio
import inspect
import time
from functools import wraps

import uvloop

TIMEOUT_S = 120


def run_async(test):
    """Make a coroutine function a plain pytest test."""

    @wraps(test)
    def run_test(*arguments, **keywords):
        uvloop.run(test(*arguments, **keywords))

    return run_test


async def wait_until(condition):
    """Return the first true result of condition, a function or a coroutine function."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        result = condition()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        assert time.monotonic() < deadline, f"{condition} is still false after {TIMEOUT_S} s"
        await asyncio.sleep(0.02)
