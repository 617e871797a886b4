"""What a command with GPUs sees. Links to other devices stand for the GPUs, which CI lacks."""

import pytest
from msgspec.structs import replace

from forerun.gpus import GpuDriver
from forerun.worker.command import devices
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
