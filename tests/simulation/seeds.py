"""Turns a seed into one run: a random cluster and random jobs, faults, and then completion without faults."""

from dataclasses import replace
from functools import partial
from math import inf
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from tests.simulation import internals
from tests.simulation.appends import submit_and_append
from tests.simulation.cluster import Cluster, ClusterOptions
from tests.simulation.combinations import draw_job_with_sources, schedule_changes
from tests.simulation.early_start import draw_submission
from tests.simulation.faults import RandomFaults, find_largest_pair
from tests.simulation.graphs import UNFIT_CPUS, draw_job, draw_layout
from tests.simulation.jobs import BLOB_BYTES, Behavior, list_blobs
from tests.simulation.nights import make_night
from tests.simulation.omission_checks import lacks_evidence_to_omit
from tests.simulation.reuse import draw_changes, submit_with_reuse
from tests.simulation.violations import require
from tests.simulation.waste_checks import check_execution_count
from tests.simulation.worker import WorkerOptions

LONG_NIGHT_INTERVAL_S = 25
FIRST_OPEN_SEED = 10**9
FIRST_COMBINED_SEED = 10**12


def run_seed(seed, is_tracing=False):
    """Return the cluster at the end of the run, or raise ViolationError or an error of the production code.

    From FIRST_OPEN_SEED on, most jobs are open ones. From FIRST_COMBINED_SEED on, they have sources and change pins.
    """
    rng = Random(seed)
    turnover_rng = Random(f"turnover {seed}")
    options = _draw_disks(turnover_rng, _draw_cluster_options(rng))
    limit_rate = rng.choice([0, 0.5])
    limit_names = [name for name in internals.SMALL_LIMITS if rng.random() < limit_rate]
    limit_names += internals.MANY_JOB_LIMITS if Random(f"many jobs {seed}").random() < limit_rate else ()
    limit_names += internals.SLICE_LIMITS if Random(f"slices {seed}").random() < limit_rate else ()
    with internals.reduce_limits(limit_names):
        cluster = Cluster(options, rng.getrandbits(64), is_tracing)
        cluster.loop.trace_event(options, "with reduced", limit_names)
        _draw_stores(Random(f"stores {seed}"), cluster.sink)
        feature_rng, open_rng = Random(f"features {seed}"), Random(f"open {seed}")

        def draw_is_open():
            return seed >= FIRST_OPEN_SEED and open_rng.random() < 0.8

        cluster.sink.submit_job = partial(submit_and_append, cluster, open_rng, cluster.sink.submit_job)
        if seed >= FIRST_COMBINED_SEED:
            with TemporaryDirectory() as directory:
                _run_combined_nights(cluster, rng, Path(directory))
            return cluster
        has_faults = _run_with_faults(
            cluster, rng, turnover_rng, partial(_submit_new_jobs, draw_is_open, feature_rng, Random(f"early {seed}"))
        )
        _run_to_completion(cluster, has_faults)
        jobs = [feature_rng.choice(list(cluster.sink.jobs.values()))]
        for _ in range(feature_rng.choice([0, 0, 0, 1, 1, 3])):
            for name in list(cluster.nodes):
                cluster.start_node(name)
            has_faults |= _run_with_faults(cluster, rng, turnover_rng, partial(_submit_next_night, draw_is_open, jobs))
            _run_to_completion(cluster, has_faults)
        if (night_rng := Random(f"long night {seed}")).random() < 0.08:
            _run_long_night(cluster, night_rng, has_faults)
        elif (skip_rng := Random(f"skips {seed}")).random() < 0.25:
            _run_nights_with_skips(cluster, skip_rng, has_faults, draw_is_open)
    return cluster


def _run_combined_nights(cluster, rng, directory):
    """Each later night reuses earlier ones."""
    jobs, change_ends = [], []

    def draw_is_open():
        return rng.random() < 0.4

    def submit_night(cluster, rng, is_slow, interval_s):
        if jobs:
            _submit_next_night(draw_is_open, jobs, cluster, rng, is_slow, interval_s)
        else:
            max_cpus = cluster.worker_options[find_largest_pair(cluster.worker_options)[0]].slots
            jobs.append(draw_job_with_sources(rng, directory, max_cpus, is_slow, draw_is_open()))
            cluster.sink.submit_job(jobs[0])
        change_ends.append(schedule_changes(cluster, rng, jobs[-1], interval_s))
        RandomFaults(cluster).schedule_disk_losses(rng, interval_s)

    for _ in range(rng.choice([2, 2, 3])):
        for name in list(cluster.nodes):
            cluster.start_node(name)
        _run_with_faults(cluster, rng, rng, submit_night)
        cluster.run_for(max(change_ends[-1] - cluster.loop.now, 0) + 0.001)
        _run_to_completion(cluster, has_faults=True)


