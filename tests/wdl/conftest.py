from tests.cluster.conftest import client, shared_cluster, start_cluster, state_directory

__all__ = ["client", "shared_cluster", "start_cluster", "state_directory"]
