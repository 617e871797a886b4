"""Commands whose root directory is an image."""

import gzip
import os
import time
from pathlib import Path

import pytest

from forerun.images.archive import zstd
from forerun.machine import ARCHITECTURE
from forerun.messages.worker import ErrorKind
from tests.images import create_base_layer, create_image, create_tar
from tests.unit.executor.harness import JOB_KEY, create_command


def store_image(harness, *layers, **options):
    return harness.store_file("image", create_image([create_base_layer(), *map(create_tar, layers)], **options))


@pytest.mark.parametrize("archive_format", ["docker", "oci"])
def test_layers_are_applied_in_order(harness, worker, archive_format):
    lower = {"t/opaque/old": b"", "t/d": 0o500, "t/d/deleted": b"", "t/d/kept": b"", "t/file/x": b"", "t/dir": b""}
    upper = {"t/opaque/new": b"", "t/opaque/.wh..wh..opq": b"", "t/d/.wh.deleted": b""}
    upper |= {"t/file": b"content", "t/link": ("t/file",), "t/dir/é": b""}
    image = store_image(harness, lower, upper, archive_format=archive_format)
    stdout = worker.read_stdout("shopt -s dotglob; cd /t; echo */* /usr/bin/*; cat link", image=image)
    assert stdout == "d/kept dir/é opaque/new /usr/bin/bash /usr/bin/cat /usr/bin/ls\ncontent"


@pytest.mark.parametrize("compression", [gzip, zstd])
def test_compressed_archive_provides_defaults_for_the_environment(harness, worker, compression):
    layers = [create_base_layer(), create_tar({"opt/bin/tool": b"#!/bin/bash\necho $A $B $HOME ~forerun"})]
    archive = create_image(layers, Env=["PATH=/opt/bin", "A=a=1", "B=image"])
    image = harness.store_file("image", compression.compress(archive, 1))
    result = worker.run(create_command("tool > out", image=image, environment={"B": "job"}))
    assert result.output.files[0].data == b"a=1 job /tmp /tmp\n"
    assert result.command.tools == image.digest


def test_layer_may_have_devices_and_refer_to_the_files_and_links_of_lower_layers(harness, worker):
    lower = {"t/file": b"content", "t/device": b"", "alias": "/t"}
    upper = {"t/link": ("./t/file",), "t/device": None, "t/same-device": ("t/device",), "alias/new": b"", "dev/x": None}
    stdout = worker.read_stdout("cd /t; echo *; cat link", image=store_image(harness, lower, upper, {"t/file": b"x"}))
    assert stdout == "file link new\ncontent"


@pytest.mark.parametrize(("entrypoint", "expected"), [(True, "conda --quiet\n"), (False, "system\n")])
def test_script_is_passed_through_the_entry_point_on_request(harness, worker, entrypoint, expected):
    files = {"usr/bin/tool": b"echo system", "opt/conda/tool": b"echo conda $OPTION"}
    files["usr/bin/activate"] = b'#!/bin/bash\nexport PATH=/opt/conda:$PATH OPTION=$1; shift; exec "$@"'
    image = store_image(harness, files, Entrypoint=["activate", "--quiet"])
    assert worker.read_stdout("tool", image=image, entrypoint=entrypoint) == expected


@pytest.mark.parametrize(
    ("process", "home"), [({}, "/root"), ({"User": "1000:1"}, "/home/lab"), ({"Env": ["HOME=/opt/home"]}, "/opt/home")]
)
def test_home_is_that_of_the_image_and_privately_writable(harness, worker, process, home):
    files = {"etc/passwd": b"lab:x:1000:1000::/home/lab:/bin/sh", f"{home}/.toolrc": b"depth=30"}
    command, image = "echo $HOME ~forerun; cat ~/.toolrc; echo x >> ~/.toolrc", store_image(harness, files, **process)
    assert [worker.read_stdout(command, image=image) for _ in range(2)] == [f"{home} {home}\ndepth=30"] * 2


def test_index_yields_the_image_for_this_architecture(harness, worker):
    image = store_image(harness, archive_format="oci", architectures=["s390x", ARCHITECTURE, "riscv64"])
    assert worker.read_stdout("echo ran", image=image) == "ran\n"


def test_image_is_unpacked_once_and_never_changed(harness, method):
    worker = harness.start_worker(disk_mb=None)
    image = store_image(harness, {"marker": b"1"})
    command = "cat /marker; echo 2 > /marker || true; echo | cat > /tmp/x > /var/tmp/x > /x; cat data > /dev/null"
    options = {"image": image, "files": [harness.store_file("data", bytes(5_000_000))]}
    tasks = [
        harness.start_task(worker.executor.run_request(create_command(f"({command}) > out", **options)))
        for _ in range(4)
    ]
    harness.wait_until(lambda: all(task.done() for task in tasks))
    assert {task.result().output.files[0].data for task in tasks} == {b"1"}
    assert worker.read_stdout(command, **options) == "1"
    harness.wait_until(lambda: worker.list_files().count("marker") == 1)


