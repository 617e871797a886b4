"""On busy stores, the deletion of freed cuts voids every commit in flight, and a slow commit is refused for 10 s or
more.

Cause: store/maintenance/freeing.py, FreedBlobs.delete_blobs, calls Fence.fence_bucket in each repair pass (every 2 s)
that finds a freed blob. That renews the store's one incarnation, and AppendEntry (store/commands.py) then refuses every
acknowledgement from before, whichever blobs it covers. The stores' main processes get a small share of a core.
--control leaves them alone.
"""

import os
import time

from repro import CONTROL, report_verdict, require, wait_until, write_job
from support_scale import SMALL_BYTES, NightCluster, throttle_process

CHAIN_COUNT, CHAIN_LENGTH, WINDOW_S = 48, 260, 70
RUN_S, STOP_S = float(os.environ.get("RUN_S", 0.06)), float(os.environ.get("STOP_S", 0.3))

cluster = NightCluster(scheduler_count=6, worker_count=4, slot_count=40, has_bucket=False)
# Each task has a group of its own, so its output is a cut until the next task of its chain commits.
tasks = [
    {
        "id": f"c{chain}/t{index}",
        "group": f"c{chain}-t{index}",
        "inputs": [f"c{chain}/t{index - 1}"] if index else [],
        "synthetic": {"sleep_ms": 600, "output_bytes": SMALL_BYTES},
    }
    for chain in range(CHAIN_COUNT)
    for index in range(CHAIN_LENGTH)
]
job_id = cluster.submit_job(write_job("night", tasks), "--job-id", "night")
require(wait_until(lambda: (cluster.get_counts(job_id) or [0] * 4)[3] > 300, 90, 1), "nothing was committed")
end_time = time.monotonic() + WINDOW_S
for name in () if CONTROL else cluster.stores:
    throttle_process(cluster.get_pid(name), RUN_S, STOP_S, lambda: time.monotonic() > end_time)
while time.monotonic() < end_time:
    time.sleep(5)
    print(time.strftime("%T"), cluster.get_counts(job_id))
errors = cluster.list_log_entries("has revoked its acknowledgement")
report_verdict(not errors, f"expected no commit to be refused for 10 s by ready stores, observed {len(errors)}")
