"""What staging lets into a sandbox: no key of the cluster, and for a `network` task no damaged byte."""

import os
import shutil
import socket

import pytest

from forerun.cluster.provision import create_cluster_files
from forerun.job.format.spec import DeclaredFile
from forerun.messages.worker import ErrorKind
from forerun.sandbox.trees import MIN_LAYER_BYTES
from forerun.worker.request import ExecutionError, Slot
from tests.unit.executor.harness import create_command


def damage_file(path):
    """Keep the stat data, as a fault of the disk does."""
    status = path.stat()
    with path.open("r+b") as file:
        file.write(b"X")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("size", [100_000, MIN_LAYER_BYTES])
@pytest.mark.parametrize("is_damaged_while_queued", [False, True])
def test_network_task_does_not_start_on_a_damaged_file(harness, size, is_damaged_while_queued):
    class DamagingSlot(Slot):
        async def acquire(self):
            for path in worker.find_files("report") if is_damaged_while_queued else ():
                damage_file(path)

    worker, file = harness.start_worker(disk_mb=1000), harness.store_file("report", b"A" * size)
    worker.run_command("touch out", files=[file])
    if not is_damaged_while_queued:
        damage_file(worker.get_blob_path(file.digest))
    with socket.create_server(("127.0.0.1", 0)) as server:
        command = f"head -c 1 report > /dev/tcp/127.0.0.1/{server.getsockname()[1]}; touch out"
        request = create_command(command, files=[file])
        request.spec.network, request.slot = True, DamagingSlot()
        with pytest.raises(ExecutionError) as caught:
            worker.run(request)
        assert caught.value.kind == ErrorKind.WORKER_FAULT
        request.slot = Slot()
        worker.run(request)
        with server.accept()[0] as first_connection:
            assert first_connection.recv(1) == b"A"


@pytest.mark.parametrize("is_in_place", [False, True])
def test_keys_of_the_cluster_are_left_out_of_an_external_directory(harness, worker, tmp_path, is_in_place):
    shutil.copytree(tmp_path / "cluster", (project := tmp_path / "project") / "config")
    shutil.copyfile(tmp_path / "cluster/client.json", project / "notes.txt")
    create_cluster_files(project / "other", ["127.0.0.1"] * 3, ["127.0.0.1"])
    contents = {str(path.relative_to(tmp_path)): path.read_bytes() for path in project.rglob("*") if path.is_file()}
    files = [(harness.share_file if is_in_place else harness.store_file)(*item) for item in contents.items()]
    expected = {
        name for name, data in contents.items() if name.startswith("project/other/") or b"PRIVATE KEY" not in data
    }
    assert any(name.endswith("key.pem") for name in contents.keys() - expected)
    assert set(worker.read_stdout("find project -type f", files=files).splitlines()) == expected


def test_key_that_a_task_names_itself_is_refused(harness, worker, tmp_path):
    data = (tmp_path / "cluster/client.json").read_bytes()
    request = create_command("cat key > out", files=[harness.store_file("key", data)])
    request.spec.declared_files = [DeclaredFile("key", "client.json")]
    with pytest.raises(ExecutionError, match="'key' holds a key of the cluster") as caught:
        worker.run(request)
    assert caught.value.kind == ErrorKind.PERMANENT
