"""Summarize the files that experiments/slot_trace/sitecustomize.py writes for workers that are replaced.

python experiments/racks/summarize_trace.py SLOT_TRACE_DIR
"""

import json
import sys
from pathlib import Path

import numpy as np

traces = [list(map(json.loads, path.read_text().splitlines())) for path in Path(sys.argv[1]).glob("*.jsonl")]
traces = [[row for row in rows if row["started"] and row["ended"]] for rows in traces]
traces = sorted(filter(None, traces), key=lambda rows: rows[0]["queued"])
origin = min(row["queued"] for row in traces[0])
for field in "queued", "started", "finished":
    print("first", field, *(f"{min(row[field] for row in rows) - origin:.1f}" for rows in traces[5:20]))
rows = [row for rows in traces for row in rows]
for start, stop in ("begun", "fetched"), ("fetched", "prepared"), ("started", "ended"), ("ended", "finished"):
    durations_s = [row[stop] - row[start] for row in rows if row[start] and row[stop]]
    print(start, stop, f"mean {np.mean(durations_s):.3f}", np.percentile(durations_s, [50, 90, 99]).round(3))
busy_s = np.bincount([int((row["started"] - origin) / 5) for row in rows], [r["ended"] - r["started"] for r in rows])
print("busy slots", *(busy_s / 5).round().astype(int))
