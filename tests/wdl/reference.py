"""Runs a workflow with miniwdl's own runner, on this host's bash instead of a container engine."""

import logging
import os
import subprocess
from pathlib import Path

import WDL
from WDL.runtime import config, task_container


class HostContainer(task_container.TaskContainer):
    @classmethod
    def global_init(cls, cfg, logger):
        pass

    @classmethod
    def detect_resource_limits(cls, cfg, logger):
        return {"cpu": 4, "mem_bytes": 8 << 30}

    def __init__(self, cfg, run_id, host_dir):
        super().__init__(cfg, run_id, host_dir)
        self.container_dir = host_dir

    def _run(self, logger, terminating, command):
        self.copy_input_files(logger)
        (script := Path(self.host_dir, "command")).write_text(command)
        environment = os.environ | self.runtime_values["env"] | {"LC_ALL": "C.UTF-8"}
        with open(self.host_stdout_txt(), "ab") as stdout, open(self.host_stderr_txt(), "ab") as stderr:
            streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
            return subprocess.call(["bash", script], cwd=self.host_work_dir(), env=environment, **streams)


def run_reference(path, inputs, directory):
    document = WDL.load(str(path))
    target = document.workflow or document.tasks[0]
    task_container._backends["host"] = HostContainer
    settings = config.Loader(logging.getLogger("miniwdl"), [], {"scheduler": {"container_backend": "host"}})
    values = WDL.values_from_json(inputs, target.available_inputs, target.required_inputs, target.name)
    _, outputs = WDL.runtime.run(settings, target, values, run_dir=str(directory))
    return WDL.values_to_json(outputs, target.name)


def read_paths(value):
    """Replace each path in JSON outputs with its name and content."""
    if isinstance(value, dict):
        return {key: read_paths(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(read_paths, value))
    if isinstance(value, str) and value.startswith("/") and os.path.exists(value):
        path = Path(value)
        return path.name, path.read_bytes() if path.is_file() else read_paths(sorted(map(str, path.iterdir())))
    return value
