from msgspec.structs import replace

from forerun.client.status.report import Rollback, TagBytes, build_report
from forerun.messages.status import PartitionStatus, SchedulerStatus
from forerun.sink.records import Counters, JobRecord, PartitionSummary, RollbackStats

JOB = JobRecord("job", 7, "name", b"", b"", 1000, 2, True, "running", 1, submit_s=0.5, submitted_at=100.0)


def create_status(epoch, running_count, execution_count, job_key=JOB.key):
    partition = PartitionStatus(job_key, 0, epoch, 0, 0, running_count, 0, 999, Counters(execution_count), [], None)
    return SchedulerStatus(f"scheduler-{epoch}", [partition], [], [], 0)


def test_shares_of_one_rollback_add_up():
    first = Counters(tag_size_counts={8: 50, 16: 49}, rollbacks=[RollbackStats(1, 6, 1, 10, 1, 5), RollbackStats(2, 9)])
    second = Counters(tag_size_counts={24: 1, 64: 0}, rollbacks=[RollbackStats(1, 6, 2, 20, 0, 7)])
    summaries = [PartitionSummary(committed_at=103, counters=first), PartitionSummary(counters=second)]

    report = build_report(JOB, summaries, [])

    assert report.largest_rollback == Rollback(12, 3, 30, 1, 7)
    assert report.tag_bytes == TagBytes(8, 16, 24)
    assert report.makespan_s == 3


def test_only_the_latest_epoch_counts_and_only_the_sink_commits():
    summaries = [PartitionSummary(5, counters=Counters(10)), PartitionSummary(3, counters=Counters(6))]
    schedulers = [create_status(2, 4, 20), create_status(1, 50, 90), create_status(3, 60, 70, job_key=8)]

    report = build_report(JOB, summaries, schedulers)

    assert (report.committed_count, report.running_count, report.execution_count) == (8, 4, 26)
    assert report.wait_reasons == ["No scheduler that answers has loaded partition 1."]
    assert build_report(JOB, summaries, [create_status(2, 0, 0)]).execution_count == 16
    assert build_report(replace(JOB, state="cancelled"), summaries, schedulers).running_count == 0


def test_job_that_no_scheduler_loads_for_lack_of_workers_says_so():
    def list_reasons(*workers):
        return build_report(JOB, [PartitionSummary()], [SchedulerStatus("s", [], list(workers), [], 0)]).wait_reasons

    assert list_reasons("worker-0") == ["The job waits for workers in two failure domains; the cluster has 1."]
    assert list_reasons("worker-0", "worker-1") == ["No scheduler that answers has loaded partition 0."]
