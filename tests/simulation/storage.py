"""A model of the blobs that a majority of stores holds, and of the space for them."""

from collections import Counter, defaultdict
from math import inf

from forerun.store.cut_shares import CutShares, CutUsage
from forerun.store.maintenance.unlogged import UNLOGGED_TIMEOUT_S

SINK_NAME = "sink"
_RESULT = "result"


class BlobStorage:
    """A blob is named by job key and digest. Equal blobs of several jobs take their space once."""

    def __init__(self, loop, counts, can_fetch_blob):
        self.capacity_bytes = 1 << 50
        self.foreign_bytes = 0  # Taken by other programs.
        self.max_blob_bytes = inf  # No deletion could make room for a larger one.
        self.bytes_per_s = inf
        self.sizes = {}
        self._loop = loop
        self._counts = counts
        self._can_fetch_blob = can_fetch_blob
        self._holders = defaultdict(set)  # By blob: the partitions whose cuts list it, and _RESULT.
        self._cut_blobs = set()
        self._copy_times = {}
        self._shares = CutShares()

    @property
    def available_bytes(self):
        used_bytes = sum({digest: size for (_, digest), size in self.sizes.items()}.values())
        return max(self.capacity_bytes - self.foreign_bytes - used_bytes, 0)

    def is_listed(self, job_key, digest):
        return (job_key, digest) in self.sizes and bool(self._holders.get((job_key, digest)))

    def has_blob(self, digest):
        return any(each == digest for _, each in self.sizes)

    def compute_copy_duration_s(self, blobs):
        return self._count_missing_bytes(blobs) / self.bytes_per_s

    def count_cut_bytes(self, job_key):
        return sum(size for blob, size in self.sizes.items() if blob[0] == job_key and blob in self._cut_blobs)

    def admit_results(self, job_key, blobs):
        if not (fits := self._count_missing_bytes(blobs) <= self.available_bytes):
            self._shares.record_blocked_job(job_key, self._loop.now)
            self._record_refusal()
        return fits

    def admit_cut(self, job_key, blobs, is_required, running_keys):
        if not blobs:
            return True
        if byte_count := self._count_missing_bytes(blobs):
            job_bytes = Counter({key: self.count_cut_bytes(key) for key in running_keys})
            capacity_bytes = job_bytes.total() + self.available_bytes
            request = CutUsage(job_bytes, capacity_bytes, capacity_bytes), job_key, byte_count, is_required
            self._shares.expire_refusals(self._loop.now)
            if not self._shares.is_allowed(*request):
                self._shares.record_refusal(*request, self._loop.now)
                self._record_refusal()
                return False
        self._shares.record_admission(job_key)
        return True

    def _count_missing_bytes(self, blobs):
        present = {digest for _, digest in self.sizes}
        return sum(size for digest, (size, _) in blobs.items() if digest not in present)

    def _record_refusal(self):
        self._counts["refused copies"] += 1
        self.delete_unlisted_blobs(UNLOGGED_TIMEOUT_S)

    def copy_blobs(self, job_key, blobs, cut_digests):
        """Pull blobs from workers, checkpoints or other jobs. Returns the digests that are still missing."""
        present = {digest for _, digest in self.sizes} if blobs else ()
        for digest, (size, sources) in blobs.items():
            blob = job_key, digest
            if digest in cut_digests and blob not in self.sizes:
                self._cut_blobs.add(blob)
            elif digest not in cut_digests:
                self._cut_blobs.discard(blob)
            if digest in present or self._can_fetch_blob(digest, sources):
                self._counts["copied cut bytes"] += size * (blob not in self.sizes and digest in cut_digests)
                self.sizes[blob], self._copy_times[blob] = size, self._loop.now
        return [digest for digest in blobs if (job_key, digest) not in self.sizes]

    def apply_entry(self, job_key, partition, append):
        """A freed blob goes at once, which is the worst case."""
        for digest in append.blobs:
            self._holders[job_key, digest].add(partition if digest in append.retained_digests else _RESULT)
        for digest in append.freed_digests:
            self._holders[job_key, digest].discard(partition)
            if not self._holders[job_key, digest]:
                self.sizes.pop((job_key, digest), None)

    def delete_unlisted_blobs(self, min_age_s=0):
        for blob in [each for each in self.sizes if not self.is_listed(*each)]:
            if self._loop.now >= self._copy_times[blob] + min_age_s:
                del self.sizes[blob]

    def delete_cuts(self, job_key):
        for blob in [each for each in self.sizes if each[0] == job_key and each in self._cut_blobs]:
            del self.sizes[blob]
