"""`submit --append --reuse` never returns while another client appends more often than the reuse takes to plan.

It prints its preview again and again, and returns once the other client stops.
Trigger: 200,000 tasks are appended with `--reuse` while a sample of one task arrives four times a second. No fault.
Cause: Appender.append_tasks (client/submit/appending.py) is a compare-and-swap without a limit, a reservation or a
backoff. It calls add_reuse, which plans the whole reuse again, between reading the job's tail and extend_job, so any
append in that interval invalidates the attempt.
Control: no other client appends.
"""

import subprocess
import threading
import time
from itertools import count

from repro import CONTROL, FORERUN, SCRATCH, Cluster, report_verdict, require, write_job

import forerun

TASK_COUNT = 200_000
APPEND_INTERVAL_S = 0.25
MAX_ATTEMPT_COUNT = 12

cluster = Cluster("--workers", 2, "--slots", 2, "--schedulers", 1)
client = forerun.Client(cluster.directory)
tasks = [
    {"id": f"s{index // 10}/{index % 10}", "group": f"s{index // 10}", "synthetic": {}} for index in range(TASK_COUNT)
]
path = write_job("large", tasks)
require(client.wait(earlier_id := client.submit(path)).state == "succeeded", "the earlier job did not succeed")
job_id = client.submit(write_job("first", [{"id": "first", "synthetic": {}}]), open=True)
is_stopped = threading.Event()


def append_samples():
    for index in count():
        client.submit(write_job("sample", [{"id": f"sample{index}", "synthetic": {}}]), append=job_id)
        if CONTROL or is_stopped.wait(APPEND_INTERVAL_S):
            return


threading.Thread(target=append_samples, daemon=True).start()
log_path = SCRATCH / "submit.log"
command = [*FORERUN, "submit", path, "--cluster", cluster.connection, "--append", job_id, "--reuse", earlier_id]
submit = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log_path.open("w"))
started_at = time.monotonic()
while submit.poll() is None and log_path.read_text().count("will be reused") < MAX_ATTEMPT_COUNT:
    require(time.monotonic() < started_at + 600, "submit neither returned nor repeated its preview")
    time.sleep(0.5)
if submit.poll() is not None:
    report_verdict(True, f"submit exited {submit.returncode} after {time.monotonic() - started_at:.0f} s")
is_stopped.set()
stopped_at = time.monotonic()
submit.wait(120)
report_verdict(
    False,
    f"expected the append to return, observed {MAX_ATTEMPT_COUNT} refused attempts in {stopped_at - started_at:.0f} s; "
    f"it exited {submit.returncode} {time.monotonic() - stopped_at:.0f} s after the other client had stopped",
)
