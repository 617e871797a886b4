"""Measure how soon WorkerHealth quarantines a corrupting worker, and how often it quarantines a healthy one."""

import logging
import statistics

from tests.unit.placement.test_health import VerdictSource

SEED_COUNT = 21
BACKGROUND_FAILURE_RATE = 0.005


def measure_detection(worker_count: int, corrupt_rate: float, batch_size: int, step_count: int) -> str:
    corruption_counts, false_count = [], 0
    for seed in range(100, 100 + SEED_COUNT):
        source = VerdictSource(worker_count, seed, batch_size, step_count)
        while "worker-1" not in source.quarantine_log and source.corruption_count < 1000:
            source.run_attempts(1000, BACKGROUND_FAILURE_RATE, {"worker-1": corrupt_rate}, blame=batch_size > 4)
        corruption_counts.append(source.corruption_count)
        false_count += len(set(source.quarantine_log) - {"worker-1"})
    return f"median {statistics.median(corruption_counts)}, max {max(corruption_counts)}, {false_count} false"


def count_false_quarantines(worker_count: int, job_count: int) -> int:
    """Each job has eight steps with failure rates of 0 to 30%, and each step runs on four of the workers."""
    false_count = 0
    for seed in range(job_count):
        source = VerdictSource(worker_count, seed, batch_size=4, step_count=8)
        steps = [
            (each, source.rng.choice([0, 0, 0.03, 0.3]), source.rng.sample(source.workers, 4)) for each in source.steps
        ]
        for step, failure_rate, workers in source.rng.choices(steps, k=500):
            source.steps = [step]
            source.run_attempts(4, failure_rate, blame=True, workers=workers)
        false_count += len(source.quarantine_log)
    return false_count


def main() -> None:
    logging.disable()
    for worker_count, batch_size, step_count in (
        (4, 1, 1),
        (24, 1, 1),
        (24, 1, 50),
        (600, 1, 1),
        (24, 4, 1),
        (24, 200, 1),
    ):
        for corrupt_rate in 0.05, 0.2, 1.0:
            print(f"{worker_count=} {batch_size=} {step_count=} {corrupt_rate=}:", end=" ")
            print(measure_detection(worker_count, corrupt_rate, batch_size, step_count), flush=True)
    for worker_count in 6, 24:
        print(f"{worker_count=}: {count_false_quarantines(worker_count, 200)} false in 200 jobs with uneven steps")
    for worker_count in 24, 600:
        for failure_rate in BACKGROUND_FAILURE_RATE, 0.3:
            source = VerdictSource(worker_count, seed=100)
            source.run_attempts(int(100_000 / failure_rate), failure_rate)
            print(
                f"{worker_count=} {failure_rate=}: {len(source.quarantine_log)} false in 100,000 failures", flush=True
            )


if __name__ == "__main__":
    main()
