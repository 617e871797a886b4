"""Jobs whose results and cuts do not fit the stores. No cut is ever evicted, so they wait or copy less."""

import pytest

from tests.simulation.jobs import BLOB_BYTES, Job
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    WIDE_CPUS,
    add_wide_workers,
    describe_waits,
    finish_job,
    list_replaced,
    list_stored,
    make_stamped,
    start_cluster,
    wait_for_commit,
)
from tests.simulation.turnover import replace_workers


def start_small_stores(blob_count):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1, checkpoint_capacities=(0, 0, 0))
    cluster.sink.storage.capacity_bytes = blob_count * BLOB_BYTES
    return cluster


def make_join(name, sample_count, **join_fields):
    """Each sample's output is in a cut until the join, whose result is inline, has committed."""
    lines = [make_stamped(f"{name}{index}/call", duration_s=1, group=f"{name}{index}") for index in range(sample_count)]
    return [*lines, make_stamped("join", [line["id"] for line in lines], 32, **join_fields)]


@pytest.mark.parametrize("partitions", [None, [0, 0, 1]], ids=["result", "crossing edges"])
@pytest.mark.parametrize("loses_workers", [False, True])
def test_job_says_that_it_waits_for_space_and_continues_when_it_is_added(loses_workers, partitions):
    cluster = start_small_stores(1)
    lines = [make_stamped("a"), make_stamped("b"), make_stamped("result", ["a", "b"], 32 if partitions else 2 << 20)]
    job = cluster.submit_job(lines, partitions=partitions)
    cluster.run_for(30)
    assert job.is_running and "space" in describe_waits(cluster)
    if loses_workers:
        replace_workers(cluster, cluster.list_workers())

    cluster.sink.storage.capacity_bytes = 2 * BLOB_BYTES

    finish_job(cluster, job)
    assert loses_workers or not list_replaced(job)


@pytest.mark.parametrize("blob_count", [0, 4, 8])
def test_cuts_that_do_not_fit_commit_with_their_consumers(blob_count):
    job = (cluster := start_small_stores(blob_count)).submit_job(make_join("s", 12))

    assert finish_job(cluster, job) < 10
    assert len(list_stored(job)) == blob_count // 2


def test_commit_is_not_merged_beyond_the_limit_on_its_files(monkeypatch):
    monkeypatch.setattr("forerun.partition.commit.pending.MAX_BATCH_FILES", 16)  # One command fills an entry.
    job = (cluster := start_small_stores(4)).submit_job(make_join("s", 24))
    cluster.run_for(30)
    assert job.is_running and "space" in describe_waits(cluster)

    cluster.sink.storage.capacity_bytes = 24 * BLOB_BYTES

    finish_job(cluster, job)


@pytest.mark.parametrize("is_exported", [False, True], ids=["result", "cut"])
def test_task_whose_output_can_never_fit_fails_with_the_cause(is_exported):
    (cluster := start_small_stores(4)).sink.storage.max_blob_bytes = 4 * BLOB_BYTES
    lines = [make_stamped("huge", output_bytes=5 * BLOB_BYTES), make_stamped("other")]
    lines += [make_stamped("consumer", ["huge"], 32)] * is_exported
    job = cluster.submit_job(lines, partitions=[0, 0, 1] if is_exported else None)

    finish_job(cluster, job, "failed")

    assert job.get_failures() == {"huge": "the file exceeds the stores' disks"}
    assert job["other"].committed_attempt


def test_intermediate_that_can_never_fit_commits_with_its_consumer():
    (cluster := start_small_stores(4)).sink.storage.max_blob_bytes = 4 * BLOB_BYTES
    huge = make_stamped("huge", output_bytes=5 * BLOB_BYTES, group="s0")

    finish_job(cluster, cluster.submit_job([huge, make_stamped("consumer", ["huge"], duration_s=20)]))


def make_large_result(report_s=0.1, **fields):
    """`call` needs all the space of the stores, and `align` is read before and after it."""
    call = make_stamped("call", ["align"], 5 * BLOB_BYTES, 10, publish=True, **fields)
    return [make_stamped("align", **fields), call, make_stamped("report", ["align", "call"], 32, report_s, **fields)]


