"""Time the start of a job from the opening of its file, and then cancel it.

python benchmarks/start.py nightly --workers 24 --slots 25
"""

import argparse
import time

from platformdirs import user_cache_path
from run import get_job_file

import forerun
from forerun.workloads.generate import Workload

POLL_INTERVAL_S = 0.05
COMMITTED_SHARE = 0.05


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--slots", type=int, default=25)
    arguments = parser.parse_args()
    job_file = get_job_file(Workload.from_arguments(arguments), user_cache_path("forerun") / "workloads")

    with forerun.start_local_cluster(workers=arguments.workers, slots=arguments.slots) as client:
        started_at = time.monotonic()
        job_id = client.submit(job_file)
        times_s = {"acknowledged": time.monotonic() - started_at}
        while "committed_5_percent" not in times_s:
            report = client.get_report(job_id)
            conditions = {
                "saturated": 2 * report.attempt_count >= arguments.workers * arguments.slots,
                "first_commit": report.committed_count > 0,
                "committed_5_percent": report.committed_count >= COMMITTED_SHARE * report.task_count,
            }
            for name in filter(conditions.get, conditions):
                times_s.setdefault(name, time.monotonic() - started_at)
            time.sleep(POLL_INTERVAL_S)
        client.cancel(job_id)
    print(*(f"{name}_s={time_s:.2f}" for name, time_s in times_s.items()))


if __name__ == "__main__":
    main()
