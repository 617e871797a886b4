"""The query for the certificates that nodes use."""

from msgspec import Struct


class GetCertificateExpiries(Struct, tag=True):
    """Answered by the Unix time of the expiry by node name: of a store, or of a scheduler and its workers."""
