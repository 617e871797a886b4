"""A mount's stamp covers the references of a repository whose `.git` is a file."""

import subprocess

import pytest

from forerun.tools.names import STAMP
from tests.unit.executor.test_tracing import read_version


@pytest.mark.parametrize(
    "command",
    [
        "git init pipeline; git -C pipeline -c protocol.file.allow=always submodule add $PWD/origin tool",
        "git -C origin worktree add ../pipeline/tool",
    ],
    ids=["submodule", "worktree"],
)
def test_new_tag_changes_the_stamp_of_a_mount(worker, tmp_path, command):
    script = f"""git init origin; git -C origin -c user.name=a -c user.email=a@b commit --allow-empty -m a
        {command}; find origin pipeline -name tags -exec touch -d '1 hour ago' {{}} +"""
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)
    stamp = read_version(worker, tool := f"{STAMP}{tmp_path}/pipeline")
    assert read_version(worker, tool) == stamp

    subprocess.run(["git", "tag", "v1.1"], cwd=tmp_path / "pipeline/tool", check=True)

    assert read_version(worker, tool) != stamp
