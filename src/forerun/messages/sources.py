"""Messages about sources. scheduler/sources.py answers the first kind, and store/source_urls.py the second."""

from msgspec import Struct


class _SourceMessage(Struct, array_like=True, tag=True, gc=False):
    job_key: int
    key: bytes  # Source.key.


class FindSource(_SourceMessage):
    """The worker lacks the source. Answered by SourceAdvice, and repeated for as long as that says to wait."""

    timeout_s: float  # If the worker is told to read it and takes longer, another one is told too.


class SourceAdvice(_SourceMessage):
    may_read: bool = False
    digest: bytes = b""  # Two failure domains have read this from the source.
    holders: list[str] = []  # Blob addresses.

    @property
    def is_final(self) -> bool:
        """Otherwise the worker waits, unless its cache has digest."""
        return self.may_read or bool(self.holders)


class SourceReport(_SourceMessage):
    digest: bytes  # Empty if the worker has given up.
    has_read: bool  # False if it has copied the source from other workers.


class SignSources(Struct, tag=True):
    """A worker's request to a store. Answered by a PresignedRequest for each object."""

    job_key: int
    objects: list[tuple[str, str, str | None]]  # The URL, the ETag and the version id.


class CheckSources(Struct, tag=True):
    """A client's request to a store, which fails unless the store's credentials reach urls."""

    urls: list[str]
