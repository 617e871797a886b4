"""Building blocks of the scripted scenarios. Every check of the random runs applies to them too."""

from forerun.messages.worker import AUDIT, PRIMARY
from tests.simulation import internals
from tests.simulation.cluster import COMPLETION_TIMEOUT_S, Cluster, ClusterOptions
from tests.simulation.jobs import BLOB_BYTES, Program, make_command, make_synthetic
from tests.simulation.turnover import drain_workers, replace_workers
from tests.simulation.worker import WorkerOptions

WIDE_CPUS = 8  # Such a task waits until add_wide_workers.


def make_workers(count, **options):
    """Return the options of count workers, each on its own host."""
    return [WorkerOptions(host=f"host-{index}", **options) for index in range(count)]


def start_cluster(workers=None, **options):
    """Return a cluster whose nodes are all connected. The default is four workers with two slots each."""
    cluster = Cluster(ClusterOptions(workers=tuple(workers or make_workers(4)), **options))
    cluster.run_for(0.1)
    return cluster


def make_tasks(prefix, count, inputs=(), **fields):
    return [make_synthetic(f"{prefix}-{index}", inputs, **fields) for index in range(count)]


def wait_for_dispatch(cluster, task):
    """Return the names of the latest attempt's worker and auditor, once both have received their execution."""
    cluster.run_until(lambda: task.attempts and len(task.attempts[-1].executions) == 2)
    names = [task.attempts[-1].executions[role].worker.name for role in (PRIMARY, AUDIT)]
    cluster.run_for(2 * cluster.network.mean_delay_s)
    return names


def wait_for_output(cluster, task):
    cluster.run_until(lambda: task.attempts and task.attempts[-1].primary_digests)


def wait_for_commit(cluster, task):
    cluster.run_until(lambda: task.committed_attempt)


def lose_all_blobs(cluster):
    for worker in cluster.list_workers():
        cluster.lose_blobs(worker)


def get_owner_name(job, task_id):
    return job.owners[job[task_id].partition].scheduler


def count_attempts(job):
    return {task.id: len(task.attempts) for task in job.tasks}


def count_running_executions(cluster):
    return sum(len(internals.list_running_executions(worker.slots)) for worker in cluster.list_workers())


def sum_counter(job, name):
    """Return the total of a field of Counters, as the sink holds it."""
    return sum(getattr(summary.counters, name) for summary in job.summaries)


def finish_job(cluster, job, expected_state="succeeded"):
    """Run every job to its end. Returns the simulated seconds from job's submission to its end."""
    cluster.run_until(lambda: not job.is_running, timeout_s=1000)
    elapsed_s = cluster.loop.now - job.record.submitted_at
    cluster.finish_jobs()
    assert job.record.state == expected_state, job.get_failures()
    return elapsed_s


def wait_for_rows(cluster, tasks, timeout_s=COMPLETION_TIMEOUT_S):
    """Run until the log has a revocable or committed row of each task."""
    cluster.run_until(lambda: all(task.logged_attempt for task in tasks), timeout_s)


def add_wide_workers(cluster):
    for host in "wide-0", "wide-1":
        cluster.add_worker(WorkerOptions(host, WIDE_CPUS))


def drain_all(cluster):
    workers = cluster.list_workers()
    drain_workers(cluster, workers, timeout_s=1000)
    cluster.run_until(lambda: not any(worker.is_alive for worker in workers), timeout_s=30)


def list_checkpoints(cluster, job):
    return sorted(job.attempts[key].task.id for store in cluster.checkpoint_stores for _, key in store.entries)


def lose_all_checkpoints(cluster):
    for store in cluster.checkpoint_stores:
        store.drop_entries(list(store.entries))


def finish_on_new_workers(cluster, job):
    replace_workers(cluster, cluster.list_workers())
    add_wide_workers(cluster)
    finish_job(cluster, job)


def make_stamped(task_id, inputs=(), output_bytes=BLOB_BYTES, duration_s=0.1, **fields):
    """Return a command that writes the time, so that no recomputation reproduces its output."""
    program = Program(duration_s=duration_s, output_bytes=output_bytes, is_stamped=True)
    return make_command(task_id, inputs, program, **fields)


def make_wide_consumer(*inputs, **fields):
    return make_command("consumer", inputs, Program(), cpus=WIDE_CPUS, **fields)


def list_replaced(job):
    """Return the tasks of which several attempts have been verified."""
    return sorted(task.id for task in job.tasks if sum(each.is_verified for each in task.attempts) > 1)


def list_recomputed(job):
    return sorted(task.id for task in job.tasks if task.recomputation_count)


def list_stored(job):
    """Return the unpublished tasks that have been in a cut."""
    return sorted(job.tasks[index].id for log in job.logs for batch in log for index in batch.stored)


def describe_waits(cluster):
    """A status is built every second, and one that needs the stores' free space makes the next one have it."""
    for _ in range(2):
        cluster.run_for(1)
        partitions = [each for scheduler in cluster.list_schedulers() for each in scheduler.get_status().partitions]
    return " ".join(reason for partition in partitions for reason in partition.wait_reasons)
