"""Compare a bubblewrap sandbox that is started in advance with the long-lived launcher.

start_ms is the time from the decision to start an empty script until its result, which is what occupies a slot.
total_ms is the time per execution when they run back to back on one core. See journal/command-confinement.md.
"""

import asyncio
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.process import Launcher
from forerun.worker.command.sandbox import Sandbox

from forerun.job.format.spec import JobSettings
from forerun.programs import find_program
from forerun.sandbox.protocol import Launch

BASH = ["/bin/bash", "-c", ":"]
PREPARATION_S = 0.03
REPEAT_COUNT = 100


async def run_bare_bash(_: float) -> float:
    started_at = time.perf_counter()
    subprocess.run(BASH, env={}, check=True)
    return time.perf_counter() - started_at


async def compare_designs(directory: ExecutionDirectory) -> None:
    directory.create_directories()
    sandbox = Sandbox([])
    mounts = sandbox.list_mounts(JobSettings(), None, directory, {})
    launcher = Launcher(sandbox.build_launcher_command)
    arguments = [str(find_program("bwrap", "bubblewrap")), "--unshare-all", "--as-pid-1", "--new-session"]
    arguments += ["--proc", "/proc", "--dev", "/dev", "--block-fd", "0"]
    for kind, source, destination in mounts:
        option = {"writable": "--bind", "read-only": "--ro-bind", "symlink": "--symlink"}[kind]
        arguments += [option, "/etc" if destination == "/etc" else source, destination]

    async def run_bubblewrap(preparation_s: float) -> float:
        with subprocess.Popen([*arguments, *BASH], env={}, stdin=subprocess.PIPE) as process:
            await asyncio.sleep(preparation_s)
            started_at = time.perf_counter()
            process.communicate(b"\n")
        assert process.returncode == 0
        return time.perf_counter() - started_at

    async def run_supervisor(preparation_s: float) -> float:
        async with launcher.start_supervisor() as supervisor:
            await supervisor.send_launch(Launch(BASH, {}, "/forerun/work", None, 1, 0, 10, mounts, 0))
            await asyncio.sleep(preparation_s)
            started_at = time.perf_counter()
            assert (await supervisor.run_command()).exit_status == 0
            return time.perf_counter() - started_at

    for name, run in (("bash", run_bare_bash), ("bubblewrap", run_bubblewrap), ("launcher", run_supervisor)):
        start_s = statistics.median([await run(PREPARATION_S) for _ in range(REPEAT_COUNT)])
        started_at = time.perf_counter()
        for _ in range(REPEAT_COUNT):
            await run(0)
        total_s = (time.perf_counter() - started_at) / REPEAT_COUNT
        print(f"{name}: start_ms={1000 * start_s:.2f} total_ms={1000 * total_s:.2f}")
    await launcher.close()


if __name__ == "__main__":
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(compare_designs(ExecutionDirectory(Path(scratch))))
