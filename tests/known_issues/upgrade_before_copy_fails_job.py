"""An upgrade of a mount fails the running job for good if its donors have not copied it yet.

The mount has 30,000 files, and 300 are replaced as soon as the first result has committed.
Cause: worker/trees starts commands on a live mount, and copies it in the background.
--control waits for the copies before the same upgrade.
"""

import os
import time

from repro import CONTROL, SCRATCH, Cluster, report_verdict, require, wait_until, write_job
from support_known import replace_file, set_private_cache, write_image

FILE_COUNT = 30_000
cache = set_private_cache(SCRATCH / "cache")
mount = SCRATCH / "environment"
for index in range(FILE_COUNT):
    (directory := mount / f"package-{index // 100:03}").mkdir(parents=True, exist_ok=True)
    (directory / f"module-{index}").write_text(str(index))
versions = sorted(mount.glob("package-*/module-*99"))
for path in versions:
    path.write_text("1.0\n")
cluster = Cluster("--workers", 2, "--slots", 1, "--schedulers", 1)

header = {"job": {"mounts": [str(mount)], "image": write_image(["bash", "cat", "sleep"])}}
task = {"command": f"cat {versions[-1]} > out", "outputs": ["out"], "publish": True}
tasks = [task | {"id": "first", "group": "first"}, task | {"id": "second", "inputs": ["first"]}]
tasks[1]["command"] = f"sleep {60 if CONTROL else 20}; {task['command']}"
job_id = cluster.submit_job(write_job("job", [header, *tasks]))
cluster.run_cli("wait", job_id, "--group", "first", "--timeout", 120)
if CONTROL:
    require(wait_until(lambda: len(list(cache.rglob("module-*"))) >= FILE_COUNT, 50, 2), "the copy was not made")
    time.sleep(5)
print("files in the copies at the upgrade:", "all" if CONTROL else sum(len(names) for _, _, names in os.walk(cache)))
for path in versions:
    replace_file(path, "2.0.0\n")

state = cluster.wait_for_report(job_id, 150)["state"]
require(state != "running", "the job did not end")
print(cluster.run_cli("status", job_id, check=False).stdout)
observed = sorted(path.read_text().strip() for path in cluster.export_results(job_id)[1].glob("*/out"))
report_verdict(
    observed == ["1.0", "1.0"], f"expected two results of version 1.0, observed {observed} in a job that has {state}"
)
