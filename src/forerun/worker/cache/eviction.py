"""The order in which a worker deletes the blobs that no hold or execution refers to."""

from collections import Counter, OrderedDict

MAX_RELEASED_COUNT = 100_000  # Bounds the index in memory and the time of a restart.


class EvictionQueue:
    """Released blobs go first, then the external files of running jobs, each least recently used first."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._released: OrderedDict[bytes, int] = OrderedDict()  # Digest -> size.
        self._external: OrderedDict[bytes, int] = OrderedDict()
        self._job_counts: Counter[bytes] = Counter()  # How many running jobs have each digest as an external file.

    def add_blob(self, digest: bytes, size: int) -> None:
        (self._external if digest in self._job_counts else self._released)[digest] = size
        self.byte_count += size

    def remove_blob(self, digest: bytes) -> int | None:
        """Returns its size, if it was in the queue."""
        size = (self._external if digest in self._job_counts else self._released).pop(digest, None)
        self.byte_count -= size or 0
        return size

    def change_job_count(self, digest: bytes, difference: int) -> None:
        size = self.remove_blob(digest)
        self._job_counts[digest] += difference
        if not self._job_counts[digest]:
            del self._job_counts[digest]
        if size is not None:
            self.add_blob(digest, size)

    def take_blobs(self, released_bytes: int, required_bytes: int) -> list[bytes]:
        """Remove released blobs until both sizes are reached, and external files until required_bytes is."""
        digests = []
        initial_bytes = self.byte_count
        for blobs, target_bytes in (
            (self._released, max(released_bytes, required_bytes)),
            (self._external, required_bytes),
        ):
            while blobs and (
                initial_bytes - self.byte_count < target_bytes or len(self._released) > MAX_RELEASED_COUNT
            ):
                digest, size = blobs.popitem(last=False)
                self.byte_count -= size
                digests.append(digest)
        return digests
