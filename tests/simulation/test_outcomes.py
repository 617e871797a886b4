"""Decisions that were made before a revocation, an error or a failover, and are applied after it."""

import pytest

from forerun.scheduler.sink_writes import MAX_APPENDS_IN_FLIGHT
from tests.simulation.jobs import BLOB_BYTES, Behavior, Job, Program, make_command, make_synthetic
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    WIDE_CPUS,
    add_wide_workers,
    finish_job,
    get_owner_name,
    lose_all_blobs,
    lose_all_checkpoints,
    make_stamped,
    make_wide_consumer,
    start_cluster,
    sum_counter,
    wait_for_rows,
)


def declare_source(path):
    path.write_text(path.name)
    return {path.name: {"path": str(path), "in_place": True}}


@pytest.mark.parametrize("max_failed_inputs", [0, 1])
@pytest.mark.parametrize("has_independent_task", [False, True])
def test_undecided_task_whose_input_fails_has_one_outcome(tmp_path, has_independent_task, max_failed_inputs):
    failing, cluster = Program(Behavior.ALWAYS_FAILS), start_cluster(tick_interval_s=0.1)
    lines = [
        make_stamped("s1/align", files=declare_source(source := tmp_path / "reads")),
        make_command("s1/call", ["s1/align"], failing, max_failed_inputs=max_failed_inputs),
        make_wide_consumer("s1/align"),
        make_stamped("s2/align", duration_s=40, cpus=WIDE_CPUS),
        make_command("s2/call", ["s2/align"], failing),
        *[make_stamped("other", duration_s=100)] * has_independent_task,
    ]
    job = cluster.submit_job(lines)
    cluster.run_for(5)
    assert job["s1/call"].attempts and not job.get_failures() and not job["s1/align"].committed_attempt

    source.unlink()
    lose_all_blobs(cluster)
    lose_all_checkpoints(cluster)
    add_wide_workers(cluster)

    finish_job(cluster, job, "failed")
    assert job.get_failures().keys() == {"s1/align", "s2/call", *["s1/call"] * max_failed_inputs}
    assert not has_independent_task or job["other"].committed_attempt


def submit_pairs_again(tmp_path, lacking_count):
    """Only tumour has a source. normal is certain to be reused, and commits without its bytes."""
    cluster, lines = start_cluster(), []
    for name in "s1", "s2", "s3":
        lines += [make_stamped(f"{name}/normal"), make_stamped(f"{name}/tumour", files=declare_source(tmp_path / name))]
        lines.append(make_stamped(f"{name}/call", [f"{name}/normal", f"{name}/tumour"], output_bytes=32))
    finish_job(cluster, first := cluster.submit_job(lines))
    cluster.workers_without_sources.update(list(cluster.worker_options)[:lacking_count])
    submit_with_reuse(cluster, job := Job(lines, day=1), [first], cached_fraction=0)
    return cluster, job


def test_source_that_two_workers_cannot_read_is_hashed_by_another(tmp_path):
    cluster, job = submit_pairs_again(tmp_path, lacking_count=3)

    finish_job(cluster, job)

    assert sum_counter(job, "reused_count") == len(job.tasks)


def test_source_that_no_worker_can_read_fails_its_task_until_a_retry(tmp_path):
    cluster, job = submit_pairs_again(tmp_path, lacking_count=4)
    finish_job(cluster, job, "failed")
    assert job.get_failures() == {f"{name}/tumour": f"{tmp_path / name} does not exist" for name in ("s1", "s2", "s3")}

    cluster.workers_without_sources.remove("worker-0")
    cluster.sink.retry_job(job)

    finish_job(cluster, job)
    assert sum_counter(job, "reused_count") == len(job.tasks)


