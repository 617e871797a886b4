"""Converts the tasks of `nightly` to those of `mixed`: steps of unequal length, width and memory, for FLEET.

The profiles are an assumption, modelled on germline pipelines: wide alignments, a memory-bound duplicate marking, a
contamination screen that fits only two machines, and an annotation database that takes a third of the night to build.
"""

import string
from typing import Any, NamedTuple


class WorkerSize(NamedTuple):
    slots: int
    memory_gb: int


class StepProfile(NamedTuple):
    duration_factor: float  # Relative to nightly.
    cpus: int
    memory_gb: int


FLEET = [WorkerSize(64, 1024)] * 2 + [WorkerSize(32, 128)] * 8 + [WorkerSize(16, 64)] * 11 + [WorkerSize(8, 32)] * 5
PROFILES = {  # By step, with or without its index.
    "ingest": StepProfile(4, 1, 1),
    "trim": StepProfile(8, 2, 2),
    "align": StepProfile(20, 8, 8),
    "merge": StepProfile(6, 4, 4),
    "refine0": StepProfile(50, 1, 24),
    "refine": StepProfile(6, 1, 2),
    "qc1": StepProfile(14, 1, 160),
    "qc": StepProfile(1, 1, 1),
    "call": StepProfile(14, 2, 4),
    "filter": StepProfile(0.5, 1, 1),
    "joint": StepProfile(10, 16, 48),
    "annotate": StepProfile(8, 1, 2),
}
DEFAULT_PROFILE = StepProfile(2, 1, 1)
DATABASE_TASK_IDS = ["database/download", "database/normalize", "database/index"]
DATABASE_TASK_MS = 900_000
DATABASE_MEMORY_MB = 4096


def apply_profile(task: dict[str, Any], work_field: str) -> dict[str, Any]:
    step = task["id"].split("/")[1]
    profile = PROFILES.get(step) or PROFILES.get(step.rstrip(string.digits), DEFAULT_PROFILE)
    task["synthetic"][work_field] = round(task["synthetic"][work_field] * profile.duration_factor, 2)
    if step == "annotate0":
        task["inputs"].append(DATABASE_TASK_IDS[-1])
    return task | {"cpus": profile.cpus, "memory_mb": profile.memory_gb * 1024}
