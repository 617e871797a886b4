"""When a scheduler dies beside an open job of 1,000 finished appends, another job waits for half a minute or more.

The cost is quadratic in the appends, of which a job may have 4,096. A WDL run makes up to 1,024 without any spacing.
Trigger: SIGKILL of one of two schedulers. Every task of the open job is committed, so there is no work to adopt.
Cause: each append is a partition, and a settled one is claimed and loaded like any other. Each load reads the summaries
of all partitions (_read_logs in scheduler/loading.py) and the whole append list; each ClaimPartition
(store/commands.py) rewrites all owners; and Preloader.set_expected_claims starts all loads at once. Other jobs' claims
and loads queue behind them (OwnedPartitions._start_loads).
The verdict uses the surviving scheduler's CPU seconds, so that a busy machine does not affect it.
Control: the same tasks in one append.
"""

import time

from repro import CONTROL, Cluster, report_verdict, require, wait_until, write_job
from support_stress import measure_nodes

import forerun

SAMPLE_COUNT = 1000
MAX_CPU_S = 8

cluster = Cluster("--workers", 2, "--slots", 4, "--schedulers", 2)
client = forerun.Client(cluster.directory)
job_id = client.submit(write_job("reference", [{"id": "reference", "keep": True, "synthetic": {}}]), open=True)
tasks = [
    {"id": f"s{index}/call", "group": f"s{index}", "inputs": ["reference"], "publish": True, "synthetic": {}}
    for index in range(SAMPLE_COUNT)
]
for lines in [tasks] if CONTROL else [[task] for task in tasks]:
    client.submit(write_job("append", lines), append=job_id)
require(wait_until(lambda: client.get_report(job_id).committed_count > SAMPLE_COUNT, 120, 1), "no commits")

cpu_s_before, killed_at = measure_nodes(cluster)["scheduler-1"][0], time.monotonic()
cluster.kill_node("scheduler-0")
time.sleep(3)
other_id = client.submit(write_job("other", [{"id": "instant", "synthetic": {}}]))
state = cluster.wait_for_report(other_id, 600)["state"]
cpu_s, wall_s = measure_nodes(cluster)["scheduler-1"][0] - cpu_s_before, time.monotonic() - killed_at
report_verdict(
    state == "succeeded" and cpu_s <= MAX_CPU_S,
    f"expected another job of one instant task to succeed within {MAX_CPU_S} CPU seconds of the surviving scheduler, "
    f"observed {state} after {cpu_s:.1f} CPU seconds and {wall_s:.0f} s",
)
