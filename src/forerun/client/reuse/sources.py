"""The committed results of an earlier job, as columns by row."""

from array import array
from collections import defaultdict
from itertools import count
from typing import Any

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.job.arrays import Array
from forerun.job.graph import PUBLISH_FLAG
from forerun.outputs import DIGEST_BYTES, FileSet, Output
from forerun.sink.records import CommandRecord, CommitBatch

DIGEST_TYPE = np.dtype((np.void, DIGEST_BYTES))

# Where the bytes of a result are.
INLINE = 0
ON_WORKERS = 1
IN_SINK = 2
NOT_KEPT = 3


class LogColumns:
    """Collects commit records. Each batch can be freed at once, which is faster than holding millions of strings."""

    def __init__(self, job_id: str) -> None:
        self.tasks = array("i")
        self.digests = bytearray()
        self.input_digests = bytearray()
        self.outputs: list[Output | None] = []
        self.workers = array("i")  # Values of site_indices.
        self.auditors = array("i")
        self.site_indices: defaultdict[tuple[str, str], int] = defaultdict(count().__next__)  # By name and domain.
        self.commands: dict[int, CommandRecord] = {}
        self.reused_from: dict[str, array[int]] = {job_id: array("i")}
        self.batch_sizes: list[int] = []
        self.mount_fingerprints: list[dict[str, bytes]] = []  # By batch.
        self.has_domains: list[bool] = []  # By batch. False in version 1 of the format.
        self._domains: dict[str, str] = {}
        self._name_indices: dict[str, int] = {}

    def add_batch(self, batch: CommitBatch) -> None:
        self.tasks.fromlist(batch.tasks)
        self.digests += batch.digests
        self.input_digests += batch.input_digests
        self.outputs += batch.outputs
        self.commands |= batch.commands
        self.batch_sizes.append(len(batch.tasks))
        self.mount_fingerprints.append(batch.mount_fingerprints)
        self.has_domains.append(bool(batch.domains))
        for origin, tasks in batch.reused_from.items():
            self.reused_from.setdefault(origin, array("i")).fromlist(tasks)
        if not batch.domains.items() <= self._domains.items():
            self._domains |= batch.domains
            self._name_indices |= {site[0]: self.site_indices[site] for site in batch.domains.items()}
        for indices, names in (self.workers, batch.workers), (self.auditors, batch.auditors):
            indices.fromlist(list(map(self._name_indices.__getitem__, names)) if batch.domains else [0] * len(names))


class SourceJob:
    """Only the log is read, so a superseded or unverified result is never seen. A *row* is one commit record."""

    def __init__(self, graph: JobGraph, log: LogColumns) -> None:
        row_count = len(log.tasks)
        self.graph = graph
        self.rows = np.full(len(graph), -1, np.int32)  # By task index.
        self.rows[np.asarray(log.tasks)] = np.arange(row_count)
        self.digests = np.frombuffer(log.digests, DIGEST_TYPE)
        self.input_digests = np.frombuffer(log.input_digests, DIGEST_TYPE)
        self.outputs = np.fromiter(log.outputs, object, row_count)
        self.locations = _locate_outputs(log.outputs)
        published = self.rows[(graph.flags & PUBLISH_FLAG > 0) & (self.rows >= 0)]
        self.locations[published[self.locations[published] == ON_WORKERS]] = IN_SINK
        self.batch_indices = np.arange(len(log.batch_sizes), dtype=np.int32).repeat(log.batch_sizes)
        self.mount_fingerprints = log.mount_fingerprints
        self.has_domains = np.array(log.has_domains, np.bool_)
        self.commands = np.full(row_count, None, object)
        self.commands[self.rows[list(log.commands)]] = np.fromiter(log.commands.values(), object)
        self.job_ids = list(log.reused_from)
        self.origins = np.zeros(row_count, np.int32)  # Indices into job_ids.
        for index, tasks in enumerate(log.reused_from.values()):
            self.origins[self.rows[np.asarray(tasks)]] = index
        self.sites = list(log.site_indices)
        self.workers, self.auditors = np.asarray(log.workers), np.asarray(log.auditors)


def _locate_outputs(outputs: list[Any]) -> Array:
    by_type = {bytes: INLINE, FileSet: ON_WORKERS, type(None): NOT_KEPT}
    locations = np.frombuffer(bytearray(map(by_type.__getitem__, map(type, outputs))), np.uint8)
    rows = np.flatnonzero(locations == ON_WORKERS)
    locations[rows] = [ON_WORKERS if outputs[row].list_blob_digests() else INLINE for row in rows.tolist()]
    return locations
