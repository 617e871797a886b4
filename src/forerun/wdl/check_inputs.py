"""Reduces a workflow's inputs to some samples, so that its joins get only those."""

import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from tempfile import mkdtemp
from typing import Any

from forerun.wdl.calls import TaskLine
from forerun.wdl.host_paths import MAX_SAMPLE_SHEET_BYTES


def reduce_inputs(
    inputs: Mapping[str, Any], lines: list[TaskLine], peers: list[str], groups: list[str], directory: Path
) -> dict[str, Any]:
    """Keep only the items of groups in each array or sample sheet that has one for each of peers.

    lines are the calls of inputs. The reduced sheets are written below directory.
    """
    indices = list(map(peers.index, groups))
    used_paths, needed_paths = set[str](), set[str]()
    for line in lines:
        paths = set(_iterate_paths(line.get("files")))
        used_paths |= paths
        if line["group"] in groups if "group" in line else not line.get("inputs"):
            needed_paths |= paths

    def reduce_value(value: Any) -> Any:
        if isinstance(value, list) and len(value) == len(peers):
            kept = [value[index] for index in indices]
            removed_paths = set(_iterate_paths(value)).difference(_iterate_paths(kept))
            return kept if needed_paths.isdisjoint(removed_paths) else value  # Such as five files of a bwa index.
        is_sheet = isinstance(value, str) and os.path.isfile(value) and os.path.realpath(value) not in used_paths
        if not is_sheet or os.path.getsize(value) > MAX_SAMPLE_SHEET_BYTES:
            return value
        rows = Path(value).read_bytes().rstrip(b"\r\n").split(b"\n")
        if (header_count := len(rows) - len(peers)) not in (0, 1):
            return value
        sheet = Path(mkdtemp(dir=directory), Path(value).name)
        sheet.write_bytes(b"\n".join([*rows[:header_count], *(rows[header_count + index] for index in indices), b""]))
        return str(sheet)

    return {name: reduce_value(value) for name, value in inputs.items()}


def _iterate_paths(value: Any) -> Iterator[str]:
    """Yield each string of a JSON value as if it were a path."""
    if isinstance(value, str) and "\0" not in value:
        yield os.path.realpath(value)
    elif isinstance(value, list | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_paths(item)