@pytest.mark.parametrize("report_s", [0.1, 30])
@pytest.mark.parametrize("is_reused", [False, True])
@pytest.mark.parametrize("keeps_one_holder", [False, True])
def test_result_does_not_wait_for_an_intermediate_whose_consumer_waits_for_it(keeps_one_holder, is_reused, report_s):
    cluster, job = start_small_stores(5), Job(make_large_result(report_s, group="s0"), day=1)
    if is_reused:
        first = cluster.submit_job([job.lines[0], make_stamped("call", ["align"], 32, group="s0")])
        finish_job(cluster, first)
        submit_with_reuse(cluster, job, [first])
    else:
        cluster.sink.submit_job(job)
    cluster.run_for(5)
    if keeps_one_holder:
        replace_workers(cluster, cluster.list_workers()[1:])

    finish_job(cluster, job)


def test_result_gets_the_space_of_a_copy_that_its_owner_never_logs():
    """The cut of `s0` is copied only in part, and then commits with its consumer."""
    cluster = start_small_stores(4)
    lines = [make_stamped("trim", group="s0"), make_stamped("small", ["trim"], group="s0")]
    lines.append(make_stamped("large", ["trim"], 3 * BLOB_BYTES, 1, group="s0"))
    job = cluster.submit_job([*lines, make_stamped("result", ["small", "large"], 4 * BLOB_BYTES, duration_s=5)])

    assert finish_job(cluster, job) < 30
    assert (cluster.counts["copied cut bytes"], list_stored(job)) == (BLOB_BYTES, [])


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_result_beside_the_cut_of_another_job_says_so_and_commits_when_that_ends(is_cancelled):
    cluster = start_small_stores(4)
    other = cluster.submit_job(make_join("s", 2, cpus=WIDE_CPUS))
    wait_for_commit(cluster, other["s1/call"])
    if is_cancelled:
        cluster.sink.cancel_job(other)
    job = cluster.submit_job([make_stamped("result", output_bytes=3 * BLOB_BYTES)])
    cluster.run_for(30)
    assert job.is_running and "space" in describe_waits(cluster)

    cluster.sink.retry_job(other)
    add_wide_workers(cluster)

    finish_job(cluster, job)
    assert other.record.state == "succeeded"


@pytest.mark.parametrize("job_count", [2, 3])
@pytest.mark.parametrize("sample_count", [6, 8])
@pytest.mark.parametrize("is_split", [False, True], ids=["one partition", "crossing edges"])
def test_jobs_that_fit_one_at_a_time_never_deadlock(is_split, sample_count, job_count):
    cluster = start_small_stores(12)
    partitions = [0] * sample_count + [1] if is_split else None
    jobs = [cluster.submit_job(make_join(name, sample_count), partitions=partitions) for name in "xyz"[:job_count]]

    cluster.finish_jobs()

    assert {job.record.state for job in jobs} == {"succeeded"}


def test_job_that_waits_for_space_names_the_other_running_jobs():
    cluster = start_small_stores(1)
    holder = cluster.submit_job([make_stamped("a"), make_stamped("wide", ["a"], 32, cpus=WIDE_CPUS)], partitions=[0, 1])
    wait_for_commit(cluster, holder["a"])
    cluster.submit_job([make_stamped("b"), make_stamped("result", ["b"], 32)], partitions=[0, 1])

    cluster.run_for(30)

    assert f"shared with these running jobs: {holder.record.id!r}." in describe_waits(cluster)


def test_result_that_frees_cuts_passes_those_that_wait_for_space():
    cluster, lines = start_small_stores(100), make_join("s", 8, cpus=WIDE_CPUS)
    lines[-1] = make_stamped("join", lines[-1]["inputs"], BLOB_BYTES // 4, cpus=WIDE_CPUS)
    lines += [make_stamped(f"result{index}", [], 3 * BLOB_BYTES // 2, duration_s=30 + 2 * index) for index in range(5)]
    job = cluster.submit_job(lines)
    wait_for_commit(cluster, job["s7/call"])
    cluster.run_for(1)
    cluster.sink.storage.capacity_bytes = 9 * BLOB_BYTES
    cluster.run_for(100)
    assert len(list_stored(job)) == 8 and not job["result0"].committed_attempt

    add_wide_workers(cluster)

    cluster.run_until(lambda: job.record.state == "succeeded")
