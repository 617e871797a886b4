"""Gives a command its units of counted resources: their indices, and for GPUs the devices and the host's driver."""

import asyncio
import fcntl
import os
from contextlib import AsyncExitStack, suppress

from forerun.blocking import run_blocking
from forerun.gpus import GpuDriver, find_gpu_driver
from forerun.messages.worker import ErrorKind
from forerun.resources import GPU
from forerun.sandbox.protocol import Launch
from forerun.worker.command.staging import TASK_DIRECTORY
from forerun.worker.request import ExecutionError, ExecutionRequest

DRIVER_DIRECTORY = f"/{TASK_DIRECTORY}/driver"

_LOCK_POLL_INTERVAL_S = 0.05


async def lock_gpus(request: ExecutionRequest, holds: AsyncExitStack) -> GpuDriver | None:
    """Return the driver with only the devices of request. The lock excludes the other workers of this host."""
    if GPU not in request.units or not (driver := await run_blocking(find_gpu_driver)):
        return None
    if max(request.units[GPU]) >= len(driver.devices):  # Only `debug` asks for more than there are.
        raise ExecutionError(ErrorKind.PERMANENT, f"the task needs more than this machine's {len(driver.devices)} GPUs")
    devices = [driver.devices[index] for index in request.units[GPU]]
    for device in sorted(devices):
        holds.callback(os.close, fd := await run_blocking(os.open, device, os.O_RDONLY))
        while not _try_lock(fd):
            await asyncio.sleep(_LOCK_POLL_INTERVAL_S)
    return driver._replace(devices=devices)


def build_unit_variables(request: ExecutionRequest, driver: GpuDriver | None) -> dict[str, str]:
    """driver is the result of lock_gpus."""
    indices = {name: ",".join(map(str, each)) for name, each in request.units.items()}
    variables = {f"FORERUN_RESOURCE_{name.upper()}": text for name, text in indices.items()}
    if GPU in indices:  # CUDA numbers the devices that it can open from 0.
        variables["CUDA_VISIBLE_DEVICES"] = ",".join(map(str, range(len(driver.devices)))) if driver else indices[GPU]
    return variables


def add_driver(launch: Launch, driver: GpuDriver) -> Launch:
    return launch._replace(
        mounts=[*launch.mounts, *((path, f"{DRIVER_DIRECTORY}/{name}") for name, path in driver.files.items())],
        devices=(*driver.devices, *driver.control_devices),
    )


def _try_lock(fd: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False
