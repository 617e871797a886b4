"""The committed results of an earlier job, as columns by row."""

from collections import defaultdict
from itertools import chain, count

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.job.arrays import Array
from forerun.job.graph import PUBLISH_FLAG
from forerun.outputs import DIGEST_BYTES, FileSet
from forerun.sink.records import CommitBatch

DIGEST_TYPE = np.dtype((np.void, DIGEST_BYTES))

# Where the bytes of a result are.
INLINE = 0
ON_WORKERS = 1
IN_SINK = 2
NOT_KEPT = 3


class SourceJob:
    """Only the log is read, so a superseded or unverified result is never seen. A *row* is one commit record."""

    def __init__(self, job_id: str, graph: JobGraph, batches: list[CommitBatch]) -> None:
        sizes = [len(batch.tasks) for batch in batches]
        row_count = sum(sizes)
        self.graph = graph
        self.rows = np.full(len(graph), -1, np.int32)  # By task index.
        self.rows[np.fromiter(chain.from_iterable(each.tasks for each in batches), np.int32, row_count)] = np.arange(
            row_count
        )
        self.digests = np.frombuffer(b"".join(batch.digests for batch in batches), DIGEST_TYPE)
        self.input_digests = np.frombuffer(b"".join(batch.input_digests for batch in batches), DIGEST_TYPE)
        self.outputs = np.fromiter(chain.from_iterable(batch.outputs for batch in batches), object, row_count)
        self.locations = _locate_outputs(self.outputs)
        published = self.rows[(graph.flags & PUBLISH_FLAG > 0) & (self.rows >= 0)]
        self.locations[published[self.locations[published] == ON_WORKERS]] = IN_SINK
        self.batch_indices = np.arange(len(batches)).repeat(sizes)
        self.mount_fingerprints = [batch.mount_fingerprints for batch in batches]
        self.has_domains = np.array([bool(batch.domains) for batch in batches], np.bool_)  # False in version 1.
        self.commands = np.full(row_count, None, object)
        self.origins = np.zeros(row_count, np.int32)  # Indices into job_ids.
        job_indices = defaultdict(count(1).__next__, {job_id: 0})
        for batch in batches:
            if batch.commands:
                self.commands[self.rows[list(batch.commands)]] = np.fromiter(batch.commands.values(), object)
            for origin, tasks in batch.reused_from.items():
                self.origins[self.rows[tasks]] = job_indices[origin]
        self.job_ids = list(job_indices)
        self.sites, self.workers, self.auditors = _number_sites(batches)


def _locate_outputs(outputs: Array) -> Array:
    by_type = {bytes: INLINE, FileSet: ON_WORKERS, type(None): NOT_KEPT}
    locations = np.frombuffer(bytearray(map(by_type.__getitem__, map(type, outputs.tolist()))), np.uint8)
    rows = np.flatnonzero(locations == ON_WORKERS)
    locations[rows] = [ON_WORKERS if files.list_blob_digests() else INLINE for files in outputs[rows]]
    return locations


def _number_sites(batches: list[CommitBatch]) -> tuple[list[tuple[str, str]], Array, Array]:
    """Return the distinct (worker name, failure domain), and the index of each row's worker and auditor."""
    site_indices: defaultdict[tuple[str, str], int] = defaultdict(count().__next__)
    domains: dict[str, str] = {}
    name_indices: dict[str, int] = {}
    workers: list[int] = []
    auditors: list[int] = []
    for batch in batches:
        if not batch.domains.items() <= domains.items():
            domains |= batch.domains
            name_indices |= {site[0]: site_indices[site] for site in batch.domains.items()}
        for indices, names in (workers, batch.workers), (auditors, batch.auditors):
            indices += map(name_indices.__getitem__, names) if batch.domains else [0] * len(names)
    return list(site_indices), np.array(workers, np.int32), np.array(auditors, np.int32)
