"""Files that are large enough for segment streams, and for a worker to delete its spare copies."""

import os
import signal
from contextlib import suppress
from hashlib import sha256

import psutil

from forerun import Client, Job
from forerun.blobs.streams.pool import MIN_STREAMED_BYTES
from forerun.worker.cache.eviction import MAX_SPARE_BYTES
from tests.cluster.test_disk_budget import measure_cache_bytes
from tests.harness.support import is_running, wait_until


def list_decryptors(node):
    with suppress(psutil.Error):
        children = psutil.Process(node.pid).children()
        return [each for each in children if "forerun.blobs.streams.process" in each.cmdline()]
    return []


def test_results_are_intact_after_a_worker_and_a_store_are_killed_during_their_streams(start_cluster, tmp_path):
    cluster, job = start_cluster(workers=3, slots=1), Job("results")
    for name in "abc":
        command = f"printf {name} > out; truncate --size {MIN_STREAMED_BYTES} out"
        job.add_command(name, command, outputs="out", publish=True)
    worker, store = cluster.list_nodes("worker")[0], cluster.list_nodes("store")[0]
    with Client(cluster.directory) as client:
        job_id = client.submit(job)
        decryptors = wait_until(lambda: list_decryptors(store), timeout_s=300)
        for node in worker, store:
            os.kill(node.pid, signal.SIGKILL)
        assert client.wait(job_id).state == "succeeded"
        client.export_results(job_id, output_directory=tmp_path / "results")
    for name in "abc":
        expected = sha256(name.encode().ljust(MIN_STREAMED_BYTES, b"\0"))
        assert sha256((tmp_path / "results" / name / "out").read_bytes()).digest() == expected.digest()
    wait_until(lambda: not any(map(is_running, decryptors)))


def test_reuse_reads_the_one_copy_of_an_intermediate_that_stays(start_cluster):
    cluster, size = start_cluster(workers=2, slots=1), MAX_SPARE_BYTES + 1

    def create_job(command):
        job = Job("sample")
        producer = job.add_command("producer", f"truncate --size {size} out", outputs="out", group="sample")
        script = command + " < {source} > out"
        job.add_command("consumer", script, source=producer["out"], outputs="out", group="sample", publish=True)
        return job

    with Client(cluster.directory) as client:
        first = client.wait(client.submit(create_job("head -c 1")))
        wait_until(lambda: sum(map(measure_cache_bytes, cluster.list_nodes("worker"))) == size)
        second = client.wait(client.submit(create_job("wc -c"), reuse=first.job_id))
        assert [result.read_text("out") for result in client.iterate_results(second.job_id)] == [f"{size}\n"]
    assert (second.reused_count, second.recomputed_count) == (1, 0)
