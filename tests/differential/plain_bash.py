"""The oracle: runs a case with bash in an ordinary directory. It shares no code with forerun."""

import os
import subprocess
import sys
from pathlib import Path

from tests.harness.programs import SYSTEM_PATH

TIMEOUT_S = 300
BASH = ["/bin/bash", "-euo", "pipefail"]
# Root ignores file modes. As another user of a new user namespace, it keeps its files but has no capabilities.
WITHOUT_CAPABILITIES = ["unshare", "--map-user=1000", "--map-group=1000"] if os.geteuid() == 0 else []


def run_case(case, job_directory, root):
    """Run the tasks of case in root/<task id>/work, and return the CompletedProcess of the last."""
    (root / "tmp").mkdir()
    *producers, task = case.tasks
    for producer in producers:
        process = run_task(producer, job_directory, root)
        assert process.returncode == 0, process.stderr
    return run_task(task, job_directory, root)


def get_working_directory(root, task_id):
    return root / task_id / "work"


def run_task(task, job_directory, root):
    directory, work = root / task["id"], get_working_directory(root, task["id"])
    work.mkdir(parents=True)
    (directory / "script").write_text(task["command"], "utf-8")
    input_ids = task.get("inputs", [])
    (directory / "input-list").write_text("".join(f"inputs/{input_id}\n" for input_id in input_ids))
    for input_id in input_ids:
        copy_tree(get_working_directory(root, input_id), work / "inputs" / input_id)
    for name, file in task.get("files", {}).items():
        copy_tree(job_directory / file["path"], work / name)
    environment = {  # As docs/commands.md specifies it.
        "PATH": SYSTEM_PATH,
        "HOME": root / "tmp",
        "TMPDIR": root / "tmp",
        "USER": "forerun",
        "SHELL": "/bin/bash",
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        "FORERUN_CPUS": str(task.get("cpus", 1)),
        "OMP_NUM_THREADS": str(task.get("cpus", 1)),
        "FORERUN_TASK_ID": task["id"],
        "FORERUN_INPUT_LIST": directory / "input-list",
    }
    arguments = [sys.executable, "-I", "-S", Path(__file__).with_name("subreaper.py"), *WITHOUT_CAPABILITIES]
    arguments += ["env", "--default-signal", *BASH, directory / "script"]
    process = run_program(arguments, work, environment)
    if "data.tar" in task.get("files", {}):
        (work / "data.tar").unlink()  # Consumers get the whole working directory, which must hold only outputs.
    return process


def expand_pattern(pattern, directory):
    command = f"""shopt -s globstar; for name in {pattern}; do [[ ! -e $name ]] || printf '%s\\0' "$name"; done"""
    names, _ = run_inspection(command, directory)
    return [directory / name for name in names.split("\0")[:-1]]


def run_inspection(command, directory):
    process = run_program([*BASH, "-c", command], directory, {"PATH": SYSTEM_PATH})
    assert process.returncode == 0, f"the inspection failed in {directory}: {process.stderr}"
    return process.stdout, process.stderr


def run_program(arguments, directory, environment):
    return subprocess.run(
        arguments,
        cwd=directory,
        env=environment,
        umask=0o022,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        errors="replace",
        timeout=TIMEOUT_S,
    )


def copy_tree(source, destination):
    destination.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-a", source, destination], check=True)
