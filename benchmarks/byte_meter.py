"""Counts the bytes that a local cluster hashes, writes and sends during one job."""

import glob
import json
import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from forerun.cluster.local import LocalCluster
from forerun.cluster.processes import is_node_running
from forerun.worker.server import JOB_QUERY_INTERVAL_S

RELEASE_DELAY_S = JOB_QUERY_INTERVAL_S + 1  # Workers log their count when they learn that the job has ended.
SECTOR_BYTES = 512


class ByteMeter:
    """Counts from its construction on. The disk and the loopback interface are shared with every other program."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._initial_counts = self._read_counts()

    def compute_metrics(self, has_files: bool) -> dict[str, dict[str, float]]:
        """Call this after the job has ended."""
        time.sleep(RELEASE_DELAY_S * has_files)
        counts = self._read_counts()
        return {"gb": {name: round((counts[name] - count) / 1e9, 2) for name, count in self._initial_counts.items()}}

    def _read_counts(self) -> dict[str, int]:
        return {
            "hashed_by_workers": sum(_read_hashed_bytes(node.log_file) for node in self._cluster.list_nodes("worker")),
            "written_by_workers": self._read_written_bytes("worker"),
            "written_by_stores": self._read_written_bytes("store"),
            "written_to_disk": self._read_disk_bytes(),
            "sent": psutil.net_io_counters(pernic=True)["lo"].bytes_sent,
        }

    def _read_written_bytes(self, role: str) -> int:
        """Return what the nodes and their descendants have written to files, except on tmpfs."""
        byte_count = 0
        for node in filter(is_node_running, self._cluster.list_nodes(role)):
            for pid in list_process_tree(node.pid):
                with suppress(psutil.Error):
                    byte_count += psutil.Process(pid).io_counters().write_bytes
        return byte_count

    def _read_disk_bytes(self) -> int:
        device = self._cluster.directory.stat().st_dev
        with suppress(FileNotFoundError):  # The filesystem has no block device.
            fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
            return int(fields[6]) * SECTOR_BYTES
        return 0


def list_process_tree(pid: int) -> Iterator[int]:
    """Yield pid and its descendants. psutil would scan every process of the machine once for each node."""
    yield pid
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            for child in Path(path).read_text().split():
                yield from list_process_tree(int(child))


def _read_hashed_bytes(log_file: Path) -> int:
    lines = log_file.read_text().splitlines() if log_file.exists() else []
    return next((json.loads(line)["hashed_bytes"] for line in reversed(lines) if '"hashed_bytes"' in line), 0)
