"""The client of an open job: it appends at random times, retries failed tasks, and closes."""

MAX_DELAYS_S = [0, 0.01, 0.1, 1, 4]
RETRY_INTERVAL_S = 0.3


def submit_and_append(cluster, rng, submit_job, job, *arguments):
    submit_job(job, *arguments)
    if job.record.is_open:
        max_delay_s = rng.choice(MAX_DELAYS_S)
        cluster.loop.call_later(rng.uniform(0, max_delay_s), _continue_job, cluster, rng, job, max_delay_s)


def _continue_job(cluster, rng, job, max_delay_s):
    sink, delay_s = cluster.sink, rng.uniform(0, max_delay_s)
    if job.is_running and rng.random() < 0.5:
        sink.retry_job(job)
    if job.record.append_count + 1 == len(job.submissions):
        return sink.close_job(job)
    if not sink.append_tasks(job):
        delay_s += RETRY_INTERVAL_S
    cluster.loop.call_later(delay_s, _continue_job, cluster, rng, job, max_delay_s)
