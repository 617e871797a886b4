"""`submit` of a job with many stored files repeats its last request for as long as another job frees cuts.

It prints nothing and never times out, and every store stays busy, long after a majority has every file. It returns once
the other job ends.
Trigger: two directories of 200,000 small files, beside a job whose samples read each other's outputs. No fault.
Cause: Replica.store_blobs (store/replica.py) reads the store's incarnation first, and then looks up every uploaded
blob, which takes over 2 s. FreedBlobs.delete_blobs (store/maintenance/freeing.py) renews the incarnation of the whole
store every REPAIR_INTERVAL_S = 2 s to delete a cut of another job. CreateJob.execute then refuses the outdated
acknowledgements, and SinkClient._create_job (sink/client.py) repeats the request without a limit. `restore` and
`--reuse` take the same path in the code.
Control: the other job's outputs are inline, so it has no cuts.
"""

import subprocess
import time

from repro import CONTROL, FORERUN, SCRATCH, Cluster, report_verdict, require, write_job

DIRECTORY_COUNT, FILE_COUNT = 2, 200_000
STALL_TIMEOUT_S = 90

data = SCRATCH / "data"
data.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=0", "tmpfs", data], check=True)
tasks = []
for name in map(str, range(DIRECTORY_COUNT)):
    (data / name).mkdir()
    for index in range(FILE_COUNT):
        (data / f"{name}/{index}").write_text(f"{name} {index}\n")
    # No worker has these cpus, so only the submission is measured.
    tasks.append({"id": name, "files": {"d": str(data / name)}, "command": "ls d > o", "outputs": ["o"], "cpus": 64})

cluster = Cluster("--workers", 2, "--slots", 2, "--schedulers", 1)
synthetic = {"sleep_ms": 500, "output_bytes": 32 if CONTROL else 8192}
chain = [
    {"id": f"s{index}/step", "group": f"s{index}", "inputs": [f"s{index - 1}/step"][:index], "synthetic": synthetic}
    for index in range(5000)
]
other_id = cluster.submit_job(write_job("other", chain))


def measure_submitted_bytes():
    """Return the bytes of all submissions on the median store."""
    groups = (cluster.get_data_directory(f"store-{index}") / "blobs/groups" for index in range(3))
    files = ([path for path in each.glob("*/*") if "-" not in path.parent.name] for each in groups)
    return sorted(sum(path.stat().st_size for path in paths) for paths in files)[1]


submit = subprocess.Popen([*FORERUN, "submit", write_job("large", tasks), "--cluster", cluster.connection])
started_at = changed_at = time.monotonic()
byte_count = measure_submitted_bytes()
while submit.poll() is None and time.monotonic() < changed_at + STALL_TIMEOUT_S:
    time.sleep(2)
    previous_count, byte_count = byte_count, measure_submitted_bytes()
    if byte_count != previous_count or byte_count < DIRECTORY_COUNT * FILE_COUNT * 40:
        changed_at = time.monotonic()
    require(time.monotonic() < started_at + 900, "the upload did not end")
if submit.poll() is not None:
    report_verdict(True, f"submit exited {submit.returncode} after {time.monotonic() - started_at:.0f} s")

cluster.run_cli("cancel", other_id)
cancelled_at = time.monotonic()
submit.wait(STALL_TIMEOUT_S)
report_verdict(
    False,
    f"expected submit to return once a majority had the files, observed no reply for a further {STALL_TIMEOUT_S} s; "
    f"it exited {submit.returncode} {time.monotonic() - cancelled_at:.0f} s after the other job was cancelled",
)