def _draw_stores(rng, sink):
    """Some stores copy slowly. Some have space for each output once: they refuse cuts, but every job can finish."""

    def submit_job(job, *arguments, submit_job=sink.submit_job):
        outputs = (task.program.compute_output(task.id, []) for task in job.tasks)
        files = (file for output in outputs if list_blobs(output) for file in output.files)
        sink.storage.capacity_bytes += sum(file.size for file in files if file.data is None)
        submit_job(job, *arguments)

    sink.storage.bytes_per_s = rng.choice([inf, 50, 4]) * BLOB_BYTES
    if rng.random() < 0.3:
        sink.storage.capacity_bytes, sink.submit_job = 0, submit_job


def _run_nights_with_skips(cluster, rng, has_faults, draw_is_open):
    jobs = []

    def submit_first_night(cluster, rng, is_slow, _interval_s):
        max_cpus = cluster.worker_options[find_largest_pair(cluster.worker_options)[0]].slots
        jobs.append(draw_job(rng, rng, max_cpus, is_slow, has_skips=True, is_open=draw_is_open()))
        cluster.sink.submit_job(jobs[0])

    for submit_jobs in [submit_first_night, *[partial(_submit_next_night, draw_is_open, jobs)] * rng.choice([0, 1])]:
        for name in list(cluster.nodes):
            cluster.start_node(name)
        has_faults |= _run_with_faults(cluster, rng, rng, submit_jobs)
        _run_to_completion(cluster, has_faults)
    cluster.counts.update(skips=sum(each.counters.skipped_count for job in jobs for each in job.summaries))


def _run_long_night(cluster, rng, had_faults):
    """Its heavy-tailed tasks are long enough for the checks of wasted work."""
    for name in list(cluster.nodes):
        cluster.start_node(name)
    job = draw_layout(rng, make_night(rng.randint(1, 4), rng.choice([5, 15]), rng.getrandbits(32)))
    slowdown = max(options.slowdown for options in cluster.worker_options.values())
    cluster.longest_execution_s = slowdown * max(line["synthetic"]["sleep_ms"] for line in job.lines) / 1000
    cluster.sink.submit_job(job)
    faults, fault_count = RandomFaults(cluster), rng.choice([0, 2, 4, 8, 16])
    faults.schedule_faults(fault_count, LONG_NIGHT_INTERVAL_S)
    cluster.run_for(max(faults.ends_at - cluster.loop.now, 0) + 0.001)
    _run_to_completion(cluster, had_faults or fault_count > 0)
    if not (had_faults or fault_count):
        check_execution_count(cluster, job)


def _draw_cluster_options(rng):
    host_count = rng.choice([2, 2, 3, 100, 100])
    slot_counts = rng.choice([[1], [2], [1, 2, 4], [4, 8]])
    workers = [
        WorkerOptions(f"host-{rng.randrange(host_count)}", rng.choice(slot_counts), rng.choice([1000, 1000, 4000]))
        for _ in range(rng.choices([2, 3, 4, 5, 8, 20], [20, 30, 25, 14, 10, 1])[0])
    ]
    if workers[0].host == workers[1].host:
        workers[1] = replace(workers[1], host="host-1" if workers[0].host == "host-0" else "host-0")
    if rng.random() < 0.15:
        workers[0] = replace(workers[0], corrupt_rate=rng.choice([0.2, 1]))
    if rng.random() < 0.15:
        workers[-1] = replace(workers[-1], slowdown=rng.choice([3, 10]))
    return ClusterOptions(
        scheduler_count=rng.choice([1, 2, 2, 2, 3, 4]),
        workers=tuple(workers),
        network_delay_s=rng.choice([0.0002, 0.002, 0.02]),
        sink_delay_s=rng.choice([0.001, 0.005, 0.04]),
        tick_interval_s=rng.choices([ClusterOptions.tick_interval_s, 0.1, 0.26], [1, 3, 12])[0],
        step_delay_s=rng.choice([0, 0.001, 0.01]),
    )


def _draw_disks(rng, options):
    budgets = rng.choices([[inf], [3], [8], [3, inf]], [17, 1, 1, 1])[0]
    return replace(
        options,
        workers=tuple(replace(worker, max_blob_count=rng.choice(budgets)) for worker in options.workers),
        checkpoint_capacities=tuple(rng.choices([0, 2 * BLOB_BYTES, 1 << 40], [1, 1, 3], k=3)),
    )


def _submit_new_jobs(draw_is_open, feature_rng, early_rng, cluster, rng, is_slow, interval_s):
    max_cpus = cluster.worker_options[find_largest_pair(cluster.worker_options)[0]].slots
    for index in range(rng.choice([1, 1, 1, 1, 2, 3])):
        delay_s = rng.uniform(0, interval_s) if index else 0
        job = draw_job(rng, feature_rng, max_cpus, is_slow, is_open=draw_is_open())
        job.priority = Random(job.manifest.content_digest).choice([0, 0, 1, -1])
        draw_submission(cluster, early_rng, job, delay_s, interval_s)


