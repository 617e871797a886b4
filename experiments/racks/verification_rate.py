"""Show how fast the zero-overhead model verifies tasks after it loses 32% of its workers (journal/fleet-size.md).

python -m experiments.racks.verification_rate

The model loses no output, so this bounds the rate of commits. It has a tenth of the central night.
"""

import msgspec
import numpy as np

from benchmarks.loss_model import Loss, Model
from experiments.slots.simulate import sort_tasks
from forerun.workloads.check_ledger import Task
from forerun.workloads.generate import Workload

WORKER_COUNT, LOST_COUNT, SLOTS, SAMPLE_COUNT = 60, 19, 16, 4000
FAILURE_RATE = 0.005
LOSS_TIMES_S = 150, 220, 290
OFFSETS_S = [0, 3, 6, 10, 15, 20, 30, 40, 60]


def count_verifications(tasks, loss_at_s, bounds_s):
    """Return the number of verified tasks between each two of bounds_s."""
    model = Model(tasks, [SLOTS] * WORKER_COUNT, FAILURE_RATE, 0)
    model.run_night([Loss(loss_at_s, worker, False) for worker in range(LOST_COUNT)])
    return np.histogram(list(model._verified_times.values()), bounds_s)[0]


def main():
    workload = Workload("panel", SAMPLE_COUNT, seed=8801, compression=20)
    tasks = msgspec.convert(sort_tasks(list(workload.generate_tasks())), list[Task])
    print("percent of the remaining workers' full rate, until these seconds after the loss:", *OFFSETS_S[1:])
    for loss_at_s in LOSS_TIMES_S:
        bounds_s = loss_at_s + np.array([-30, *OFFSETS_S])
        previous_rate, *rates = count_verifications(tasks, loss_at_s, bounds_s) / np.diff(bounds_s)
        full_rate = previous_rate * (1 - LOST_COUNT / WORKER_COUNT)
        print(f"loss at {loss_at_s} s:", *(round(100 * rate / full_rate) for rate in rates))


if __name__ == "__main__":
    main()
