"""Drives a local cluster through the CLI and cluster.json, and records every operation in a history file."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

FORERUN = [sys.executable, "-m", "forerun"]


class Cluster:
    def __init__(self, root, connection_file=None):
        self.root = root
        self.connection_file = connection_file  # Of a cluster that runs elsewhere.
        self.directory = root / "cluster"
        self.backup_lock = threading.Lock()
        self.deleted_ids = set()
        self._history_lock = threading.Lock()

    def record_event(self, kind, **fields):
        event = {"kind": kind, "end": time.time(), **fields}
        with self._history_lock, (self.root / "history.jsonl").open("a") as history:
            history.write(json.dumps(event) + "\n")
        return event

    def run_cli(self, *arguments, kind=None, kill_after_s=400, **fields):
        """Run the CLI and record the result. After kill_after_s it gets SIGKILL, and exit_status is -9."""
        arguments = [str(argument) for argument in arguments]
        start = time.time()
        process = subprocess.Popen([*FORERUN, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            stdout, stderr = process.communicate(timeout=kill_after_s)
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = process.communicate()
        fields |= {"arguments": arguments, "start": start, "stdout": stdout, "stderr": stderr[-4000:]}
        return self.record_event(kind or arguments[0], exit_status=process.returncode, **fields)

    def run_client(self, *arguments, **options):
        return self.run_cli(*arguments, "--cluster", self.connection_file or self.directory, **options)

    def read_nodes(self):
        return {node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def list_names(self, role):
        return [name for name, node in self.read_nodes().items() if node["role"] == role]

    def is_running(self, name):
        """Return whether the node's pid has its stderr in this cluster, so that a reused pid is never signalled."""
        try:
            return Path(f"/proc/{self.read_nodes()[name]['pid']}/fd/2").readlink().is_relative_to(self.directory)
        except OSError:
            return False

    def signal_node(self, name, signal_number):
        if self.is_running(name):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.read_nodes()[name]["pid"], signal_number)

    def list_ready_stores(self):
        stdout = self.run_client("status", "--json", kind="cluster_status")["stdout"]
        return {store["name"] for store in json.loads(stdout or "{}").get("stores", []) if store["state"] == "ready"}
