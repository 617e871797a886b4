"""Building blocks of the scripted scenarios. Every check of the random runs applies to them too."""

from forerun.messages.worker import AUDIT, PRIMARY
from tests.simulation import internals
from tests.simulation.cluster import Cluster, ClusterOptions
from tests.simulation.jobs import make_synthetic
from tests.simulation.worker import WorkerOptions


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