def test_source_of_a_restored_row_is_not_hashed_again(tmp_path):
    """The hash would take the place of the row's recomputation."""
    cluster, align = start_cluster(), make_stamped("align", files=declare_source(tmp_path / "reads"))
    finish_job(cluster, first := cluster.submit_job([align, make_stamped("call", ["align"])]))
    submit_with_reuse(cluster, job := Job([align, make_wide_consumer("align")], day=1), [first])
    wait_for_rows(cluster, [job["align"]])
    cluster.sink.cancel_job(job)
    hash_count = cluster.counts["hashes of sources"]

    cluster.sink.retry_job(job)
    cluster.run_for(5)

    assert cluster.counts["hashes of sources"] == hash_count > 0


def test_summary_of_a_new_owner_counts_the_rows_whose_remote_inputs_it_has_yet_to_learn():
    cluster = start_cluster(scheduler_count=2)
    lines = [make_stamped("index"), make_stamped("align", ["index"]), make_wide_consumer("align")]
    job = cluster.submit_job(lines, partitions=[0, 1, 1])
    wait_for_rows(cluster, [job["align"]])

    cluster.network.cut_links([(get_owner_name(job, "index"), get_owner_name(job, "align"))], 3)
    cluster.restart_node(get_owner_name(job, "align"))
    cluster.run_until(lambda: job.logs[1][-1].adoption_epoch)

    assert job.summaries[1].verified_count == 1


def test_queued_task_waits_for_the_audit_of_a_replaced_input_if_speculation_is_off():
    cluster, licence = start_cluster(tick_interval_s=0.1), {"resources": {"licence": 2}}
    lines = [
        make_stamped("align", audit_delay_ms=6000),
        make_wide_consumer("align"),
        make_command("call", ["align"], Program(output_bytes=BLOB_BYTES), **licence),
        make_command("holder", [], Program(duration_s=4), **licence),
    ]
    job = cluster.submit_job(lines, speculation=False, limits={"licence": 2})
    wait_for_rows(cluster, [job["align"]])
    assert not job["call"].attempts

    lose_all_blobs(cluster)
    lose_all_checkpoints(cluster)
    add_wide_workers(cluster)

    finish_job(cluster, job)
    assert len(job["call"].attempts) == 1 and len(job["align"].attempts) == 2


@pytest.mark.parametrize("has_candidate", [False, True], ids=["new sample", "edited sample"])
def test_reused_sample_is_released_while_another_one_runs(has_candidate):
    """The bytes of s1/call are gone, and the cohort step may need them."""

    def make_night(durations_s):
        lines = []
        for name, duration_s in durations_s.items():
            lines.append(
                make_command(f"{name}/call", [], Program(duration_s=duration_s, output_bytes=BLOB_BYTES), group=name)
            )
            lines.append(make_command(f"{name}/report", [f"{name}/call"], Program(), group=name))
        return [*lines, make_command("cohort", [f"{name}/call" for name in durations_s], Program())]

    cluster = start_cluster(tick_interval_s=0.1)
    finish_job(
        cluster, first := cluster.submit_job(make_night({"s1": 0.1} | {"s2": 0.1} if has_candidate else {"s1": 0.1}))
    )
    submit_with_reuse(cluster, job := Job(make_night({"s1": 0.1, "s2": 100}), day=1), [first], cached_fraction=0)

    cluster.run_until(lambda: job["s1/report"].committed_attempt, timeout_s=30)

    finish_job(cluster, job)
    assert job["s1/report"].committed_attempt.origin is first


def test_entries_that_the_stores_keep_refusing_delay_no_other_job_for_long():
    cluster = start_cluster(tick_interval_s=0.1)
    (scheduler,) = cluster.list_schedulers()
    scheduler.append_delay_s = 1000
    for _ in range(MAX_APPENDS_IN_FLIGHT):
        cluster.submit_job([make_synthetic("waits-for-space")])
    cluster.run_for(1)
    scheduler.append_delay_s = 0

    job = cluster.submit_job([make_synthetic("frees-space")])

    cluster.run_until(lambda: job.record.state == "succeeded", timeout_s=10)
