"""Symbolic links in and between mounts lead to the same files as on the host, or the mount is refused."""

import pytest

from forerun.messages.worker import ErrorKind
from tests.unit.executor.test_images import store_image
from tests.unit.executor.test_mounts import install_tool, write_file


@pytest.fixture(params=["host", "image"])
def options(request, harness):
    return {"image": store_image(harness)} if request.param == "image" else {}


@pytest.mark.parametrize("outer", ["site/apps", "alias"])
def test_mount_that_is_a_link_in_another_mount_is_visible(worker, tmp_path, options, outer):
    install_tool(tmp_path / "site/vol2/tool-9", version=9)
    (tmp_path / "site/apps").mkdir()
    (tmp_path / "site/apps/tool").symlink_to("../vol2/tool-9")
    (tmp_path / "alias").symlink_to("site/apps")
    mounts = [str(tmp_path / outer), str(tmp_path / outer / "tool")]
    assert worker.read_stdout(f"cat {mounts[1]}/bin/tool", mounts=mounts, **options).endswith("v9\n")


@pytest.mark.parametrize("target", ["../other/lane2", "{}/other/lane2", "{}/current/lane2"])
def test_link_that_leaves_a_mount_is_refused_until_the_named_path_is_added(worker, tmp_path, options, target):
    write_file(tmp_path / "run/lane1", "1")
    write_file(tmp_path / "other/lane2", "2")
    (tmp_path / "current").symlink_to("other")
    (tmp_path / "run/lane2").symlink_to(target.format(tmp_path))
    command, mount = f"cat {tmp_path}/run/*", str(tmp_path / "run")
    error = worker.get_error(command, mounts=[mount], **options)
    assert error.kind == ErrorKind.PERMANENT and f"link '{mount}/lane2'" in str(error)
    added_path = str(error).partition("add '")[2].partition("'")[0]
    assert worker.read_stdout(command, mounts=[mount, added_path], **options) == "12"


def test_link_may_lead_to_a_visible_or_a_missing_file(worker, tmp_path, options):
    write_file(tmp_path / "run/data/file", "content")
    for name, target in {"shell": "/bin/bash", "null": "/dev/null", "old": "../deleted", "own": "../run/data"}.items():
        (tmp_path / "run" / name).symlink_to(target)
    command = f"cd {tmp_path}/run; ./shell -c 'cat null own/file'"
    assert worker.read_stdout(command, mounts=[str(tmp_path / "run")], **options) == "content"


def test_mount_may_be_a_single_file(worker, tmp_path, options):
    for name in "ab":
        write_file(tmp_path / "data" / name, name)
    assert worker.read_stdout(f"cat {tmp_path}/data/*", mounts=[str(tmp_path / "data/a")], **options) == "a"
