"""`forerun wdl`, with a local cluster and with a registry on loopback."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from forerun.cluster.ports import is_port_free, reserve_ports
from forerun.programs import find_program
from tests.harness.support import wait_until
from tests.images import create_base_layer, create_image, create_tar
from tests.wdl.test_workflows import read_ledger, write_wdl

IMAGE_TASK = """
task show {
  input { String image }
  command <<< cat /release || echo host >>>
  runtime { container: image }
  output { File release = stdout() }
}"""


def run_command(*arguments):
    return subprocess.run([sys.executable, "-m", "forerun", "wdl", *arguments], capture_output=True, text=True)


@pytest.fixture
def push_image(tmp_path, monkeypatch):
    """A function that pushes an image with the given /release to a private registry, and returns its reference."""
    crane = find_program("crane", "crane")
    monkeypatch.setenv("PATH", str(crane.parent), prepend=":")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (port,) = reserve_ports(tmp_path, 1)

    def push(release):
        image = create_image([create_base_layer("mkdir"), create_tar({"release": release})], Entrypoint=["/absent"])
        (archive := tmp_path / "image.tar").write_bytes(image)
        subprocess.check_call([crane, "push", archive, reference := f"127.0.0.1:{port}/lab/tool:1"])
        return reference

    with subprocess.Popen([crane, "registry", "serve", f"--address=127.0.0.1:{port}"]) as registry:
        wait_until(lambda: not is_port_free(port))
        yield push
        registry.kill()


def test_local_cluster_runs_a_lone_task_without_its_image(tmp_path):
    path, output_file = write_wdl(tmp_path, IMAGE_TASK), tmp_path / "outputs.json"
    (inputs := tmp_path / "inputs.json").write_text('{"show.image": "ignored"}', encoding="utf-8-sig")

    process = run_command(path, "-i", inputs, "-o", output_file, "-d", tmp_path / "runs", "--no-images")

    assert process.returncode == 0, process.stderr
    result = json.loads(output_file.read_text())
    assert Path(result["outputs"]["show.release"]).read_text() == "host\n"
    assert list((tmp_path / "runs").iterdir()) == [Path(result["dir"])]
    assert not Path(result["dir"], "cluster").exists()


def test_each_run_pins_the_image_that_its_tag_names(shared_cluster, tmp_path, push_image):
    arguments = [write_wdl(tmp_path, IMAGE_TASK), "-d", tmp_path, "--cluster", shared_cluster.directory, "-i"]
    image_digests = set()
    for release in b"old", b"new":
        reference = push_image(release)

        process = run_command(*arguments, json.dumps({"image": reference}))

        assert process.returncode == 0, process.stderr
        result = json.loads(process.stdout)
        assert Path(result["outputs"]["show.release"]).read_bytes() == release
        image_digests.add(read_ledger(Path(result["dir"]))["show"]["tools"]["image"])
    assert len(image_digests) == 2
    process = run_command(*arguments, json.dumps({"image": f"{reference}-absent"}))
    assert process.returncode == 2 and "show: cannot pull the image" in process.stderr
