"""Errors that callers of forerun can handle. exit_status is what the command line exits with."""

from collections.abc import Iterable


class ForerunError(Exception):
    """Base class of the errors that forerun reports without a traceback."""

    exit_status = 1


class InvalidInputError(ForerunError):
    """A job, an argument or a stored format is invalid. Nothing was recorded."""

    exit_status = 2


class AccessDeniedError(InvalidInputError):
    """The caller's certificate is revoked, or its role does not allow the request."""


class ClusterUnavailableError(ForerunError):
    """The cluster did not answer within the timeout."""

    exit_status = 3


class BlobUnavailableError(ClusterUnavailableError):
    """No source supplied the bytes of a digest."""

    def __init__(
        self,
        message: str,
        unreachable_sources: Iterable[str] = (),
        digests: Iterable[bytes] = (),
        slow_sources: Iterable[str] = (),
    ) -> None:
        super().__init__(message)
        self.unreachable_sources = list(unreachable_sources)  # Addresses that did not answer. Not sent over RPC.
        self.digests = list(digests)  # Those that no source supplied. Not sent over RPC.
        self.slow_sources = list(slow_sources)  # Addresses whose disk read timed out. Not sent over RPC.

    @property
    def is_confirmed(self) -> bool:
        """Whether every source has reported digests as missing or corrupt."""
        return bool(self.digests) and not (self.unreachable_sources or self.slow_sources)


class FencedError(ForerunError):
    """The sink refused a write because the job's run or the partition's epoch has changed."""
