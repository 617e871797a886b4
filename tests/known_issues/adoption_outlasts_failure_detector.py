"""After a cold start of the stores, live schedulers take each other's partitions, because adoption blocks their
heartbeats.

Cause: scheduler/reports.py, apply_takeover, and scheduler/loading.py, _read_entries, run on the event loop that sends
the heartbeats, for a time that grows with the verified, uncommitted rows. OwnershipTracker (scheduler/ownership.py)
allows 1.75 s and 25 microseconds for each task, and only within 5 s of the claim, which the load itself may take. Each
scheduler gets a third of a core, like one that adopts three partitions at once. With --control, few tasks are verified
when the stores lose power.
"""

import signal
import time

from repro import CONTROL, report_verdict, require, wait_until, write_job
from support_scale import SMALL_BYTES, NightCluster, throttle_process

GROUP_COUNT, CHAIN_LENGTH, OBSERVATION_S = 2500, 20, 50
VERIFIED_LENGTH = 1 if CONTROL else CHAIN_LENGTH - 1

cluster = NightCluster(scheduler_count=2, worker_count=4, slot_count=32, has_bucket=False)
# A group commits as a whole, so one late audit keeps the tasks before it verified and uncommitted, as in a night.
tasks = [
    {
        "id": f"s{group}/t{index}",
        "group": f"s{group}",
        "inputs": [f"s{group}/t{index - 1}"] if index else [],
        "synthetic": {"sleep_ms": 900_000 * (CONTROL and index == 2), "output_bytes": SMALL_BYTES},
        "audit_delay_ms": 900_000 * (index == VERIFIED_LENGTH),
    }
    for group in range(GROUP_COUNT)
    for index in range(CHAIN_LENGTH)
]
job_id = cluster.submit_job(write_job("night", tasks))
min_count = 50 if CONTROL else GROUP_COUNT * VERIFIED_LENGTH
require(wait_until(lambda: (cluster.get_counts(job_id) or [0] * 4)[2] >= min_count, 200, 1), "too few are verified")
time.sleep(3)
for name in cluster.schedulers:
    throttle_process(cluster.get_pid(name), 0.02, 0.04, lambda: False)
print(time.strftime("%T"), "the stores lose power at", cluster.get_counts(job_id))
earlier_count = len(cluster.list_log_entries("owns partition"))
for name in cluster.stores:
    cluster.signal_node(name, signal.SIGKILL)
time.sleep(3)
for name in cluster.stores:
    cluster.start_node(name)
end_time = time.monotonic() + OBSERVATION_S
while time.monotonic() < end_time:
    time.sleep(4)
    print(time.strftime("%T"), cluster.get_counts(job_id))
entries = cluster.list_log_entries("owns partition")
for entry in entries:
    print(entry["time"][11:23], entry["node"], entry["message"])
require(len(entries) >= earlier_count + 2, "a partition was not loaded again")
owners, loss_count = {}, 0
for entry in entries[earlier_count:]:  # Only the owner of two partitions hands one over.
    partition = entry["message"].split()[2]
    loss_count += list(owners.values()).count(owners.get(partition)) == 1
    owners[partition] = entry["node"]
report_verdict(
    not loss_count, f"expected no live scheduler to lose its only partition, observed {loss_count} such losses"
)
