"""Split the gaps between a partition's commits around the loss of a rack, in simulated time (journal/lost-racks.md).

python -m experiments.racks.commit_gaps quiet rack --silent --seeds 5201 2 3

It takes the options of simulate.py. The first partition loses its owner. A wait lasts from the verification of the last
task of a commit that ends a partition's longest gap until that commit.
"""

from collections import defaultdict
from itertools import pairwise
from math import nan
from types import SimpleNamespace
from unittest.mock import patch

from experiments.racks import simulate
from experiments.racks.simulate import run_night
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.commit.planner import CommitPlanner

WINDOW_S = 5  # A gap counts if it overlaps this time after --fault-at, as in benchmarks/failures.py.
FOLLOW_UP_S = 15


def measure_gaps(arguments, scenario, seed):
    verified_at, entries, commits = {}, defaultdict(list), defaultdict(list)  # The lists hold (time, wait_s).
    start_s, limit_s, end_s = (arguments.fault_at + each for each in (0, WINDOW_S, FOLLOW_UP_S))
    add_verified, confirm_entry = CommitPlanner.add_verified, CommitPipeline.confirm_entry
    schedule_losses, night = simulate.schedule_losses, SimpleNamespace()

    def record_job(arguments, cluster, job, losses):
        night.loop, night.job = cluster.loop, job
        schedule_losses(arguments, cluster, job, losses)

    def record_verification(planner, attempts):
        for attempt in attempts:
            verified_at.setdefault(planner._tasks.get_task(attempt.vertex), night.loop.now)
        add_verified(planner, attempts)

    def record_entry(pipeline):
        partition, now = night.job.tasks[pipeline._tasks.first_task].partition, night.loop.now
        entries[partition].append((now, 0))
        ready_times = defaultdict(float)  # By sample: when the last of its tasks in the entry was verified.
        for task in pipeline.in_flight.tasks:
            sample = night.job.tasks[task].id.partition("/")[0]
            ready_times[sample] = max(ready_times[sample], verified_at[task])
        if ready_times:
            commits[partition].append((now, now - min(ready_times.values())))
        return confirm_entry(pipeline)

    def find_longest_gap(events):
        """Return its duration, and how long the commit that ended it had been verified."""
        gaps = pairwise([(0, 0), *events, (end_s, nan)])
        return max((end - start, wait_s) for (start, _), (end, wait_s) in gaps if start_s < end and start < limit_s)

    with (
        patch.multiple(simulate, TIMEOUT_S=end_s, MODEL_SEED_COUNT=1, schedule_losses=record_job),
        patch.object(CommitPlanner, "add_verified", record_verification),
        patch.object(CommitPipeline, "confirm_entry", record_entry),
    ):
        run_night(arguments, scenario, seed)
    gaps = [find_longest_gap(each) for each in commits.values()]
    return {
        "first_entry_gap_s": find_longest_gap(entries.pop(0))[0],
        "other_entry_gap_s": max(map(find_longest_gap, entries.values()))[0],
        "commit_gap_s": max(gaps)[0],
        "its_wait_s": max(gaps)[1],
        "longest_wait_s": max(wait_s for _, wait_s in gaps),
    }


if __name__ == "__main__":
    with patch.object(simulate, "run_night", measure_gaps):
        simulate.main()
