"""The formats of the blobs that logs refer to. docs/sink.md describes them."""

from forerun.formats import StoredFormat
from forerun.sink.protocol import LogEntry
from forerun.sink.records import CommitBatch

BATCH_FORMAT = StoredFormat("commit-batch", 3, CommitBatch, oldest_version=1)
PUBLISHED_LIST_FORMAT = StoredFormat("published-list", 1, list[bytes])
SEGMENT_FORMAT = StoredFormat("log-segment", 2, list[LogEntry], oldest_version=1)
