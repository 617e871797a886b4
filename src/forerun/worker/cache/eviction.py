"""The order in which a worker deletes the blobs that no hold or execution refers to."""

from collections import Counter, OrderedDict

MAX_UNREFERENCED_COUNT = 100_000  # Bounds the index in memory and the time of a restart.
MAX_SPARE_BYTES = 128 << 20  # Small enough that the kernel has no reason to write them. See journal/intermediates.md.


class EvictionQueue:
    """Spare copies go first, then other unreferenced blobs, then the external files of running jobs.

    Each class goes least recently used first. A *spare* copy is one of an output that another worker keeps for reuse.
    """

    def __init__(self) -> None:
        self.byte_count = 0
        self._spare_bytes = 0
        self._spare: OrderedDict[bytes, int] = OrderedDict()  # Digest -> size.
        self._unreferenced: OrderedDict[bytes, int] = OrderedDict()
        self._external: OrderedDict[bytes, int] = OrderedDict()
        self._job_counts: Counter[bytes] = Counter()  # How many running jobs have each digest as an external file.

    def add_blob(self, digest: bytes, size: int, is_spare: bool = False) -> None:
        if digest in self._job_counts:
            self._external[digest] = size
        elif is_spare:
            self._spare[digest] = size
            self._spare_bytes += size
        else:
            self._unreferenced[digest] = size
        self.byte_count += size

    def remove_blob(self, digest: bytes) -> int | None:
        """Returns its size, if it was in the queue."""
        if (size := self._spare.pop(digest, None)) is not None:
            self._spare_bytes -= size
        else:
            size = (self._external if digest in self._job_counts else self._unreferenced).pop(digest, None)
        self.byte_count -= size or 0
        return size

    def change_job_count(self, digest: bytes, difference: int) -> None:
        size = self.remove_blob(digest)
        self._job_counts[digest] += difference
        if not self._job_counts[digest]:
            del self._job_counts[digest]
        if size is not None:
            self.add_blob(digest, size)

    def take_blobs(self, unreferenced_bytes: int, required_bytes: int) -> list[bytes]:
        """Remove unreferenced blobs until both sizes are reached, and external files until required_bytes is."""
        digests = []
        initial_bytes = self.byte_count
        for blobs, target_bytes in (
            (self._spare, max(unreferenced_bytes, required_bytes, self._spare_bytes - MAX_SPARE_BYTES)),
            (self._unreferenced, max(unreferenced_bytes, required_bytes)),
            (self._external, required_bytes),
        ):
            while blobs and (
                initial_bytes - self.byte_count < target_bytes
                or len(self._spare) + len(self._unreferenced) > MAX_UNREFERENCED_COUNT
            ):
                digests.append(next(iter(blobs)))
                self.remove_blob(digests[-1])
        return digests
