"""One scheduler's copy of a job's pins. The sink owns them, and the first proposal for a tree or a file wins.

A tree's version omits the content of its large mounted files. Each is pinned when a command has first opened it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from math import inf

from forerun.partition.failures.retries import Site
from forerun.sink.records import TreePin
from forerun.text import join_names
from forerun.tools.names import describe_tool, get_requirement
from forerun.trees.versions import PinnedTree

MAX_PIN_REQUEST_BYTES = 256 << 10
RETRY_REMEDY = "run `forerun retry --accept-changed-mounts` to choose new donors"
_ENTRY_OVERHEAD_BYTES = 16


class JobPins:
    """The job's partitions on this scheduler share it. placement/tools.py sends its queries and proposals."""

    def __init__(self) -> None:
        # These two are replaced, never changed.
        self.trees: dict[str, TreePin] = {}
        self.defined_trees: dict[str, tuple[PinnedTree, PinnedTree]] = {}  # DefinePartition.trees.
        self.files: dict[str, bytes] = {}  # The pins of those large files that this scheduler has needed.
        self.disputes: dict[str, dict[Site, bytes]] = {}  # The versions of each unpinned file in which workers differ.
        self.differing_files: dict[str, dict[str, str]] = {}  # By worker and mount: one that contradicts its pin.
        self.pin_version = self.eligibility_version = 0  # They grow when files, or trees or differing_files, change.
        self._proposals: list[dict[str, bytes | None]] = []

    def add_pins(self, trees: Mapping[str, TreePin], files: Mapping[str, bytes]) -> None:
        if trees.keys() - self.trees.keys():
            self.trees = {**trees, **self.trees}
            self.defined_trees = {
                name: (PinnedTree(pin.ids[0]), PinnedTree(pin.ids[1])) for name, pin in self.trees.items()
            }
            self.eligibility_version += 1
        self.pin_version += bool(files.keys() - self.files.keys())
        self.files.update(files)
        for file in files.keys() & self.disputes.keys():
            for site, version in self.disputes.pop(file).items():
                self.record_versions(site, {file: version})

    def list_conflicts(self, versions: Mapping[str, bytes]) -> list[str]:
        return [file for file, version in versions.items() if self.files.get(file, version) != version]

    def open_dispute(self, file: str, versions: dict[Site, bytes]) -> None:
        """Have every worker asked for file, and the sink too, where another scheduler may have pinned it."""
        if file not in self.disputes:
            self.disputes[file] = versions
            self.propose_files({file: None})

    def record_versions(self, site: Site, versions: Mapping[str, bytes]) -> None:
        """Apply the large files of an answer or an execution. A dispute ends when two failure domains agree."""
        for file in versions.keys() & self.disputes.keys():
            self.disputes[file][site] = version = versions[file]
            if self._has_two_domains(file, version):
                self.propose_files({file: version})
        previous = self.differing_files.pop(site.worker, {})
        files = [*(file for file in previous.values() if file not in versions), *self.list_conflicts(versions)]
        if current := {get_requirement(file): file for file in files}:
            self.differing_files[site.worker] = current
        self.eligibility_version += current.keys() != previous.keys()

    def is_deadlocked(self, file: str, workers: Collection[str]) -> bool:
        """Return whether a dispute awaits neither one of workers, which may hash for minutes, nor the sink."""
        versions = self.disputes[file]
        has_answers = {site.worker for site in versions}.issuperset(workers)
        return has_answers and not any(self._has_two_domains(file, each) for each in set(versions.values()))

    def _has_two_domains(self, file: str, version: bytes) -> bool:
        return bool(version) and len({site.domain for site, each in self.disputes[file].items() if each == version}) > 1

    def propose_files(self, versions: Mapping[str, bytes | None]) -> None:
        """Queue a proposal for protocol.PinTools, in parts if it exceeds one request."""
        byte_count: float = inf
        for file, version in versions.items():
            if byte_count > MAX_PIN_REQUEST_BYTES:
                self._proposals.append({})
                byte_count = 0
            self._proposals[-1][file] = version
            byte_count += _count_bytes([file])

    def take_proposals(self) -> list[dict[str, bytes | None]]:
        count = byte_count = 0
        while count < len(self._proposals) and byte_count < MAX_PIN_REQUEST_BYTES:
            byte_count += _count_bytes(self._proposals[count])
            count += 1
        proposals, self._proposals = self._proposals[:count], self._proposals[count:]
        return proposals

    def describe_differing_files(self, mounts: Collection[str]) -> Iterator[str]:
        workers_by_file = defaultdict[str, list[str]](list)
        for worker, files in self.differing_files.items():
            for mount in files.keys() & mounts:
                workers_by_file[files[mount]].append(worker)
        for file, workers in sorted(workers_by_file.items()):
            yield (
                f"The {describe_tool(file)} differs from the job's pinned version on {join_names(workers)}, and is too "
                f"large to copy. Restore it, or {RETRY_REMEDY}."
            )

    def describe_dispute(self, file: str) -> str:
        workers = {site.worker for site in self.disputes[file]}
        return f"The {describe_tool(file)} differs between {join_names(workers)}; two failure domains must agree."


def _count_bytes(files: Collection[str]) -> int:
    return sum(len(file.encode()) + _ENTRY_OVERHEAD_BYTES for file in files)
