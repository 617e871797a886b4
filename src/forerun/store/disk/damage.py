"""The damage that a store has found among its blobs."""

import errno
import logging
import threading

from forerun.sink.blob_protocol import get_owning_bucket

logger = logging.getLogger(__name__)

_RESOURCE_ERRORS = {errno.EMFILE, errno.ENFILE, errno.ENOMEM}


class BlobDamageLog:
    """Any thread reports damage, and the store's maintenance repairs it."""

    def __init__(self) -> None:
        self.report_count = 0
        self.last_report = ""
        self._buckets: set[str] = set()
        self._lock = threading.Lock()

    def report_damage(self, bucket: str, description: str) -> None:
        logger.error("found damage: %s", description)
        with self._lock:
            self.report_count += 1
            self.last_report = description
            self._buckets.add(get_owning_bucket(bucket))

    def request_repair(self, bucket: str) -> None:
        with self._lock:
            self._buckets.add(get_owning_bucket(bucket))

    def is_repair_requested(self, bucket: str) -> bool:
        return bucket in self._buckets

    def take_buckets(self) -> set[str]:
        """Return the buckets with damage that was reported since the last call."""
        with self._lock:
            buckets, self._buckets = self._buckets, set()
        return buckets


def is_resource_shortage(error: OSError) -> bool:
    return error.errno in _RESOURCE_ERRORS


def raise_unless_damage(error: OSError) -> None:
    """Raise an error that says nothing about the file that was being read."""
    if is_resource_shortage(error):
        raise error
