"""The callbacks of code that copies blobs out of the sink."""

from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

BlobDownloader = Callable[[Mapping[Path, bytes]], Awaitable[None]]  # See SinkBlobs.download_blobs.
CopyRecorder = Callable[[bytes, int], object]  # Takes the digest and size of a blob that has reached its destination.
