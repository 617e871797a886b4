"""The request by which a client has source tasks started while it still compiles their job."""

from msgspec import Struct

from forerun.job.format.spec import SourceTask

RENEWAL_INTERVAL_S = 1.0
LEASE_S = 5.0  # A worker drops an unclaimed early execution this long after the latest request for its job.


class StartSources(Struct, tag=True):
    """Starts tasks on idle workers, and renews the lease of those that earlier requests have started."""

    job_id: str
    settings: bytes = b""  # Encoded JobSettings.
    tasks: list[SourceTask] = []
