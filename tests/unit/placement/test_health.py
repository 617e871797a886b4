import random

import pytest

from forerun.partition.state.steps import StepVerdicts
from forerun.placement.health import FIRST_QUARANTINE_S, QUARANTINE_FORMAT, SWEEP_INTERVAL_S, WorkerHealth


def make_records(worker):
    return {worker: QUARANTINE_FORMAT.encode((0, FIRST_QUARANTINE_S))}


def list_new_quarantines(health, now, live_workers, stored_records=None):
    return [
        worker
        for worker, record in health.update_quarantines(now, live_workers, stored_records or {}).items()
        if record
    ]


def record_report(health, step, pair, verdict_count, mismatch_count):
    for worker in pair:
        health.record_verdicts(worker, verdict_count)
        step.verdict_counts[worker] += verdict_count
        step.mismatch_counts[worker] += mismatch_count
    for _ in range(mismatch_count):
        health.record_mismatch(*pair, step)


class VerdictSource:
    """Feeds a WorkerHealth with batches of attempts, each batch on one random pair of usable workers."""

    def __init__(self, worker_count, seed=1, batch_size=8, step_count=1):
        self.health = WorkerHealth()
        self.workers = [f"worker-{index}" for index in range(worker_count)]
        self.rng = random.Random(seed)
        self.batch_size = batch_size
        related = []
        self.steps = [StepVerdicts(related) for _ in range(step_count)]
        self.now = 0.0
        self.quarantine_log = []
        self.corruption_count = 0

    def run_attempts(self, attempt_count, failure_rate, corrupt_rates=None, blame=False, workers=None):
        corrupt_rates = corrupt_rates or {}
        live_workers = set(self.workers)
        for index in range(attempt_count // self.batch_size):
            pair, step = self.rng.sample(workers or self.workers, 2), self.steps[index % len(self.steps)]
            for _ in range(self.batch_size):
                if not self.health.quarantined.isdisjoint(pair):
                    break
                corrupting = [worker for worker in pair if self.rng.random() < corrupt_rates.get(worker, 0)]
                self.corruption_count += len(corrupting)
                is_mismatch = bool(corrupting) or self.rng.random() < failure_rate
                record_report(self.health, step, pair, 1, is_mismatch)
                if is_mismatch:
                    if blame:
                        blamed = self.rng.choice(corrupting or pair)
                        self.health.record_blame(blamed, pair[pair[0] == blamed], step)
                    self.quarantine_log += list_new_quarantines(self.health, self.now, live_workers)

    def advance_time(self, duration_s):
        self.now += duration_s
        list_new_quarantines(self.health, self.now, self.workers)


@pytest.mark.parametrize("worker_count", [12, 100])
@pytest.mark.parametrize("corrupt_rate", [0.2, 0.5, 1.0])
def test_corrupting_worker_is_quarantined_within_about_ten_failures(worker_count, corrupt_rate):
    corruption_counts = []
    for seed in range(7):
        source = VerdictSource(worker_count, seed, batch_size=4)
        source.run_attempts(150 * worker_count, 0.005, {"worker-1": corrupt_rate})
        assert source.quarantine_log == ["worker-1"]
        corruption_counts.append(source.corruption_count)
    max_median = 13 if (worker_count, corrupt_rate) == (12, 0.2) else 10  # The weakest signal and smallest baseline.
    assert sorted(corruption_counts)[3] <= max_median


@pytest.mark.parametrize("worker_count", [3, 24, 600])
@pytest.mark.parametrize(("failure_rate", "attempt_count"), [(0.005, 200_000), (0.3, 10_000)])
def test_uniform_failures_quarantine_no_worker(worker_count, failure_rate, attempt_count):
    source = VerdictSource(worker_count)
    source.run_attempts(attempt_count, failure_rate, blame=True)
    assert source.quarantine_log == []


def test_mismatches_of_one_large_report_are_not_taken_for_consecutive_failures():
    health, step = WorkerHealth(), StepVerdicts()
    for partner in "bcd":
        record_report(health, step, [partner, "a"], 1000, 0)
    for partner in "bcd" * 5:
        record_report(health, step, [partner, "a"], 0, 1)
    record_report(health, step, "ef", 1000, 5)
    assert list_new_quarantines(health, 0, set("abcdef")) == []


def test_equal_blame_implicates_no_worker_when_histories_overflow():
    health, step = WorkerHealth(), StepVerdicts()
    record_report(health, step, "ab", 200, 60)
    record_report(health, step, "bc", 200, 60)
    record_report(health, step, "ab", 80, 24)
    for _ in range(42):
        health.record_blame("a", "b", step)
        health.record_blame("b", "a", step)
        assert list_new_quarantines(health, 0, set("abc")) == []


def test_late_verdicts_of_a_quarantined_worker_do_not_make_the_others_outliers():
    health, step = WorkerHealth(), StepVerdicts()
    health.update_quarantines(0, set("abcdef"), make_records("f"))
    for partner in "bcd":
        record_report(health, step, ["a", partner], 50, 15)
        record_report(health, step, "ef", 500, 150)
    assert list_new_quarantines(health, 0, set("abcdef")) == []


def test_jump_in_the_uniform_failure_rate_quarantines_no_worker():
    source = VerdictSource(24, batch_size=50)
    source.run_attempts(50_000, 0.001)
    source.run_attempts(5_000, 0.3, blame=True)
    assert source.quarantine_log == []


@pytest.mark.parametrize("blame", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_partners_in_large_batches_stay_healthy(seed, blame):
    source = VerdictSource(12, seed, batch_size=200)
    source.run_attempts(20_000, 0.005, {"worker-1": 0.3}, blame)
    assert source.quarantine_log == ["worker-1"]


@pytest.mark.parametrize("corrupt_rates", [{}, {"worker-11": 0.5}])
def test_concurrent_job_with_a_high_failure_rate_on_few_workers_hides_and_implicates_no_worker(corrupt_rates):
    source, reliable, unreliable = VerdictSource(12, batch_size=1), [StepVerdicts()], [StepVerdicts()]
    for _ in range(300):
        source.steps = reliable
        source.run_attempts(20, 0.001, corrupt_rates, blame=True)
        source.steps = unreliable
        source.run_attempts(4, 0.3, blame=True, workers=source.workers[:4])
    assert source.quarantine_log == list(corrupt_rates)


def test_blame_for_a_step_whose_audits_fail_on_every_pair_implicates_no_worker():
    health, step = WorkerHealth(), StepVerdicts()
    for blamed, partner in ["ab", "cd"] * 40:
        record_report(health, step, [blamed, partner], 2, 1)
        health.record_blame(blamed, partner, step)
        assert list_new_quarantines(health, 0, set("abcd")) == []


def test_several_corrupting_workers_are_all_quarantined():
    source = VerdictSource(40)
    corrupt_rates = {"worker-1": 0.9, "worker-2": 0.3, "worker-3": 0.1}
    source.run_attempts(30_000, 0.005, corrupt_rates, blame=True)
    assert sorted(source.quarantine_log) == sorted(corrupt_rates)
    assert source.health.get_blame_count("worker-3") >= 5


@pytest.mark.parametrize(("worker_count", "expected_count"), [(2, 0), (3, 1), (12, 3)])
def test_quarantine_leaves_enough_workers(worker_count, expected_count):
    source = VerdictSource(worker_count)
    source.run_attempts(3_000, 0, dict.fromkeys(source.workers[: max(1, worker_count // 3)], 1.0), blame=True)
    assert len(source.health.quarantined) == expected_count


def test_blame_decides_if_a_scheduler_uses_only_one_pair():
    health, step = WorkerHealth(), StepVerdicts()
    record_report(health, step, "ab", 20, 20)
    assert list_new_quarantines(health, 0, {"a", "b", "c"}) == []
    for _ in range(20):
        health.record_blame("b", "a", step)
    assert list_new_quarantines(health, 1, {"a", "b", "c"}) == ["b"]


def test_quarantine_outlasts_the_absence_of_the_other_workers():
    health = WorkerHealth()
    health.update_quarantines(1, {"a", "b"}, make_records("a"))
    assert health.get_state("a") == "quarantined"


def test_relapse_doubles_the_quarantine_and_clean_probation_restores_health():
    source = VerdictSource(12)
    source.run_attempts(2_000, 0.005, {"worker-1": 0.5})
    source.advance_time(FIRST_QUARANTINE_S)
    assert source.health.get_state("worker-1") == "probation"
    source.run_attempts(2_000, 0.005, {"worker-1": 0.5})
    source.advance_time(FIRST_QUARANTINE_S)
    assert source.health.get_state("worker-1") == "quarantined"
    source.advance_time(FIRST_QUARANTINE_S)
    source.run_attempts(2_000, 0.005)
    source.advance_time(2 * FIRST_QUARANTINE_S)
    assert source.health.get_state("worker-1") == "healthy"


def test_probation_ends_only_after_enough_verdicts_and_then_on_every_scheduler():
    health, other_health, records = WorkerHealth(), WorkerHealth(), make_records("a")
    for now in 1, FIRST_QUARANTINE_S, 100 * FIRST_QUARANTINE_S:
        for each in health, other_health:
            assert each.update_quarantines(now, set("abc"), records) == {}
    assert health.get_state("a") == "probation"
    health.record_verdicts("a", 1000)
    assert health.update_quarantines(now, set("abc"), records) == {"a": None}
    other_health.update_quarantines(now, set("abc"), {})
    assert other_health.get_state("a") == "healthy"


def test_record_of_a_departed_worker_is_kept_for_a_whole_sweep_interval():
    health, step = WorkerHealth(), StepVerdicts()
    health.record_blame("departed", "live", step)
    health.record_blame("live", "departed", step)
    for now, expected_counts in (1, (1, 1)), (SWEEP_INTERVAL_S, (1, 1)), (SWEEP_INTERVAL_S + 1, (0, 1)):
        health.update_quarantines(now, {"live"}, {})
        assert (health.get_blame_count("departed"), health.get_blame_count("live")) == expected_counts


@pytest.mark.parametrize("first_time", [-86_400, 0], ids=["restart", "clock step"])
def test_quarantine_that_starts_in_the_future_keeps_its_duration(first_time):
    health, records, now = WorkerHealth(), make_records("faulty"), -86_400
    for time, expected_state in (
        (first_time, "quarantined"),
        (now, "quarantined"),
        (now + FIRST_QUARANTINE_S - 1, "quarantined"),
        (now + FIRST_QUARANTINE_S, "probation"),
    ):
        records = records | health.update_quarantines(time, {"faulty"}, records)
        assert health.get_state("faulty") == expected_state

    restarted = WorkerHealth()
    restarted.update_quarantines(now + FIRST_QUARANTINE_S, {"faulty"}, records)
    assert restarted.get_state("faulty") == "probation"
