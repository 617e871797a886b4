"""Write the job of `panel`, its expected digests and its limits, with one process for each reference."""

import argparse
import gzip
import json
import random
import shutil
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from experiments.policy.model import Graph, simulate
from experiments.policy.policies import parse_policy
from forerun.workloads import check_ledger, panel
from forerun.workloads.generate import REFERENCE_COUNT, Workload


def write_reads(sample, size, directory):
    """Write the bytes that the ingest task of sample expects to the file of that name in directory."""
    task = {"id": f"{sample}/ingest", "inputs": [], "synthetic": {"output_bytes": size, "sleep_ms": 0}}
    panel.convert_to_command(task, directory, random.Random(sample))


def convert_panel(workload, directory, reads_url, index):
    """Return the job's lines, the sizes of the reads and the expected digests, for the reference with that index."""
    lines, sizes, current_index = [], {}, None
    with tempfile.TemporaryDirectory() as temporary:
        reads_directory = Path(temporary) if reads_url else directory / "reads"
        for task in workload.generate_tasks():
            if task["id"].startswith("ref/panel"):
                current_index = int(task["id"].removeprefix("ref/panel"))
            if current_index not in (None, index):
                continue
            sample, size = task["id"].split("/")[0], task["synthetic"]["output_bytes"]
            task = panel.convert_to_command(task, reads_directory, random.Random(sample))
            if reads_url and "files" in task:
                task["files"], sizes[sample] = {"reads": f"{reads_url}/{sample}"}, size
                (reads_directory / sample).unlink()
            lines.append(msgspec.json.encode(task) + b"\n")
        (job_file := Path(temporary, "job.jsonl")).write_bytes(b"".join(lines))
        tasks = check_ledger.load_job(job_file)
    return gzip.compress(b"".join(lines[bool(index) :]), 3), sizes, check_ledger.Expectation.compute(tasks)


def run_model(workload, slot_count, seed):
    graph = Graph(workload.generate_tasks())
    policy = parse_policy("level:16", [0] * graph.task_count)
    return round(simulate(graph, slot_count, policy, workload.audit_failure_rate, seed).makespan_s, 1)


def compute_limit(workload, slot_count):
    """Return the terms of a lower bound in seconds. It assumes that only the genome's first audit fails."""
    terms = defaultdict(float, last_verdict=float("inf"))
    references_s = []
    for task in workload.generate_tasks():
        duration_s, delay_s = task["synthetic"]["sleep_ms"] / 1000, task["audit_delay_ms"] / 1000
        if task["id"] == "ref/genome":
            terms["references"] = 2 * duration_s + delay_s
        elif task["id"].startswith("ref/"):
            references_s.append(duration_s)
        else:
            terms["work"] += 2 * duration_s / slot_count
            terms["last_verdict"] = min(terms["last_verdict"], delay_s)
    terms["references"] += min(references_s)
    return {name: round(seconds, 1) for name, seconds in terms.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--samples", type=int, default=400)
    parser.add_argument("--compression", type=float, default=panel.DEFAULT_COMPRESSION)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slots", type=int, default=96, help="of the whole cluster")
    parser.add_argument("--reads-url", help="such as s3://night/reads; by default, the reads are files in place")
    parser.add_argument("--model-seeds", type=int, default=5)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    workload = Workload("panel", arguments.samples, seed=arguments.seed, compression=arguments.compression)
    shutil.rmtree((directory := arguments.directory) / "reads", ignore_errors=True)
    (directory / "reads").mkdir(parents=True)
    expected, sizes = check_ledger.Expectation({}, {}), {}
    with ProcessPoolExecutor(arguments.processes) as pool, open(directory / "job.jsonl.gz", "wb") as job:
        job.write(gzip.compress(json.dumps({"job": workload.create_header()}).encode() + b"\n"))
        parts = pool.map(partial(convert_panel, workload, directory, arguments.reads_url), range(REFERENCE_COUNT))
        models_s = pool.map(partial(run_model, workload, arguments.slots), range(1, arguments.model_seeds + 1))
        limit = pool.submit(compute_limit, workload, arguments.slots)
        for lines, part_sizes, part in parts:
            job.write(lines)
            sizes |= part_sizes
            expected.digests |= part.digests
            expected.corrupt_attempts |= part.corrupt_attempts
        plan = vars(arguments) | {"directory": None, "models_s": sorted(models_s), "limit_s": limit.result()}
    (directory / "expected").write_bytes(msgspec.msgpack.encode(expected))
    (directory / "reads.json").write_text(json.dumps({"url": arguments.reads_url, "sizes": sizes}))
    (directory / "plan.json").write_text(json.dumps(plan))
    print(plan)


if __name__ == "__main__":
    main()
