"""Measure `forerun wdl` on the graph of `lab`, without audit delays and injected faults, which WDL cannot express.

python benchmarks/wdl.py expand --samples 2000   # 100,000 calls, without a cluster
python benchmarks/wdl.py lab --samples 160       # the makespan in WDL and as a job file, alternately
python benchmarks/wdl.py further --samples 160   # one more call, which needs a value from the end of the night
"""

import argparse
import tempfile
import time
from collections import defaultdict
from hashlib import sha256
from pathlib import Path
from random import Random
from typing import Any

from msgspec import json

from forerun import start_local_cluster
from forerun.wdl import run_wdl
from forerun.wdl.calls import CallOptions
from forerun.wdl.document import Invocation
from forerun.wdl.planner import JobPlanner
from forerun.workloads import generate, lab

SOURCE = """version 1.1
struct Work { String id  Float seconds  Int bytes }
struct Join { Work work  Array[Int] samples  Work? second }
struct Sample { String name  Int panel  Int batch  Array[Work] steps }
task step {
  input { Work work  Array[File] inputs }
  command <<<
    sleep ~{work.seconds} & { printf '~{work.id}\\0'; head -qc READ_BYTES /dev/null ~{sep(" ", inputs)}; } |
      openssl dgst -shake256 -binary -xoflen ~{work.bytes} > output; wait
  >>>
  runtime { memory: "512 MiB" }
  output { File out = "output" }
}
workflow lab {
  input { Work root  Array[Join] panels  Array[Join] batches  Array[Sample] samples  Boolean further = false }
  call step as genome { input: work = root, inputs = [] }
  scatter (panel in panels) {
    call step as reference { input: work = panel.work, inputs = [genome.out] }
    scatter (member in panel.samples) { File qc_input = qc3.out[member] }
    call step as qc { input: work = select_first([panel.second]), inputs = qc_input }
  }
  scatter (batch in batches) {
    scatter (member in batch.samples) { File joint_input = gvcf3.out[member] }
    call step as joint { input: work = batch.work, inputs = joint_input }
    call step as recalibrate { input: work = select_first([batch.second]), inputs = [joint.out] }
  }
  scatter (sample in samples) {
SAMPLE_CALLS
  }
  if (further && size(report.out) > 0) { call step as last { input: work = samples[0].steps[49], inputs = [] } }
  output { Array[File] reports = report.out }
}
"""


def write_workflow(path: Path, tasks: list[generate.Task]) -> dict[str, Any]:
    """Write the WDL form of lab's synthetic tasks, and return its inputs."""
    works = {
        task["id"]: {"id": task["id"], "seconds": work["sleep_ms"] / 1000, "bytes": work["output_bytes"]}
        for task in tasks
        for work in [task["synthetic"]]
    }
    by_group = defaultdict(list)
    for task in tasks:
        by_group[task.get("group")].append(task)
    shared = by_group.pop(None)
    samples = [{"name": name, "steps": [works[task["id"]] for task in steps]} for name, steps in by_group.items()]
    inputs = {"root": works["ref/genome"], "samples": samples, "panels": [], "batches": []}
    for task in shared:
        if task["id"].endswith("/qc"):
            member, joins, task_ids = "panel", inputs["panels"], (f"ref/panel{len(inputs['panels'])}", task["id"])
        elif task["id"].endswith("/joint"):
            member, joins, task_ids = (
                "batch",
                inputs["batches"],
                (task["id"], task["id"].replace("joint", "recalibrate")),
            )
        else:
            continue
        indices = [int(each.partition("/")[0][1:]) for each in task["inputs"]]
        for index in indices:
            samples[index][member] = len(joins)
        joins.append({"work": works[task_ids[0]], "second": works[task_ids[1]], "samples": indices})

    def format_input(task_id: str) -> str:
        by_prefix = {
            "r": "reference.out[sample.panel]",
            "p": "qc.out[sample.panel]",
            "b": "recalibrate.out[sample.batch]",
        }
        return by_prefix.get(task_id[0], f"{task_id.partition('/')[2]}.out")

    calls = (
        f"    call step as {task['id'].partition('/')[2]} "
        f"{{ input: work = sample.steps[{index}], inputs = [{', '.join(map(format_input, task['inputs']))}] }}"
        for index, task in enumerate(next(iter(by_group.values())))
    )
    path.write_text(SOURCE.replace("READ_BYTES", str(lab.HEAD_BYTES)).replace("SAMPLE_CALLS", "\n".join(calls)))
    return inputs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["expand", "lab", "further"])
    parser.add_argument("--samples", type=int, default=160, help=f"at least {generate.REFERENCE_COUNT}")
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--seed", type=int, default=3)
    arguments = parser.parse_args()
    factory = generate.TaskFactory(Random(arguments.seed), generate.DEFAULT_TIME_SCALE, "sleep_ms")
    tasks = list(generate.generate_lab(factory, arguments.samples))
    with tempfile.TemporaryDirectory(prefix="forerun-wdl-") as directory:
        inputs = write_workflow(path := Path(directory, "lab.wdl"), tasks) | {"further": arguments.case == "further"}
        if arguments.case == "expand":
            started_at = time.monotonic()
            planner = JobPlanner(Invocation(path, inputs), CallOptions(), Path(directory, "files"))
            planner.record_append(planner.plan_append())
            assert len(planner.lines) == len(tasks), planner.expansion.errors
            repeated_at = time.monotonic()
            planner.add_results({})
            planner.plan_append()
            times = f"expand_s={repeated_at - started_at:.1f} repeat_s={time.monotonic() - repeated_at:.1f}"
            return print(f"call_count={len(tasks)} {times}")
        with start_local_cluster(workers=arguments.workers, slots=1) as client:
            result = run_wdl(path, inputs, directory, client=client)
            first = client.get_report(result.job_ids[0])
            commit_times = {
                each.id: each.record.committed_at for each in client.iterate_results(first.job_id, published_only=False)
            }
        if arguments.case == "further":
            cost_s = commit_times.pop("last") - max(commit_times.values())
            return print(f"call_count={first.task_count} makespan_s={first.makespan_s:.2f} last_call_s={cost_s:.2f}")
        lines = [lab.convert_to_command(task) | {"audit_delay_ms": 0, "corrupt_attempts": 0} for task in tasks]
        (job_file := Path(directory, "lab.jsonl")).write_bytes(json.Encoder().encode_lines(lines))
        with start_local_cluster(workers=arguments.workers, slots=1) as client:
            report = client.wait(client.submit(job_file))
            expected = {each.files["output"].digest for each in client.iterate_results(report.job_id)}
        assert {sha256(Path(each).read_bytes()).digest() for each in result.outputs["lab.reports"]} == expected
    ratio = first.makespan_s / report.makespan_s
    print(f"wdl_s={first.makespan_s:.2f} job_file_s={report.makespan_s:.2f} ratio={ratio:.3f}")


if __name__ == "__main__":
    main()
