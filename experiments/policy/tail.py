"""Print the idle tail of a saturated job whose tasks are independent, which no launch order of any graph can beat.

The last attempts launch at time 0. A failed audit repeats only its own task, at once.
"""

import numpy as np

from experiments.policy.scenarios import TIME_SCALE
from forerun.workloads.generate import MAX_AUDIT_MS, MEAN_TASK_MS, MIN_AUDIT_MS

FAILURE_RATE = 0.005
HORIZON_S = 30
TRIAL_COUNT = 2000


def draw_tail_s(rng: np.random.Generator, tasks_per_s: float) -> float:
    def draw_delays_s(count: int) -> np.ndarray:
        return rng.uniform(MIN_AUDIT_MS, MAX_AUDIT_MS, count) * TIME_SCALE / 1000

    failure_count = rng.poisson(tasks_per_s * HORIZON_S * FAILURE_RATE)
    retry_times = rng.uniform(-HORIZON_S, 0, failure_count) + draw_delays_s(failure_count)
    tail_s = MAX_AUDIT_MS * TIME_SCALE / 1000
    while len(retry_times):
        verdict_times = retry_times + draw_delays_s(len(retry_times))
        tail_s = max(tail_s, verdict_times.max())
        retry_times = verdict_times[rng.random(len(verdict_times)) < FAILURE_RATE]
    return tail_s


def main() -> None:
    rng = np.random.default_rng(1)
    for slot_count in 600, 200, 60:
        tasks_per_s = slot_count / 2 / (MEAN_TASK_MS * TIME_SCALE / 1000)
        tails_s = [draw_tail_s(rng, tasks_per_s) for _ in range(TRIAL_COUNT)]
        print(f"{slot_count} slots: mean {np.mean(tails_s):.1f} s, standard deviation {np.std(tails_s):.1f} s")


if __name__ == "__main__":
    main()
