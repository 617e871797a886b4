"""Converts the tasks of `nightly` to those of `panel`: commands with the durations and bytes of a clinical gene panel.

Uncompressed, a task averages 14.4 s, and a sample reads 200 MB, writes 2 GB and publishes 100 MB. Compression divides
durations, audit delays and sizes alike, so the bytes per second of a slot stay real. A command reads its sample's
inputs whole and the start of a reference, and lasts at least its drawn duration.
"""

import hashlib
import random
import string
from pathlib import Path
from typing import Any

from forerun.workloads import lab

DEFAULT_COMPRESSION = 50
DURATION_FACTOR = 16  # 9,600 slots instead of 600 do the same night.
HEAD_BYTES = 64 * 1024
REFERENCE_MB = 3000
MEAN_OUTPUT_MB_BY_STEP = {
    "ingest": 200, "trim": 45, "align": 60, "merge": 240, "refine": 200, "refine5": 90, "qc": 0.1, "call": 1.5,
    "filter": 1, "gather": 8, "gvcf": 8, "joint": 40, "recalibrate": 40, "select": 1, "annotate": 2, "report": 2,
}  # fmt: skip
PUBLISHED_STEPS = {"refine5", "gvcf3", "report"}


def apply_profile(task: dict[str, Any], size_factor: float, compression: float) -> dict[str, Any]:
    """Give a sleeping task of real duration its step's size. size_factor is its duration over the mean duration."""
    directory, step = task["id"].split("/")
    if directory == "ref":
        output_mb = float(REFERENCE_MB)
    else:
        output_mb = size_factor * MEAN_OUTPUT_MB_BY_STEP.get(step, MEAN_OUTPUT_MB_BY_STEP[step.rstrip(string.digits)])
    task["synthetic"] = {
        "sleep_ms": task["synthetic"]["sleep_ms"] * DURATION_FACTOR / compression,
        "output_bytes": max(lab.MIN_FILE_BYTES, round(output_mb * 1e6 / compression)),
    }
    task["audit_delay_ms"] = round(task["audit_delay_ms"] / compression, 1)
    return task | {"publish": True} if step in PUBLISHED_STEPS else task


def convert_to_command(task: dict[str, Any], reads_directory: Path, rng: random.Random) -> dict[str, Any]:
    """For an ingest task, also write the sample's reads to reads_directory, which must be beside the job file."""
    directory, step = task["id"].split("/")
    preamble = ""
    if step == "ingest":
        reads = hashlib.shake_128(rng.randbytes(16)).digest(task["synthetic"]["output_bytes"])
        (reads_directory / directory).write_bytes(reads)
        task["files"] = {"reads": {"path": f"{reads_directory.name}/{directory}", "in_place": True}}
        preamble = f"sha256sum --check --quiet <<< '{hashlib.sha256(reads).hexdigest()}  reads'; "
    sample_paths = [f"inputs/{each}/output" for each in task["inputs"] if each.startswith(f"{directory}/")]
    if directory != "ref" and sample_paths and len(task["inputs"]) <= lab.MAX_LISTED_INPUTS:
        preamble += f"cat {' '.join(sample_paths)} > /dev/null; "
    return lab.convert_to_command(task, HEAD_BYTES, preamble)
