"""An idle open job keeps another, closed job from ever ending, although both fit and half of every store is free.

Cause: CutShares.is_allowed (store/cut_shares.py) limits all running jobs but the one with the most cuts to a quarter of
the space, and assumes that this one finishes. An open job keeps its `keep` outputs until it is closed, asks for
nothing, and so never counts as stalled. The other job cannot overtake it, because the quarter is less than the first
job's cuts.
--control cancels the first job, whose outputs then still take the same space.
"""

from repro import CONTROL, report_verdict, require, wait_until, write_job
from support_operator import MIB, SmallDiskDeployment


def create_kept_task(name, size_mib):
    return {"id": name, "group": name, "keep": True, "synthetic": {"output_bytes": size_mib * MIB}}


cluster = SmallDiskDeployment(size_mib=600)  # About 400 MiB of each store are available.
cluster.submit_job(write_job("first", [create_kept_task("reference", 120)]), "--open", "--job-id", "first")
cluster.run_cli("wait", "first", "--group", "reference")
if CONTROL:
    cluster.run_cli("cancel", "first")

samples = [f"s{index}" for index in range(4)]
cluster.submit_job(write_job("header", [{"job": {}}]), "--open", "--job-id", "second")
for task in [*(create_kept_task(name, 40) for name in samples), {"id": "cohort", "inputs": samples, "synthetic": {}}]:
    cluster.submit_job(write_job("append", [task]), "--append", "second")
cluster.run_cli("close", "second")


def has_ended_or_waits():
    status = cluster.run_cli("status", "second", check=False).stdout
    return "succeeded" in status or "wait for space" in status


require(wait_until(has_ended_or_waits, 240, 1), "the job neither ended nor waited for space")
report = cluster.wait_for_report("second", 70)  # A stalled job stops counting after 30 s.
print(cluster.run_cli("status", "second").stdout)
stores = cluster.get_status()["stores"]
report_verdict(
    report["state"] == "succeeded",
    f"expected the closed job with 160 MiB of cuts to succeed, observed the state {report['state']!r}, with the stores "
    f"{[store['state'] for store in stores]} and "
    f"{[store['disk']['available_bytes'] // MIB for store in stores]} MiB available",
)
