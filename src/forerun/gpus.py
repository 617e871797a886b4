"""The NVIDIA GPUs of this host, and the files of their driver."""

import logging
import os
import shutil
import subprocess
from collections.abc import Mapping
from functools import cache
from typing import NamedTuple
from xml.etree import ElementTree

from forerun.errors import ForerunError, InvalidInputError
from forerun.resources import GPU, parse_resources

logger = logging.getLogger(__name__)

_QUERY_TIMEOUT_S = 60
_CONTROL_DEVICES = ("/dev/nvidiactl", "/dev/nvidia-uvm", "/dev/nvidia-uvm-tools")


class GpuDriver(NamedTuple):
    version: str
    devices: list[str]  # One for each GPU that this process may use.
    control_devices: list[str]
    files: dict[str, str]  # The real paths of the libraries and of nvidia-smi, by name.


def resolve_worker_resources(declared: Mapping[str, int]) -> dict[str, int]:
    """Return the positive counts of declared, and by default that of the detected GPUs."""
    driver = find_gpu_driver() if declared.get(GPU) != 0 else None
    counts = {GPU: len(driver.devices) if driver else 0, **declared}
    if driver and counts[GPU] > len(driver.devices):
        raise InvalidInputError(f"--resource: gpu={counts[GPU]}, but nvidia-smi lists {len(driver.devices)}")
    try:
        return dict(parse_resources("--resource", counts))
    except ValueError as error:
        raise InvalidInputError(str(error)) from None


@cache
def find_gpu_driver() -> GpuDriver | None:
    """Return None without nvidia-smi or a GPU. CUDA_VISIBLE_DEVICES restricts the GPUs. Blocks."""
    if not (program := shutil.which("nvidia-smi")):
        return None
    try:
        process = subprocess.run([program, "--query", "--xml-format"], capture_output=True, timeout=_QUERY_TIMEOUT_S)
        if process.returncode:  # The program is installed on hosts without a GPU too.
            return None
        report = ElementTree.fromstring(process.stdout)
    except (OSError, subprocess.SubprocessError, ElementTree.ParseError) as error:
        raise ForerunError(f"{program} did not list the GPUs ({error}); `--resource gpu=0` skips it") from error
    gpus = report.findall("gpu")
    if (visible := os.environ.get("CUDA_VISIBLE_DEVICES")) is not None:
        gpus = [gpus[index] for index in _parse_visible_devices(visible, [gpu.findtext("uuid", "") for gpu in gpus])]
    devices = [f"/dev/nvidia{gpu.findtext('minor_number')}" for gpu in gpus]
    if not devices:
        return None
    if loader := shutil.which("nvidia-modprobe"):  # CUDA would run it to create /dev/nvidia-uvm, but not in a sandbox.
        subprocess.run([loader, "--unified-memory", "--create-nvidia-device-file=0"], capture_output=True)
    version = report.findtext("driver_version", "")
    files = _find_libraries(version) | {"nvidia-smi": os.path.realpath(program)}
    return GpuDriver(version, devices, list(filter(os.path.exists, _CONTROL_DEVICES)), files)


def _parse_visible_devices(text: str, uuids: list[str]) -> list[int]:
    """Return indices of uuids. As in CUDA, an entry is an index or a unique prefix, and any other ends the list."""
    indices: list[int] = []
    for entry in map(str.strip, text.split(",")):
        if entry.isdecimal():
            matches = [int(entry)] if int(entry) < len(uuids) else []
        else:
            matches = [index for index, uuid in enumerate(uuids) if entry and uuid.lower().startswith(entry.lower())]
        if len(matches) != 1:
            if entry:
                logger.warning("CUDA_VISIBLE_DEVICES: %r names no single GPU, so the list ends before it", entry)
            break
        indices += matches
    return list(dict.fromkeys(indices))


def _find_libraries(version: str) -> dict[str, str]:
    """The name of each of the driver's libraries ends in its version."""
    listing = subprocess.run(["/sbin/ldconfig", "--print-cache"], capture_output=True, text=True, check=True).stdout
    cached = [os.path.dirname(line.partition(" => ")[2]) for line in listing.splitlines() if "x86-64" in line]
    libraries: dict[str, str] = {}
    for directory in filter(os.path.isdir, dict.fromkeys([*os.environ.get("LD_LIBRARY_PATH", "").split(":"), *cached])):
        for name in os.listdir(directory):
            if (path := os.path.realpath(f"{directory}/{name}")).endswith(f".so.{version}"):
                libraries.setdefault(name, path)
    return libraries
