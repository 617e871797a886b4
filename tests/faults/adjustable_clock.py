"""Runs a node whose clocks advance an hour on each SIGUSR1: python -m tests.faults.adjustable_clock ROLE OPTION..."""

import runpy
import signal
import time

STEP_S = 3600


def install_clocks():
    offset_s = 0

    def advance_clocks(*_):
        nonlocal offset_s
        offset_s += STEP_S

    read_monotonic_time, read_unix_time = time.monotonic, time.time
    time.monotonic = lambda: read_monotonic_time() + offset_s
    time.time = lambda: read_unix_time() + offset_s
    signal.signal(signal.SIGUSR1, advance_clocks)


if __name__ == "__main__":
    install_clocks()  # Before any module of forerun binds the functions.
    runpy.run_module("forerun", run_name="__main__")
