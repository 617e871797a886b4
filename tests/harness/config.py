"""A configuration for tests that start no cluster."""

from forerun.config import ClusterConfig
from forerun.net.membership import Member
from forerun.net.tls import Credentials, Role


def create_config(store_addresses, scheduler_addresses=(), credentials=None):
    """The addresses are by name."""
    return ClusterConfig(
        cluster_id="test",
        role=Role.CLIENT,
        stores=[Member(*each) for each in store_addresses.items()],
        schedulers=[Member(*each) for each in dict(scheduler_addresses).items()],
        credentials=credentials or Credentials("", "", ""),
    )
