"""Measures how thousands of appends, or of queued jobs, delay other work.

python benchmarks/many_jobs.py appends --count 4090
python benchmarks/many_jobs.py queue --count 2000
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from appends import Line, write_lines

from forerun import Client
from forerun.cluster.local import LocalCluster, run_local_cluster
from forerun.cluster.options import ClusterOptions

OPTIONS = ClusterOptions(workers=2, slots=4, schedulers=2)
MIN_PROBE_COUNT = 4

FileWriter = Callable[..., Path]


def create_task(task_id: str, sleep_ms: float = 0, **fields: object) -> Line:
    return {"id": task_id, "synthetic": {"sleep_ms": sleep_ms}, **fields}


def measure_appends(cluster: LocalCluster, client: Client, write_job: FileWriter, count: int) -> None:
    def probe_until_idle(phase: str) -> None:
        """Run one instant job a second, until the open job has nothing to do."""
        started_at, durations_s = time.monotonic(), list[float]()
        while len(durations_s) < MIN_PROBE_COUNT or not client.get_report(job_id).is_idle:
            submitted_at = time.monotonic()
            client.wait(client.submit(write_job(create_task("instant"))))
            durations_s.append(time.monotonic() - submitted_at)
            time.sleep(1)
        print(f"{phase}: elapsed_s={time.monotonic() - started_at:.0f} slowest_other_job_s={max(durations_s):.1f}")

    job_id, started_at = client.submit(write_job(create_task("reference", keep=True)), open=True), time.monotonic()
    for index in range(count):
        client.submit(write_job(create_task(f"s{index}", inputs=["reference"], keep=True)), append=job_id)
    print(f"appends_s={time.monotonic() - started_at:.0f}")
    probe_until_idle("no fault")
    cluster.kill_node("scheduler-0")
    probe_until_idle("lost scheduler")
    cluster.start_node("scheduler-0")
    client.cancel(job_id)
    client.retry(job_id)
    probe_until_idle("retry")
    client.submit(write_job(create_task("cohort", inputs=[f"s{index}" for index in range(count)])), append=job_id)
    probe_until_idle("an append that reads every other one")


def measure_queue(cluster: LocalCluster, client: Client, write_job: FileWriter, count: int) -> None:
    blocker_id = client.submit(write_job(*(create_task(f"t{index}", 3e6) for index in range(8))), priority=1)
    started_at = time.monotonic()
    job_ids = [
        client.submit(write_job(create_task(f"a{index}"), create_task("b", inputs=[f"a{index}"])))
        for index in range(count)
    ]
    print(f"submissions_s={time.monotonic() - started_at:.0f}")
    started_at = time.monotonic()
    client.get_status(ended_job_limit=None)
    print(f"status_s={time.monotonic() - started_at:.1f}")
    started_at = time.monotonic()
    client.cancel(blocker_id)
    states = {client.wait(job_id).state for job_id in job_ids}
    print(f"drain_s={time.monotonic() - started_at:.0f} states={sorted(states)}")


def main() -> None:
    measurements = {"appends": measure_appends, "queue": measure_queue}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=measurements)
    parser.add_argument("--count", type=int, default=1000)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        run_local_cluster(Path(name, "cluster"), OPTIONS) as cluster,
        Client(cluster.directory) as client,
    ):
        measure = measurements[arguments.name]
        measure(cluster, client, lambda *tasks: write_lines(Path(name, "job.jsonl"), tasks), arguments.count)


if __name__ == "__main__":
    main()
