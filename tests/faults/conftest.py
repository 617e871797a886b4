from contextlib import closing, contextmanager

import pytest

from tests.faults.cluster import FaultCluster
from tests.harness.network import LoopbackNetwork, NamespaceNetwork, find_missing_namespace_support

pytest.register_assert_rewrite("tests.faults.jobs")


@pytest.fixture
def open_cluster(tmp_path, request):
    """A context manager that yields a ready FaultCluster, and checks its logs when the block ends."""

    @contextmanager
    def open_ready_cluster(namespaces=False, **options):
        if namespaces and (reason := find_missing_namespace_support()):
            pytest.skip(reason)
        if request.config.getoption("--with-bucket") and not namespaces:  # Those cannot reach the server.
            options.setdefault("bucket", f"s3://{request.getfixturevalue('s3_bucket')}")
        with (
            closing(NamespaceNetwork() if namespaces else LoopbackNetwork()) as network,
            closing(FaultCluster(tmp_path, network, **options)) as cluster,
        ):
            cluster.start_nodes(*cluster.nodes, bootstrap=True)
            try:
                cluster.wait_until_ready()
                yield cluster
            except Exception as error:  # A timeout is usually only a symptom.
                error.add_note("\n".join(cluster.list_problems()))
                raise
            cluster.check_logs()

    return open_ready_cluster


@pytest.fixture
def run_cluster(open_cluster):
    """Like open_cluster, and also checks the history, whose jobs must be synthetic."""

    @contextmanager
    def run(**options):
        with open_cluster(**options) as cluster:
            yield cluster
            cluster.finish_history()
            cluster.check_history()

    return run
