"""Steps write the time, so no lost output can be computed again. Every result still has one consistent history."""

import time
from hashlib import sha256
from signal import SIGKILL

from forerun.outputs import compute_listing_digest
from tests.faults.cluster import SLOT_COUNT
from tests.faults.jobs import BARRIER, SubmittedJob, create_command, list_suspected_workers, release_executions
from tests.harness.support import write_job_file

PERIOD_S = 5  # The resolution of the stamps. The two executions of an attempt mostly start in one period.
PADDING = "-" * 8000 + "\n"  # Too large to travel inline.


def create_dated_command(task_id, *statements, inputs=(), **fields):
    """The output has a line with the id and the stamp of the task and of each of its ancestors."""
    lines = f'echo "{task_id} $stamp"' + "; grep -hv ^- inputs/*/output" * bool(inputs)
    write = f"{{ {{ {lines}; }} | LC_ALL=C sort -u; printf -- '{PADDING}'; }} > output"
    return create_command(task_id, f"stamp=$(($(date +%s) / {PERIOD_S}))", *statements, write, inputs=inputs, **fields)


def wait_for_next_period():
    time.sleep(PERIOD_S - time.time() % PERIOD_S)


def lose_every_disk(cluster, slot_count=SLOT_COUNT):
    cluster.kill_nodes(*cluster.processes.keys() & cluster.workers)
    wait_for_next_period()
    cluster.add_workers(2, slot_count=slot_count)


def check_stamps(job, tasks):
    """Check that the results show one stamp for each task, and that the ledger has the outputs with those stamps."""
    lines = {line for text in job.read_outputs().values() for line in text.removesuffix(PADDING).splitlines()}
    stamps = dict(map(str.split, lines))
    assert len(stamps) == len(lines) == len(tasks)
    ledger, ancestries = job.read_ledger(), {}
    for task in tasks:
        ancestry = ancestries[task["id"]] = {task["id"]}.union(*map(ancestries.get, task["inputs"]))
        text = "".join(sorted(f"{each} {stamps[each]}\n" for each in ancestry)) + PADDING
        digest = compute_listing_digest([("output", sha256(text.encode()).digest(), False)])
        assert ledger[task["id"]]["digest"] == digest.hex(), task["id"]
    return stamps


def create_night(samples):
    """Each call, the joint step and each report waits at a barrier."""
    tasks = []
    for name in samples:
        tasks.append(create_dated_command(f"{name}-ingest", group=name))
        tasks.append(create_dated_command(f"{name}-align", inputs=[f"{name}-ingest"], group=name))
        tasks.append(create_dated_command(f"{name}-call", BARRIER, inputs=[f"{name}-align"], group=name))
    tasks.append(create_dated_command("joint", BARRIER, inputs=[f"{name}-call" for name in samples]))
    for name in samples:
        tasks.append(create_dated_command(f"{name}-select", inputs=[f"{name}-call", "joint"], group=name))
        tasks.append(create_dated_command(f"{name}-report", BARRIER, inputs=[f"{name}-select"], group=name))
    return tasks


def run_until_step_blocks(job, step, task_count, committed_count, verified_count):
    def is_blocked(report):
        executions = job.list_blocked_executions()
        release_executions([each for each in executions if not each.task_id.endswith(step)])
        counts = sum(each.task_id.endswith(step) for each in executions), report.committed_count, report.verified_count
        return counts == (2 * task_count, committed_count, verified_count)

    job.wait_while_running(is_blocked)


def test_night_survives_the_loss_of_every_disk_three_times(open_cluster):
    tasks = create_night(["a", "b", "c"])
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, tasks)
        run_until_step_blocks(job, "call", task_count=3, committed_count=0, verified_count=6)
        first_loss_stamp = time.time() // PERIOD_S
        lose_every_disk(cluster)
        run_until_step_blocks(job, "joint", task_count=1, committed_count=9, verified_count=0)
        second_loss_stamp = time.time() // PERIOD_S
        lose_every_disk(cluster)
        run_until_step_blocks(job, "report", task_count=3, committed_count=10, verified_count=3)
        job.stop_nodes(SIGKILL, *cluster.schedulers)
        lose_every_disk(cluster)
        cluster.start_nodes(*cluster.schedulers)

        job.run_to_end()

        stamps = check_stamps(job, tasks)
        assert all(first_loss_stamp < int(stamps[task["id"]]) <= second_loss_stamp for task in tasks[:9])
        assert list_suspected_workers(cluster) == []


def test_reused_output_is_replaced_after_the_loss_of_its_workers(open_cluster):
    tasks = [create_dated_command("source"), create_dated_command("stamp", inputs=["source"])]
    with open_cluster(worker_count=2) as cluster:
        job = SubmittedJob(cluster, [*tasks, create_dated_command("consumer", inputs=["stamp"])])
        job.run_to_end()
        tasks.append(create_dated_command("consumer", ": changed", inputs=["stamp"], cpus=2 * SLOT_COUNT))
        job.id = cluster.observer.submit(write_job_file(cluster.directory / "next.jsonl", tasks), reuse=[job.id])
        job.wait_while_running(lambda report: report.verified_count == 2)

        lose_every_disk(cluster, slot_count=2 * SLOT_COUNT)

        assert job.run_to_end().reused_count == 0
        check_stamps(job, tasks)
