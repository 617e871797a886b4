"""Compares the trees of earlier results with those that a job would pin now. Performs no I/O."""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.preview import Reason
from forerun.client.reuse.sources import SourceJob
from forerun.job.arrays import Array
from forerun.job.format.spec import SANDBOX_VERSION, JobSettings
from forerun.messages.trees import Donors
from forerun.sink.records import MAX_PIN_SET_SIZE, CommandRecord
from forerun.tools.names import compute_pin_key
from forerun.tools.sets import decode_tool_set
from forerun.trees.versions import SYSTEM, TreeId


class TreeComparison:
    """Judges the results of all earlier jobs, and collects the pins that the accepted ones require of the new job."""

    def __init__(self, donors: Donors, present_versions: Mapping[str, bytes] = {}) -> None:
        """present_versions are those of large mounted files, as far as the workers have been asked."""
        self.donors = donors
        self.file_versions: dict[str, bytes] = {}  # The large mounted files that the accepted results opened.
        self._present_versions = present_versions
        self.reuse_digests: dict[str, set[bytes]] = {}  # As in ReusePlan.
        self.file_pins: dict[bytes, bytes] = {}  # Of large mounted files, by compute_pin_key.
        self.outdated_trees: defaultdict[str, set[TreeId]] = defaultdict(set)  # Those of the refused results, by name.

    def compare_results(self, job: JobGraph, tasks: Array, source: SourceJob, rows: Array) -> list[Reason]:
        """Return the reason for each of the commands tasks, whose results are at rows."""
        settings = job.settings
        if settings.task_mounts or settings.image_summaries:
            names = [_list_tree_names(job.get_settings(task)) for task in tasks.tolist()]
        else:
            names = [_list_tree_names(settings)] * len(tasks)
        keys = list(zip(np.take(source.template_indices, rows).tolist(), names, strict=True))
        reasons = {key: self._compare_record(source.templates[key[0]], key[1]) for key in dict.fromkeys(keys)}
        return list(map(reasons.__getitem__, keys))

    def list_reported_trees(self, name: str) -> dict[str, TreeId]:
        """Return each worker's tree under name."""
        reports = ((worker, each.get(name)) for worker, each in self.donors.reports.items())
        return {worker: report.id for worker, report in reports if report and report.id}

    def list_expected_trees(self, name: str) -> list[TreeId]:
        """Return the trees on which the new job may run."""
        pin = self.donors.pins.get(name)
        return list(pin.ids if pin else self.list_reported_trees(name).values())

    def _compare_record(self, record: CommandRecord | None, names: frozenset[str]) -> Reason:
        if record is None or record.sandbox_version != SANDBOX_VERSION:
            return Reason.SANDBOX
        tool_set, valid_digests, reason = decode_tool_set(record.tool_set), {}, Reason.NONE
        for name in names:
            trees = {each[name] for each in (tool_set.trees, tool_set.audit_trees) if name in each}
            valid_digests[name] = self._list_valid_digests(name, trees)
            expected_digests = {tree.reuse_digest for tree in self.list_expected_trees(name)}
            if not expected_digests or not expected_digests <= valid_digests[name]:
                self.outdated_trees[name] |= trees
                reason = min(reason, Reason.HOST_PROGRAMS if name == SYSTEM else Reason.MOUNTS)
        if reason != Reason.NONE:
            return reason
        if any(self._present_versions.get(file, version) != version for file, version in tool_set.versions.items()):
            return Reason.MOUNTS
        pins = {compute_pin_key(file): version for file, version in tool_set.versions.items()}
        pin_count = len(self.file_pins) + sum(key not in self.file_pins for key in pins)
        if pin_count > MAX_PIN_SET_SIZE or any(self.file_pins.get(key, each) != each for key, each in pins.items()):
            return Reason.PINS
        self.file_pins |= pins
        self.file_versions |= tool_set.versions
        for name, digests in valid_digests.items():
            self.reuse_digests[name] = self.reuse_digests.get(name, digests) & digests
        return Reason.NONE

    def _list_valid_digests(self, name: str, trees: set[TreeId]) -> set[bytes]:
        """A result holds on the trees that computed it and, while a worker has one of those, on its equal copies.

        Such copies differ in their times, so the choice of the donors among them must not decide reuse.
        """
        reported = set(self.list_reported_trees(name).values())
        reported_digests = {tree.reuse_digest for tree in reported}
        versions = {tree.version for tree in trees if tree.reuse_digest in reported_digests}
        return {tree.reuse_digest for tree in (*trees, *(each for each in reported if each.version in versions))}


def _list_tree_names(settings: JobSettings) -> frozenset[str]:
    return frozenset(settings.mounts if settings.image else [*settings.mounts, SYSTEM])
