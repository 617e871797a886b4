"""The simulated counterpart of forerun.client.submit.early_start."""

from math import ceil

from msgspec import msgpack

from forerun.job.format.spec import JobSettings, SourceTask
from forerun.messages.early_start import RENEWAL_INTERVAL_S, StartSources
from forerun.partition.state.specs import SpecTable


def start_sources(cluster, job, job_id, duration_s, scheduler="scheduler-0"):
    """Start the job's source tasks, and renew their leases for duration_s."""
    tasks = [
        SourceTask(SpecTable(graph).read_spec(task.index - graph.first_task), task.cpus, task.memory_mb)
        for task in job.tasks
        if not (task.inputs or task.program.is_command) and (graph := job.graphs[task.partition])
    ]
    cluster.early_jobs[job_id] = job
    cluster.nodes[scheduler].start_sources(StartSources(job_id, job.manifest.settings, tasks))
    for index in range(1, ceil(duration_s / RENEWAL_INTERVAL_S)):
        cluster.loop.call_later(
            index * RENEWAL_INTERVAL_S, lambda: cluster.nodes[scheduler].start_sources(StartSources(job_id))
        )


def draw_submission(cluster, rng, job, delay_s, interval_s):
    """Submit job after delay_s to interval_s. Before that, clients may start its sources, also under another id."""
    job_id = f"job-{rng.getrandbits(32)}"
    if (
        rng.random() < 0.3
        and not job.manifest.is_open
        and not msgpack.decode(job.manifest.settings, type=JobSettings).mounts
    ):
        delay_s = max(delay_s, rng.uniform(0, interval_s / 2))
        for early_id in rng.choices([job_id, f"{job_id}-abandoned"], [4, 1], k=rng.choice([1, 1, 2])):
            lead_s, scheduler = rng.uniform(0, delay_s), rng.choice(cluster.scheduler_names)
            cluster.loop.call_later(delay_s - lead_s, start_sources, cluster, job, early_id, lead_s, scheduler)
    cluster.loop.call_later(delay_s, cluster.sink.submit_job, job, job_id)
