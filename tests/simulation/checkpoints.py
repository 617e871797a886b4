"""A model of one store's checkpoint cache."""

from array import array
from math import inf

from forerun.messages.checkpoints import HeldCheckpoints
from tests.simulation.jobs import list_blobs
from tests.simulation.sink import SINK_NAME
from tests.simulation.violations import require


def check_checkpoints(job, request):
    for checkpoint in request.added:
        attempt = job.tasks[checkpoint.task].committed_attempt
        is_committed = attempt and set(checkpoint.sizes) == set(list_blobs(attempt.expected_output))
        require(is_committed, "unverified bytes", "a store is told to pull {}", job.tasks[checkpoint.task])


class CheckpointStore:
    def __init__(self, cluster, capacity_bytes):
        self.capacity_bytes = capacity_bytes
        self.available_bytes = 1 << 50  # For retained outputs.
        self.reserve_bytes = 0
        self.bytes_per_s = inf
        self.is_available = True
        self.entries = {}  # (job key, task index) -> the size of each blob, by digest
        self.keys_by_digest = {}
        self._cluster = cluster
        self._size_bytes = 0
        self._busy_until = 0

    def reserve_time(self, request):
        """Returns the time until the request's blobs have arrived."""
        now, byte_count = self._cluster.loop.now, sum(sum(each.sizes.values()) for each in request.added)
        self._busy_until = max(self._busy_until, now) + byte_count / self.bytes_per_s
        return self._busy_until - now

    def sync_checkpoints(self, request):
        if not self.is_available:
            return None
        self.drop_entries([(request.job_key, task) for task in request.dropped])
        for each in request.added:
            key, size = (request.job_key, each.task), sum(each.sizes.values())
            missing = each.sizes.keys() - self.keys_by_digest.keys()
            can_fetch = all(self._cluster.can_fetch_blob(SINK_NAME, digest, each.sources) for digest in missing)
            if can_fetch and key not in self.entries and self._size_bytes + size <= self.capacity_bytes:
                self.entries[key] = each.sizes
                self._size_bytes += size
                self._cluster.counts["checkpoints"] += 1
                task = self._cluster.sink.jobs[request.job_key].tasks[each.task]
                self._cluster.counts["checkpoints of commands"] += task.program.is_command
                for digest in each.sizes:
                    self.keys_by_digest.setdefault(digest, set()).add(key)
        tasks = array("i", [task for job_key, task in self.entries if job_key == request.job_key])
        sink, free_bytes = self._cluster.sink, self.capacity_bytes - self._size_bytes
        missing = [digest for digest in request.retained if (request.job_key, digest) not in sink.blobs]
        token = sink.counts["store evictions"]
        return HeldCheckpoints(tasks.tobytes(), free_bytes, self.available_bytes, missing, token, self.reserve_bytes)

    def drop_entries(self, keys):
        for key in keys:
            for digest, size in self.entries.pop(key, {}).items():
                self._size_bytes -= size
                self.keys_by_digest[digest].remove(key)
                if not self.keys_by_digest[digest]:
                    del self.keys_by_digest[digest]