def test_home_of_an_image_is_visible_and_privately_writable(harness, worker, method):
    image = store_image(harness, {"home/lab/.tool/settings": b"strict\n"}, Env=["HOME=/home/lab"])
    for _ in range(2):
        command = "echo ~ >> ~/.tool/settings; echo > ~/.cache; cat ~/.tool/settings"
        assert worker.read_stdout(command, image=image) == "strict\n/home/lab\n"


def test_damaged_image_is_unpacked_again_after_a_failed_audit(harness, tmp_path):
    worker = harness.start_worker(tmp_path / "damaged", disk_mb=None)
    image = store_image(harness, {"marker": b"1"})
    worker.read_stdout("cat /marker", image=image)
    (marker,) = worker.find_files("marker")
    marker.write_text("2")

    harness.call(worker.executor.recheck_inputs, JOB_KEY, 0, [])

    assert worker.read_stdout("cat /marker", image=image) == "1"
    harness.wait_until(lambda: not marker.exists())


def test_unpacked_image_is_deleted_with_its_archive(harness, worker):
    assert worker.read_stdout("cat /marker", image=store_image(harness, {"marker": b"1"})) == "1"
    harness.call(worker.executor.drop_job, JOB_KEY)
    harness.wait_until(lambda: "marker" not in worker.list_files())


def test_links_of_an_image_are_resolved_inside_it(harness, worker, tmp_path, method):
    (host_directory := tmp_path / "host").mkdir()
    links = {"etc": str(host_directory), "var/tmp": "/tmp", "usr/share": "/opt/share", "opt/share/own": b""}
    directories = (path for path in Path("/usr/share").iterdir() if path.is_dir())
    mount = next(path for path in directories if not any(map(Path.is_symlink, [path, *path.rglob("*")])))
    stdout = worker.read_stdout("ls /usr/share/", image=store_image(harness, links), mounts=[str(mount)])
    assert sorted(stdout.split()) == sorted([mount.name, "own"])
    assert not list(host_directory.iterdir())


@pytest.mark.parametrize(
    ("archive", "message"),
    [
        (create_image([create_tar({"bin/sh": b""})]), "the image has none of /bin/bash"),
        (create_image([create_tar({"a": bytes(9000)})[:5000]]), "not a complete tar archive"),
        (create_image([create_tar({"../a": b""})]), "contains '..'"),
        (create_image([create_tar({"a": b"depth=30"})]).replace(b"=30", b"=10"), "'0/layer.tar' is damaged"),
        (create_image([create_tar({"a": b"depth=30"})], "oci").replace(b"=30", b"=10"), "is damaged"),
        (create_image([], "oci", Env=["DEPTH=30"]).replace(b"=30", b"=10"), "is damaged"),
        (create_image([], architectures=["s390x"]), "built for s390x"),
        (create_tar({"manifest.json": b"[]"}), "holds 0 images"),
        (create_tar({"manifest.json": b'[{"Config": "../image.json", "Layers": []}]'}), "lacks '../image.json'"),
    ],
    ids=[
        "no-bash",
        "truncated",
        "outside",
        "layer",
        "oci-layer",
        "configuration",
        "architecture",
        "empty",
        "no-configuration",
    ],
)
def test_unusable_image_fails_the_task_with_the_cause(harness, worker, archive, message):
    error = worker.get_error("true", image=harness.store_file("image", archive))
    assert error.kind == ErrorKind.TASK_FAILED
    assert message in str(error)


@pytest.mark.parametrize(
    ("entrypoint", "command"),
    [(["/bin/bash", "-l", "-c"], "true"), (["/bin/bash", "-c", '"$@"; echo done', "entrypoint"], "false")],
    ids=["skips-the-script", "ignores-its-status"],
)
def test_entry_point_cannot_report_the_success_of_a_script_that_had_none(harness, worker, method, entrypoint, command):
    error = worker.get_error(command, outputs=[], image=store_image(harness, Entrypoint=entrypoint), entrypoint=True)
    assert error.is_inconclusive and "the image's entry point" in str(error)


def test_script_runs_in_the_working_directory_after_an_entry_point_that_leaves_it(harness, worker, method):
    image = store_image(harness, Entrypoint=["/bin/bash", "-c", "cd /tmp; exec $*", "entrypoint"])
    assert worker.read_stdout("pwd", image=image, entrypoint=True) == "/forerun/work\n"


@pytest.mark.parametrize(
    ("statement", "expected"), [("export SHELLOPTS", "none\n"), ("export POSIXLY_CORRECT=1", "1\n")]
)
def test_only_the_entry_point_can_put_the_script_in_posix_mode(harness, worker, statement, expected):
    image = store_image(harness, Entrypoint=["/bin/bash", "-c", f'{statement}; exec "$@"', "entrypoint"])
    assert worker.read_stdout("echo ${POSIXLY_CORRECT-none}", image=image, entrypoint=True) == expected


