"""forerun demo: a small nightly-shaped job, checked against a sequential evaluation."""

import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from forerun.cli.jobs import wait_and_report
from forerun.cli.options import SchedulersOption, SpeculationOption, StoresOption, Switch, WorkersOption, reject_nan
from forerun.cli.output import print_lines
from forerun.cli.verify import print_verification
from forerun.client.api import start_local_cluster
from forerun.client.export.verify import verify_ledger
from forerun.cluster.options import ClusterOptions
from forerun.machine import get_core_count
from forerun.workloads.check_ledger import find_violations, load_job, read_json_lines
from forerun.workloads.generate import MAX_AUDIT_MS, Workload

SAMPLES_PER_CORE = 100
MAX_DEFAULT_SAMPLES = 800


def run_demo(
    samples: Annotated[int | None, typer.Option(min=1, help="Samples of 50 tasks. Default: fits the machine.")] = None,
    time_scale: Annotated[
        float, typer.Option(min=0, max=1, callback=reject_nan, help="Multiplies every duration.")
    ] = 0.005,
    workers: WorkersOption = None,
    slots: Annotated[int, typer.Option(help="Slots per worker. The tasks sleep, so they need no core.")] = 16,
    schedulers: SchedulersOption = None,
    stores: StoresOption = None,
    speculation: SpeculationOption = Switch.ON,
) -> None:
    """Run a nightly-shaped job on a local cluster, and verify its results."""
    size = ClusterOptions(workers=workers, slots=slots, schedulers=schedulers, stores=stores).resolve_defaults()
    samples = samples or min(SAMPLES_PER_CORE * get_core_count(), MAX_DEFAULT_SAMPLES)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="forerun-demo-") as directory:
        job_file, ledger, output_directory = (Path(directory, name) for name in ("job.jsonl", "ledger.jsonl", "output"))
        Workload("nightly", samples, time_scale).write_job_file(job_file)
        tasks = load_job(job_file)
        print_lines(
            [
                f"The job has {len(tasks):,} tasks for {samples:,} samples. All of them descend from one reference,",
                f"whose first output is corrupt. Its audit reveals that after {MAX_AUDIT_MS * time_scale / 1000:g} s.",
                f"Starting {size.stores} stores, {size.schedulers} schedulers and {size.workers} workers.",
            ]
        )
        with start_local_cluster(workers=workers, slots=slots, schedulers=schedulers, stores=stores) as client:
            job_id = client.submit(job_file, job_id="demo", speculation=speculation is Switch.ON)
            wait_and_report(client, job_id, report_path=None)
            client.export_results(job_id, ledger=ledger, output_directory=output_directory)
        print_lines(["Comparing every digest with a sequential run without faults or speculation."])
        verification = verify_ledger(ledger, output_directory)
        for kind, task_id in find_violations(tasks, read_json_lines(ledger)):
            verification.add_difference(kind, f"task {task_id!r}")
    print_verification(verification)
