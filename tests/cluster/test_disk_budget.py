"""Jobs whose files exceed the workers' disk budgets."""

import os
from contextlib import suppress
from hashlib import sha256

from forerun import Client, Job
from tests.harness.support import wait_until

BUDGET_MB = 40


def measure_cache_bytes(node):
    """Counts only files that exist together: one that is evicted after the listing is skipped."""
    byte_count = 0
    for path in list((node.data_dir / "executor" / "blobs").glob("?" * 64)):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def test_stored_files_pass_through_small_caches(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, slots=2, disk_mb=BUDGET_MB)
    job, expected, cache_sizes = Job("samples"), {}, []
    for name in map(str, range(200)):
        (tmp_path / name).write_bytes(data := os.urandom(1_000_000))
        job.add_command(name, "sha256sum < reads > sum", files={"reads": tmp_path / name}, outputs="sum")
        expected[name] = sha256(data).hexdigest()
    with Client(cluster.directory) as client:
        job_id = client.submit(job)

        def has_ended():
            cache_sizes.extend(map(measure_cache_bytes, cluster.list_nodes("worker")))
            return client.get_report(job_id).state != "running"

        wait_until(has_ended, timeout_s=300)
        assert {result.id: result.read_text("sum")[:64] for result in client.iterate_results(job_id)} == expected
        assert client.get_report(job_id).transferred_bytes >= 400_000_000
    assert max(cache_sizes) <= BUDGET_MB << 20
