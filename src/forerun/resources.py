"""Counted resources, such as GPUs and licences, which tasks ask for by name."""

import re
from collections.abc import Mapping

GPU = "gpu"
MAX_UNIT_COUNT = 65_536
MAX_NAME_COUNT = 16

Resources = tuple[tuple[str, int], ...]  # Positive counts, sorted by name.

_NAME = re.compile(r"[a-z][a-z0-9_]{0,63}")


def parse_resources(field: str, counts: Mapping[str, int], minimum: int = 0) -> Resources:
    """Return the positive items of counts. Raises ValueError, which names field."""
    if len(counts) > MAX_NAME_COUNT:
        raise ValueError(f"{field} has {len(counts):,} names; the limit is {MAX_NAME_COUNT}")
    for name, count in counts.items():
        if not _NAME.fullmatch(name) or name in ("cpus", "memory_mb"):
            raise ValueError(
                f"{field}: {name[:80]!r} must be up to 64 lowercase letters, digits and underscores, "
                "start with a letter, and be neither cpus nor memory_mb"
            )
        if not minimum <= count <= MAX_UNIT_COUNT:
            raise ValueError(f"{field}: {name} must be from {minimum} to {MAX_UNIT_COUNT:,}; found {count}")
    return tuple(sorted((name, count) for name, count in counts.items() if count))


def list_lacking(needed: Resources, available: Mapping[str, int]) -> list[str]:
    return [name for name, count in needed if available.get(name, 0) < count]


def format_resources(resources: Resources) -> str:
    return ", ".join(f"{name}={count}" for name, count in resources)
