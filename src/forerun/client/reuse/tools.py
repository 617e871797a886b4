"""Compares the tools of earlier results with those that the workers have now. Performs no I/O."""

from dataclasses import dataclass, field
from functools import cache
from itertools import zip_longest

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.preview import Reason
from forerun.client.reuse.sources import SourceJob
from forerun.job.arrays import Array
from forerun.job.format.spec import SANDBOX_VERSION
from forerun.messages.fingerprints import WorkerFingerprints
from forerun.sink.records import MAX_PIN_SET_SIZE, CommandRecord
from forerun.tools.installation import is_installed
from forerun.tools.modules import add_claims, is_claim, list_references
from forerun.tools.names import (
    HOST_KINDS,
    HOST_PROGRAMS,
    INSTALLATION,
    compute_pin_key,
    is_generated,
    is_mount,
    resolve_proxy,
)
from forerun.tools.sets import count_packed_entries, decode_tool_set, unpack_pins


@dataclass(frozen=True)
class ClusterTools:
    """What a command would see on the workers now."""

    mount_fingerprints: dict[str, bytes] = field(default_factory=dict)
    host_fingerprints: frozenset[bytes] = frozenset()  # One for each distinct set of programs.
    mount_stamps: dict[str, frozenset[bytes]] = field(default_factory=dict)  # One for each distinct copy.
    workers: list[WorkerFingerprints] = field(default_factory=list)
    ignores_hosts: bool = False  # A result needs no worker that still has its host programs.


def compare_tools(
    job: JobGraph, tasks: Array, source: SourceJob, rows: Array, tools: ClusterTools, pins: dict[str, bytes]
) -> list[Reason]:
    """Return the reason for each of tasks, whose results are at rows. Adds the pins of the candidates to pins."""
    # Programs that the source never ran with may be an upgrade that has not reached every worker yet.
    has_new_programs = bool(tools.host_fingerprints - {record.tools for record in source.templates if record})
    job_mounts = frozenset(job.settings.mounts)
    source_pins = unpack_pins(each.pins for each in source.pin_sets.values())
    has_all_pins = not source.is_retried and all(each.pins is not None for each in source.pin_sets.values())
    entry_count = count_packed_entries(pins.values())

    @cache
    def has_same_mounts(paths: frozenset[str], stamps: tuple[bytes, ...], batch: int) -> bool:
        fingerprints = source.mount_fingerprints[batch]
        return all(
            stamp in tools.mount_stamps.get(path, ())
            and fingerprints.get(path, b"") == tools.mount_fingerprints.get(path)
            for path, stamp in zip_longest(sorted(paths), stamps)
        )

    @cache
    def has_same_files(tool_set: bytes) -> bool:
        """A host's fingerprint misses an edit that was undone between two scans."""
        files = {item for item in decode_tool_set(tool_set).versions.items() if item[0].startswith(HOST_KINDS)}
        return not files or any(files <= worker.fingerprints.items() for worker in tools.workers)

    @cache
    def add_pins(tool_set: bytes, step: str) -> bool:
        nonlocal entry_count
        versions = decode_tool_set(tool_set).versions
        references = {tool: pins.get(tool, each) for tool, each in list_references(versions, step).items()}
        versions, new_modules = add_claims(versions, step, references.get)
        if new_modules:
            return False
        new_pins = {tool: version for tool, version in references.items() if tool not in pins}
        for tool, version in versions.items():
            if not (is_mount(resolve_proxy(tool)) or is_generated(tool)):  # The new job pins those itself.
                default = None if has_all_pins and not is_claim(tool) else version
                pin = source_pins.get(compute_pin_key(tool, tools.mount_fingerprints), default)
                if pins.get(tool, pin) not in (None, version):
                    return False
                if pin is not None and tool not in pins:
                    new_pins[tool] = pin
        if new_pins and (INSTALLATION in pins or INSTALLATION in new_pins) and not _has_host(tools, pins | new_pins):
            return False
        if has_room := entry_count + (new_count := count_packed_entries(new_pins.values())) <= MAX_PIN_SET_SIZE:
            pins.update(new_pins)
            entry_count += new_count
        return has_room

    def compare_result(task: int, record: CommandRecord | None, batch: int) -> Reason:
        if record is None or record.sandbox_version != SANDBOX_VERSION:
            return Reason.SANDBOX
        mounts = frozenset(job.get_settings(task).mounts) if job.settings.task_mounts else job_mounts
        if not has_same_mounts(mounts, record.mount_stamps, batch):
            return Reason.MOUNTS
        has_same_host = record.tools and record.tools in tools.host_fingerprints and not has_new_programs
        has_same_programs = has_same_host and has_same_files(record.tool_set)
        if not (has_same_programs or tools.ignores_hosts or job.get_settings(task).image):
            return Reason.HOST_PROGRAMS
        return Reason.NONE if add_pins(record.tool_set, job.get_step_name(task)) else Reason.PINS

    records = map(source.templates.__getitem__, source.template_indices[rows].data)
    return list(map(compare_result, tasks.data, records, source.batch_indices[rows].data))


def _has_host(tools: ClusterTools, pins: dict[str, bytes]) -> bool:
    """Return whether one worker has both the INSTALLATION of pins and their installed tools."""
    files = {item for item in pins.items() if is_installed(item[0])}
    return tools.ignores_hosts or any(
        worker.fingerprints[HOST_PROGRAMS].startswith(pins[INSTALLATION]) and files <= worker.fingerprints.items()
        for worker in tools.workers
    )
