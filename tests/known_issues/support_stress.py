"""Measurements of a local cluster's processes and logs."""

import json
import os
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def measure_nodes(cluster):
    """Return the CPU seconds, resident MB and descriptor count of each node's process group."""
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    names = {node["pid"]: node["name"] for node in nodes}
    usage = {name: [0.0, 0, 0] for name in names.values()}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            fields = (path / "stat").read_text().rsplit(")", 1)[1].split()
            if name := names.get(int(fields[2])):
                usage[name][0] += (int(fields[11]) + int(fields[12])) / TICKS_PER_S
                usage[name][1] += int(fields[21]) * 4096 >> 20
                usage[name][2] += len(os.listdir(path / "fd"))
        except OSError:
            continue
    return usage
