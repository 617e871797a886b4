"""The version of a mounted repository and its reuse digest cover its references."""

import subprocess

import pytest


@pytest.mark.parametrize(
    "command",
    [
        "git clone origin pipeline/tool",
        "git init pipeline; git -C pipeline -c protocol.file.allow=always submodule add $PWD/origin tool",
        "git -C origin worktree add ../pipeline/tool",
    ],
    ids=["clone", "submodule", "worktree"],
)
@pytest.mark.parametrize("tag", ["v1.1", "release/1.1"])
def test_new_tag_changes_what_reuse_compares(worker, tmp_path, command, tag):
    script = f"git init origin; git -C origin -c user.name=a -c user.email=a@b commit --allow-empty -m a; {command}"
    subprocess.run(["bash", "-ec", script], cwd=tmp_path, check=True)
    mount = tmp_path / ("origin" if "worktree" in command else "pipeline")  # That with the references.
    before = worker.report_tree(mount).id
    subprocess.run(["git", "status"], cwd=tmp_path / "pipeline/tool", check=True)
    assert worker.report_tree(mount).id.reuse_digest == before.reuse_digest

    subprocess.run(["git", "tag", tag], cwd=tmp_path / "pipeline/tool", check=True)

    after = worker.report_tree(mount).id
    assert after.version != before.version and after.reuse_digest != before.reuse_digest
