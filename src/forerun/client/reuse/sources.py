"""The committed results of an earlier job, as columns by row."""

import numpy as np

from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.log_columns import IN_SINK, INLINE, ON_WORKERS, LogColumns
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.job.format.reuse import DIGEST_TYPE, SHORT_OUTPUT_TYPE
from forerun.sink.protocol import JobImage


class SourceJob:
    """Only the log is read, so a superseded or unverified result is never seen. A *row* is one commit record."""

    def __init__(self, graph: JobGraph, parts: list[LogColumns], image: JobImage | None = None) -> None:
        tasks = np.concatenate([part.tasks for part in parts])
        self.graph = graph
        self.pin_sets = image.pin_sets if image else {}
        summaries = image.summaries if image else []
        self.unreproducible_steps = {name for each in summaries for name in each.counters.unreproducible_steps}
        self.rows = np.full(len(graph), -1, np.int32)  # By task index.
        self.rows[tasks] = np.arange(len(tasks))
        self.attempts = np.concatenate([part.attempts for part in parts])
        self.digests = np.concatenate([part.digests for part in parts]).view(DIGEST_TYPE)
        self.input_digests = np.concatenate([part.input_digests for part in parts]).view(DIGEST_TYPE)
        self.locations = np.concatenate([part.locations for part in parts])
        published = self.rows[(graph.flags & PUBLISH_FLAG > 0) & (self.rows >= 0)]
        self.locations[published[self.locations[published] == ON_WORKERS]] = IN_SINK

        self.short_outputs = np.concatenate([part.short_outputs for part in parts]).view(SHORT_OUTPUT_TYPE)
        self.has_short_output = self.locations == INLINE
        self.other_outputs = np.full(len(tasks), None, object)
        for part in parts:
            rows = self.rows[list(part.other_outputs)]
            self.other_outputs[rows] = np.fromiter(part.other_outputs.values(), object)
            self.has_short_output[rows] = False

        batch_sizes = np.array([size for part in parts for size in part.batch_sizes], np.intp)
        self.batch_indices = np.arange(len(batch_sizes), dtype=np.int32).repeat(batch_sizes)
        self.mount_fingerprints = [each for part in parts for each in part.mount_fingerprints]  # By batch.
        self.has_domains = np.array([each for part in parts for each in part.has_domains], np.bool_)

        self.commands = np.full(len(tasks), None, object)
        self.job_ids: list[str] = []
        self.origins = np.zeros(len(tasks), np.int32)  # Indices into job_ids.
        site_indices: dict[tuple[str, str], int] = {}
        workers, auditors = [], []
        for part in parts:
            self.commands[self.rows[list(part.commands)]] = np.fromiter(part.commands.values(), object)
            for job_id, reused_tasks in part.reused_from.items():
                self.origins[self.rows[np.asarray(reused_tasks)]] = len(self.job_ids)
                self.job_ids.append(job_id)
            indices = np.array(
                [site_indices.setdefault(each, len(site_indices)) for each in part.site_indices], np.int32
            )
            workers.append(indices.take(part.workers))
            auditors.append(indices.take(part.auditors))
        self.sites = list(site_indices)
        self.workers, self.auditors = np.concatenate(workers), np.concatenate(auditors)  # Indices into sites.
