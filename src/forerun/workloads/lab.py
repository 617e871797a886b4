"""Converts the tasks of `nightly` to those of `lab`: the same graph with commands and files.

Durations and file sizes are a tenth of real ones, and audit delays a hundredth. With a tenth of the samples, a slot
has the same 60 s of work as in the main job. A command computes the synthetic function over the first HEAD_BYTES of
each input, as a tool reads part of an index, and lasts at least its drawn duration.
"""

import string
from typing import Any

DRAWN_TIME_SCALE = 0.1
AUDIT_SPEEDUP = 10
HEAD_BYTES = 256 * 1024
REFERENCE_BYTES = 100_000_000
MIN_FILE_BYTES = 32
MAX_LISTED_INPUTS = 8  # A command with more inputs reads their names from FORERUN_INPUT_LIST.
MEAN_OUTPUT_KB_BY_STEP = {
    "ingest": 2000, "trim": 500, "align": 500, "merge": 2000, "refine": 2000, "qc": 10, "call": 50, "filter": 40,
    "gather": 300, "gvcf": 300, "joint": 1200, "recalibrate": 1200, "select": 100, "annotate": 100, "report": 10,
}  # fmt: skip


def compute_output_bytes(task_id: str, size_factor: float) -> int:
    """Return the size of a task's output. size_factor is its duration divided by the mean duration."""
    directory, step = task_id.split("/")
    if directory == "ref":
        return REFERENCE_BYTES
    return max(MIN_FILE_BYTES, round(1000 * MEAN_OUTPUT_KB_BY_STEP[step.rstrip(string.digits)] * size_factor))


def convert_to_command(task: dict[str, Any], head_bytes: int = HEAD_BYTES, preamble: str = "") -> dict[str, Any]:
    """Replace the synthetic work of a sleeping task with a command of the same duration and output size."""
    work = task.pop("synthetic")
    if 0 < len(task["inputs"]) <= MAX_LISTED_INPUTS:
        read = f"head -qc {head_bytes} " + " ".join(f"inputs/{input_id}/output" for input_id in task["inputs"])
    else:
        read = f"""sed 's|$|/output|' "$FORERUN_INPUT_LIST" | xargs -r head -qc {head_bytes}"""
    digest = f"openssl dgst -shake256 -binary -xoflen {work['output_bytes']}"
    sleep = f"sleep {work['sleep_ms'] / 1000:.4f}"
    command = f"{sleep} & {preamble}{{ printf '{task['id']}\\0'; {read}; }} | {digest} > output; wait"
    return task | {"command": command, "outputs": ["output"], "memory_mb": 512}
