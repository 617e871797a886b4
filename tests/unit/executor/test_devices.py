"""What a command with GPUs sees. Links to other devices stand for the GPUs, which CI lacks."""

import os
import re
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest
from msgspec.structs import replace

from forerun.gpus import GpuDriver, find_gpu_driver
from forerun.images.sif import convert_sif_file
from forerun.programs import find_program
from forerun.worker.command import devices
from tests.images import create_base_layer, create_image, create_tar
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command
from tests.unit.executor.test_images import store_image


@pytest.fixture(autouse=True)
def driver(tmp_path, monkeypatch):
    for name, target in ("nvidia0", "/dev/null"), ("nvidia1", "/dev/zero"), ("nvidiactl", "/dev/null"):
        (tmp_path / name).symlink_to(target)
    (library := tmp_path / "libcuda.so.580.1").write_text("driver\n")
    paths = [str(tmp_path / name) for name in ("nvidia0", "nvidia1", "nvidiactl")]
    driver = GpuDriver("580.1", paths[:2], paths[2:], {"libcuda.so.1": str(library)})
    monkeypatch.setattr(devices, "find_gpu_driver", lambda: driver)


@pytest.fixture(scope="module")
def sif_archives(tmp_path_factory):
    """A Docker archive, and the conversion of the SIF file that Apptainer builds from it."""
    apptainer, directory = find_program("apptainer", "apptainer"), tmp_path_factory.mktemp("sif")
    variables = ["PATH=/opt/bin:/usr/bin", "TZ=CET-1", "LANG=C", "LD_LIBRARY_PATH=/opt/lib", "HOME=/opt/home"]
    variables += ["CUDA_VISIBLE_DEVICES=7", "OMP_NUM_THREADS=64", "script=kept"]
    files = {"usr/bin/sh": "bash", "usr/bin/mkdir": Path("/usr/bin/mkdir").read_bytes()}
    archive = create_image([create_base_layer(), create_tar(files)], Env=variables)
    (directory / "image.tar").write_bytes(archive)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", f"{apptainer.parent}:{os.environ['PATH']}")
        for name in "HOME", "XDG_CACHE_HOME":
            patch.setenv(name, str(directory))
        subprocess.run([apptainer, "build", "image.sif", "docker-archive:image.tar"], cwd=directory, check=True)
        path = directory / "image.sif"
        return archive, convert_sif_file(path, sha256(path.read_bytes()).digest()).read_bytes()


@pytest.mark.parametrize("has_image", [False, True])
def test_command_sees_only_its_own_gpus_and_the_driver(harness, worker, has_image):
    command = (
        'read -r -t 0 < /dev/nvidia1; echo /dev/nvidia* "$CUDA_VISIBLE_DEVICES $FORERUN_RESOURCE_GPU" > out; '
        'echo "$FORERUN_RESOURCE_DISK ${LD_LIBRARY_PATH#*:}" >> out; cat "${LD_LIBRARY_PATH%%:*}/libcuda.so.1" >> out'
    )
    options = {"environment": {"LD_LIBRARY_PATH": "/opt"}} | ({"image": store_image(harness)} if has_image else {})

    result = worker.run(replace(create_command(command, **options), units={"gpu": [1], "disk": [0, 2]}))

    assert result.output.files[0].data == b"/dev/nvidia1 /dev/nvidiactl 0 1\n0,2 /opt\ndriver\n"
    assert result.command.gpu_driver == "580.1"
    assert worker.read_stdout("echo /dev/nvidia* /forerun/driver*", **options) == "/dev/nvidia* /forerun/driver*\n"


def test_command_with_a_gpu_can_name_its_threads_and_change_nothing_else_in_proc(worker):
    paths = "/proc/self/comm /proc/1/oom_score_adj /proc/sys/kernel/domainname /proc/sys/vm/swappiness"
    request = create_command(f"for path in {paths}; do if true >> $path; then echo $path; fi; done > out")

    assert worker.run(replace(request, units={"gpu": [1]})).output.files[0].data == b"/proc/self/comm\n"
    assert worker.run(request).output.files[0].data == b""


def test_workers_of_one_host_take_turns_on_a_gpu(harness, worker, monkeypatch):
    refusals, try_lock = [], devices._try_lock
    monkeypatch.setattr(devices, "_try_lock", lambda fd: try_lock(fd) or refusals.append(fd))

    def start_command(each, command):
        return harness.start_task(each.executor.run_request(replace(create_command(command), units={"gpu": [1]})))

    first = start_command(worker, f"{WAIT_FOR_TEST}; : > out")
    harness.wait_until(lambda: worker.find_marker() or (first.done() and first.result()))
    refusals.clear()
    second = start_command(harness.start_worker(), ": > out")
    harness.wait_until(lambda: len(refusals) > 1)

    assert not second.done()
    worker.find_marker().write_bytes(b"")
    harness.wait_until(lambda: first.done() and second.done())
    assert first.result().output.files == second.result().output.files


@pytest.mark.parametrize("gpus", [[], [1]], ids=["cpu", "gpu"])
@pytest.mark.parametrize("job_variables", [{}, {"TZ": "EST5", "PATH": "/bin", "LD_LIBRARY_PATH": "/job", "HOME": "/"}])
def test_sif_file_has_the_environment_of_its_docker_archive(harness, worker, sif_archives, gpus, job_variables):
    def read_variables(archive):
        options = {"image": harness.store_file("image", archive), "environment": job_variables}
        request = replace(
            create_command("[[ -w $HOME ]]; export -p > out", **options), units={"gpu": gpus} if gpus else {}
        )
        text = worker.read_file(worker.run(request).output.files[0]).decode()
        text = re.sub(r":?/\.singularity\.d/libs", "", text)  # Apptainer's own, empty directory.
        return dict(re.findall(r'declare -x (?!_=|PS1=|SHLVL=|OLDPWD=)(\w+)="(.+)"', text))

    docker_variables, sif_variables = map(read_variables, sif_archives)

    assert sif_variables == docker_variables
    assert docker_variables["LANG"] == "C" and docker_variables["PYTHONHASHSEED"] == "0"
    assert docker_variables["PATH"].startswith("/forerun/driver:") == bool(gpus)


@pytest.mark.parametrize(
    ("visible", "expected"),
    [
        ("GPU-2a", [2]),
        ("GPU-3A1B,GPU-0a1b-00", [3, 0]),
        ("2, 0,", [2, 0]),
        ("0,2,-1,1", [0, 2]),
        ("1,4,2", [1]),
        ("GPU-", []),
        ("NoDevFiles", []),
        ("", []),
    ],
)
def test_worker_takes_the_gpus_that_cuda_would(tmp_path, monkeypatch, visible, expected):
    gpus = "".join(f"<gpu><minor_number>{each}</minor_number><uuid>GPU-{each}a1b-00</uuid></gpu>" for each in range(4))
    (program := tmp_path / "nvidia-smi").write_text(f"#!/bin/sh\necho '<log>{gpus}</log>'\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", visible)

    driver = find_gpu_driver.__wrapped__()

    assert (driver.devices if driver else []) == [f"/dev/nvidia{each}" for each in expected]
