"""Decides which sources of reused tasks the workers must hash again, and what they must find. Performs no I/O."""

from dataclasses import dataclass, field

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.sources import SourceJob
from forerun.job.arrays import Array
from forerun.job.format.spec import CommandSpec
from forerun.sink.records import MAX_PIN_SET_SIZE
from forerun.tools.names import VERSION_BYTES, compute_pin_key

MAX_SOURCE_PIN_COUNT = MAX_PIN_SET_SIZE // 2  # The others are left to large mounted files.


@dataclass(frozen=True)
class SourceChecks:
    is_excluded: Array  # [earlier job, task index]: the candidate read other content than the task's preferred one.
    has_new_version: Array  # By task index: a source may well have changed.
    digests: dict[int, dict[int, bytes]] = field(default_factory=dict)  # As in ReusePlan, by task index.
    pins: dict[bytes, bytes] = field(default_factory=dict)  # Of the shared sources that are not hashed again.


def plan_source_checks(
    job: JobGraph, earlier_jobs: list[SourceJob], rows: Array, earlier_keys: list[dict[int, list[bytes]]]
) -> SourceChecks:
    """rows is as in Selection, and earlier_keys has Comparison.earlier_keys of each earlier job."""
    checks = SourceChecks(np.zeros(rows.shape, np.bool_), np.zeros(len(job), np.bool_))
    has_sources = np.zeros_like(checks.is_excluded)
    for index, earlier in enumerate(earlier_jobs):
        has_sources[index, rows[index] >= 0] = earlier.has_sources[rows[index][rows[index] >= 0]]
    for task in np.flatnonzero(has_sources.any(axis=0)).tolist():
        spec = job.decode_spec(task)
        assert isinstance(spec, CommandSpec)
        keys, indices = [source.key for source in spec.sources], np.flatnonzero(has_sources[:, task]).tolist()
        digests = {index: earlier_jobs[index].decode_source_digests(rows[index, task]) for index in indices}
        preferred = next((index for index in indices if earlier_keys[index].get(task, keys) == keys), indices[0])
        for index in indices:
            checks.is_excluded[index, task] = digests[index] != digests[preferred]
        preferred_keys = earlier_keys[preferred].get(task, keys)
        checks.has_new_version[task] = preferred_keys != keys
        for index, (source, key, digest) in enumerate(
            zip(spec.sources, preferred_keys, digests[preferred], strict=True)
        ):
            is_known = key == source.key and source.is_immutable
            if not is_known or (source.is_shared and not _add_pin(checks, source.pin_name, digest)):
                checks.digests.setdefault(task, {})[index] = digest
    return checks


def _add_pin(checks: SourceChecks, name: str, digest: bytes) -> bool:
    """Returns False if the source has another pin, or there is no space."""
    key, version = compute_pin_key(name), digest[:VERSION_BYTES]
    if len(checks.pins) < MAX_SOURCE_PIN_COUNT:
        checks.pins.setdefault(key, version)
    return checks.pins.get(key) == version
