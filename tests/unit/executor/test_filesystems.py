"""Workers whose data directories lie on other filesystems than the tests'. See journal/other-filesystems.md."""

import os
import shutil
import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, pathlib, sys
from tests.unit.executor.harness import Harness

with asyncio.Runner() as runner:
    harness = Harness(runner, pathlib.Path(sys.argv[1]))
    worker = harness.start_worker()
    source = worker.run_command("head -c 5000000 /dev/zero > out", task_id="source")
    for _ in range(8):
        command = "echo * /tmp/*; echo >> inputs/source/out; wc -c < inputs/source/out; touch left /tmp/left"
        assert worker.read_stdout(command, inputs=[source]) == "inputs out /tmp/*\\n5000001\\n"
    harness.close()
"""


@pytest.mark.parametrize("filesystem", ["btrfs", "xfs"])
def test_successive_commands_get_clean_directories_and_unchanged_inputs(tmp_path, pytestconfig, filesystem):
    if os.geteuid() or not shutil.which(f"mkfs.{filesystem}") or not os.path.exists("/dev/loop-control"):
        pytest.skip(f"needs root, loop devices and mkfs.{filesystem}")
    script = f"""truncate -s 1G "$0.img"; mkfs.{filesystem} -q "$0.img"; mkdir "$0"; mount -o loop "$0.img" "$0"
        rm "$0.img"; "$1" -c "$2" "$0" """
    command = ["unshare", "--mount", "bash", "-ec", script, tmp_path / "disk", sys.executable, SCRIPT]
    subprocess.run(command, cwd=pytestconfig.rootpath, check=True)