@pytest.mark.parametrize(
    ("lower", "upper", "expected"),
    [
        ({"t/old/kept": b""}, {"t/old": "new", "t/old/.wh.kept": b""}, "new/kept old/kept"),
        ({"t/old/x": b""}, {"t/old": "new", "t/old/.wh..wh..opq": b""}, "new/kept old/kept"),
        ({"t/old": "new"}, {"t/old/.wh..wh..opq": b"", "t/old": 0o755, "t/old/x": b""}, "new/kept old/x"),
        ({"t/old": "new", "t/new/x": b""}, {"t/old/.wh.x": b""}, "new/kept old/kept"),
    ],
)
def test_whiteout_follows_no_link_that_its_layer_creates_or_replaces(harness, worker, lower, upper, expected):
    image = store_image(harness, {"t/new/kept": b""} | lower, upper)
    assert worker.read_stdout("cd /t; echo */*", image=image) == f"{expected}\n"


def test_scratch_purge_by_access_time_finds_nothing_of_an_image(harness):
    worker = harness.start_worker(disk_mb=None)
    worker.run_command(": > out", image=store_image(harness, {"unread": b"", "link": "unread"}))
    (root,) = {Path(parent) for parent, _, names in os.walk(worker.data_dir) if "unread" in names}
    assert min(path.lstat().st_atime for path in root.rglob("*")) > time.time() - 3600


@pytest.mark.parametrize("padding_bytes", [0, 100, 504, 1016])
def test_layer_may_end_without_padding(harness, worker, padding_bytes):
    layer = create_tar({"version": b"depth=30"}).rstrip(b"\0") + bytes(padding_bytes)
    image = harness.store_file("image", create_image([create_base_layer(), layer]))
    assert worker.read_stdout("cat /version", image=image) == "depth=30"


@pytest.mark.parametrize(
    "damage_layer",
    [
        pytest.param(lambda layer: layer[:1024] + b"x" + layer[1025:], id="checksum"),
        pytest.param(lambda layer: layer[:1024] + bytes(512) + layer[1024:], id="single-zero-block"),
        pytest.param(lambda layer: layer[:1100], id="truncated-header"),
        pytest.param(lambda layer: layer[:1540], id="truncated-content"),
    ],
)
def test_malformed_layer_with_a_correct_digest_is_refused(harness, worker, damage_layer):
    layer = damage_layer(create_tar({"first": b"depth=30", "second": b"depth=40"}))
    image = harness.store_file("image", create_image([create_base_layer(), layer]))
    assert "is damaged" in str(worker.get_error(": > out", image=image))


def test_every_method_shows_the_same_temporary_directories(harness, method):
    files = {"tmp/a": b"1", "tmp/d/b": b"2", "var/tmp/c": b"3", "forerun/work/x": b"", "dev/x": b"", "proc/x": b""}
    image, worker = store_image(harness, files), harness.start_worker(disk_mb=None)
    command = "echo * /dev/x* /proc/x*; echo 4 >> /tmp/d/b; echo 5 >> /var/tmp/c; cat /tmp/a ~/d/b /var/tmp/c"
    assert [worker.read_stdout(command, image=image) for _ in range(2)] == ["out /dev/x* /proc/x*\n124\n35\n"] * 2


def test_every_method_lets_a_command_change_its_image_privately(harness, method):
    image = store_image(harness, {"opt/tool/settings": b"1", "opt/a,b:c/x": b"", "file": b"2"})
    command = "echo 3 >> /opt/tool/settings; echo 4 >> /file; echo 5 >> /usr/new; cat /opt/tool/* /file /usr/new"
    worker = harness.start_worker(disk_mb=None)
    assert [worker.read_stdout(command, image=image) for _ in range(2)] == ["13\n24\n5\n"] * 2


def test_file_of_an_image_can_be_linked_under_the_method_copy(harness, monkeypatch):
    monkeypatch.setenv("FORERUN_STAGING", "copy")
    image = harness.store_file("image", create_image([create_base_layer("ln"), create_tar({"opt/a": b""})]))
    assert harness.start_worker().read_stdout("ln /opt/a a && echo linked || :", image=image) == "linked\n"


def test_every_method_keeps_the_links_of_an_image_and_renames_its_files(harness, method):
    files = {"opt/a": b"1", "opt/link": "a", "large": bytes(5_000_000)}
    image = harness.store_file("image", create_image([create_base_layer("perl"), create_tar(files)]))
    command = """cat /opt/link; perl -e 'rename "/opt/a", "a" and rename "/large", "/opt/b" or die $!'; cat a"""
    worker = harness.start_worker(disk_mb=None)
    assert [worker.read_stdout(command, image=image) for _ in range(2)] == ["11"] * 2