def _submit_next_night(draw_is_open, jobs, cluster, rng, _is_slow, interval_s):
    """Submit a variant of one of jobs that reuses some of them, and add it to jobs.

    One of those may have been cancelled midway, so that it has revocable rows. It is retried beside the new job.
    """
    lines, sources = rng.choice(jobs).lines, rng.sample(jobs, rng.randint(1, len(jobs)))
    if rng.random() < 0.3:
        cluster.sink.submit_job(cancelled := draw_layout(rng, lines, day=len(jobs)))
        cluster.run_for(rng.uniform(0, interval_s))
        cluster.sink.cancel_job(cancelled)
        cluster.counts["faults"] += 1
        cluster.loop.call_later(rng.uniform(0, interval_s), cluster.sink.retry_job, cancelled)
        jobs.append(cancelled)
        sources = rng.choice([[cancelled], [cancelled, *sources]])
    options = rng.choices([{}, {"tools": b"v2"}, {"environment": {"MODE": "strict"}}], [18, 1, 1])[0]
    job = draw_layout(rng, draw_changes(rng, lines), draw_is_open(), day=len(jobs), **options)
    submit_with_reuse(cluster, job, sources, rng.choice([0, 0.5, 0.9, 1]))
    jobs.append(job)


def _run_with_faults(cluster, rng, turnover_rng, submit_jobs):
    """Returns whether any node, link or job was disturbed."""
    is_slow = rng.random() < 0.2
    interval_s = rng.choice([1, 3, 8] if is_slow else [0.15, 0.3, 1, 3])
    cluster.sink.hides_successes = rng.random() < 0.5
    cluster.run_for(rng.choice([0, 0.1]))
    submit_jobs(cluster, rng, is_slow, interval_s)
    faults = RandomFaults(cluster)
    faults.schedule_faults(rng.choice([0, 1, 2, 4, 4, 8, 16]), interval_s)
    if turnover_rng.random() < 0.15:
        faults.schedule_turnover(turnover_rng, interval_s)
    if turnover_rng.random() < 0.25:
        faults.schedule_disk_losses(turnover_rng, interval_s)
    cluster.run_for(interval_s)
    for scheduler in cluster.list_schedulers():
        scheduler.get_status()  # Must not raise in any state.
    cluster.run_for(max(faults.ends_at - cluster.loop.now, 0) + 0.001)
    corrupting = [name for name, options in cluster.worker_options.items() if options.corrupt_rate]
    for name in corrupting:
        cluster.worker_options[name] = replace(cluster.worker_options[name], corrupt_rate=0)
        cluster.restart_node(name)
    return bool(corrupting or cluster.counts["faults"])


def _run_to_completion(cluster, has_faults):
    if any(task.cpus == UNFIT_CPUS for job in cluster.sink.jobs.values() for task in job.tasks):
        for name in "large-0", "large-1":
            cluster.worker_options[name] = WorkerOptions(name, UNFIT_CPUS)
            cluster.start_node(name)
    cluster.wait_for_jobs()
    cluster.wait_for_cleanup(partial(_find_partition_leaks, cluster))
    cluster.sink.reveal_successes()
    for job in cluster.sink.jobs.values():
        if _list_avoidable_failures(job):
            cluster.sink.retry_job(job)
    cluster.finish_jobs()
    for job in cluster.sink.jobs.values():
        require(
            job.record.state != "cancelled" and not _list_avoidable_failures(job),
            "P5",
            "{} ends with {}",
            job.record,
            job.get_failures(),
        )
    if not (has_faults or cluster.counts["job retries"]):
        redone = {name: cluster.counts[name] for name in ("takeovers", "recomputations", "checkpoints")}
        redone["takeovers"] -= cluster.counts["spread partitions"]
        redone["recomputations"] -= (gone_count := cluster.counts["recomputations of reused results"])
        if gone_count or min(each.max_blob_count for each in cluster.options.workers) < inf:
            del redone["checkpoints"]
        require(not any(redone.values()), "needless recovery", "a run without faults has {}", redone)


def _list_avoidable_failures(job):
    failed_tasks = [job.tasks[each.task] for each in job.list_failures() if not lacks_evidence_to_omit(job, each)]
    behaviors = Behavior.ALWAYS_FAILS, Behavior.NEVER_AGREES
    return [task for task in failed_tasks if task.program.behavior not in behaviors and not task.is_omitted_by_commit]


def _find_partition_leaks(cluster):
    """Outputs must be freed when their consumers commit, and not only when the schedulers see the job end."""
    for job_key, job in cluster.sink.jobs.items():
        if job_key not in cluster.sink.hidden_successes:
            continue
        kept_tasks = {job[task_id].index for task_id in job.kept_ids}
        for scheduler in cluster.list_schedulers():
            for key, lineage in scheduler.checker.lineages.items():
                if lineage.job is job:
                    yield f"partition {key}", internals.find_partition_leaks(lineage.partition, kept_tasks)
        for worker in cluster.list_workers():
            yield f"results of job {job_key} on {worker.name}", internals.list_retained_results(worker.slots, job_key)
            yield (
                f"holds of job {job_key} on {worker.name}",
                [
                    key
                    for key in worker.executor.holds
                    if key[0] == job_key and not (key[2] in kept_tasks and key[1] == job.tasks[key[2]].partition)
                ],
            )
