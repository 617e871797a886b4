"""A model of one store's checkpoint cache."""

from array import array
from math import inf

from forerun.messages.checkpoints import HeldCheckpoints
from forerun.store.checkpoints.owners import OwnerEpochs
from tests.simulation.jobs import list_blobs
from tests.simulation.storage import SINK_NAME
from tests.simulation.violations import require


def check_checkpoints(job, request):
    for checkpoint in request.added:
        attempt = job.attempts.get(checkpoint.attempt_id)
        is_verified = attempt and attempt.is_verified and {*checkpoint.sizes} == {*list_blobs(attempt.expected_output)}
        require(is_verified, "unverified bytes", "a store is told to pull {}", attempt)


class CheckpointStore:
    def __init__(self, cluster, capacity_bytes):
        self.capacity_bytes = capacity_bytes
        self.bytes_per_s = inf
        self.is_available = True
        self.entries = {}  # (job key, attempt id) -> the size of each blob, by digest
        self.keys_by_digest = {}
        self._cluster = cluster
        self._owners = OwnerEpochs(lambda job_key, owner: False)  # Its records lag.
        self._size_bytes = 0
        self._busy_until = 0

    @property
    def free_bytes(self):
        return self.capacity_bytes - self._size_bytes

    def reserve_time(self, request):
        """Returns the time until the request's blobs have arrived."""
        now, byte_count = self._cluster.loop.now, sum(sum(each.sizes.values()) for each in request.added)
        self._busy_until = max(self._busy_until, now) + byte_count / self.bytes_per_s
        return self._busy_until - now

    def sync_checkpoints(self, request):
        if not self.is_available:
            return None
        self.drop_entries([(request.job_key, attempt_id) for attempt_id in self._owners.select_dropped(request)])
        for each in request.added:
            key, size = (request.job_key, each.attempt_id), sum(each.sizes.values())
            missing = each.sizes.keys() - self.keys_by_digest.keys()
            can_fetch = all(self._cluster.can_fetch_blob(SINK_NAME, digest, each.sources) for digest in missing)
            if can_fetch and key not in self.entries and size <= self.free_bytes:
                self.entries[key] = each.sizes
                self._size_bytes += size
                self._cluster.counts["checkpoints"] += 1
                for digest in each.sizes:
                    self.keys_by_digest.setdefault(digest, set()).add(key)
        attempt_ids = array("q", [attempt_id for job_key, attempt_id in self.entries if job_key == request.job_key])
        return HeldCheckpoints(attempt_ids.tobytes(), self.free_bytes, self._cluster.sink.storage.available_bytes)

    def drop_entries(self, keys):
        for key in keys:
            for digest, size in self.entries.pop(key, {}).items():
                self._size_bytes -= size
                self.keys_by_digest[digest].remove(key)
                if not self.keys_by_digest[digest]:
                    del self.keys_by_digest[digest]
