# The time left

## The problem

The estimate extrapolated the recent rate of tasks ([dashboard.md](dashboard.md#the-time-left)). A night runs its long steps first, so on
`mixed` it was up to nine times too long. It knew nothing of a serial chain either.

## The design

The owner of a partition has both the step costs and the task states, so it computes a forecast, and the client adds those up. Sending the
table to clients instead would have needed the remaining tasks by step and the graph for the critical path.

A forecast costs a pass over the partition's edges: 16 ms for 250,000 tasks. A scheduler computes its forecasts only when a client asks,
and reuses them, less their age, for about 100 times as long.

Work is divided by the slots that respond now, so fewer workers or an outage need no special case. That time is then divided by the share
of the slots that the job has had while it had ready or throttled tasks. This one measured factor covers other jobs, transfers and the
throttle.

## What went wrong

| Guess | Result in the simulator | Fix |
| --- | --- | --- |
| A launched task has been running since its launch | Prefetched tasks counted as done. The job's share of the slots came out as 4.2, and the estimate was 27% of the night too short. | Only the elapsed time that workers report counts. |

Real runs found three more. The simulator's outage had cut workers off, and had not paused them.

| Guess | Result | Fix |
| --- | --- | --- |
| A reported duration is the task's | Workers paused for 20 s reported the pause in every running execution. `mixed` was then 31% of the night too long, and the seed made the next `nightly` 27% too long. | Limiting each sample to 3 times its group's estimate left 19 to 23%, because the steps' means stayed wrong. Limiting the means too would misjudge a step with a few giant tasks, and was not built. The worker's absence is now subtracted from what exceeds the estimate. |
| The 90th percentile of the verdict latency bounds the last verdict | The verdicts that spanned the pause were more than a tenth of all: 22.6 s instead of 5.7 s. | The 75th percentile |
| A task that has outrun its estimate ends now | "1 s" stayed on the page during a task of 60 s. | It is presumed to need its excess again, and the estimate is uncertain once that dominates. |

## Results

The worst error of each run from 20% of the night on, as a share of the night (`time_left_error` of `run.py`). Seeds 1-5, sleeping tasks,
each run on one 8-core VM. A negative error means that the estimate was too short.

| Job | While uncertain | Once certain |
| --- | --- | --- |
| `mixed`, first night | -7 to -18% | -9 to -19% |
| `mixed`, first night, when large groups launched first ([launch-order.md](launch-order.md)) | +50 to +74% | -8 to +4% |
| `mixed`, second night, likewise | | -12 to +14% |
| `nightly --samples 1600`, first night | -33 to +4% | -4 to +5% |
| `storm`, first night | -39 to -43% | -12 to -16% |
| `mesh`, first night | | -17 to -25% |

No estimate foresees the failed audit of `storm`'s reference. `mesh` is limited by the throttle, which the share of the slots captures only
in part.

`benchmarks/time_left.py` runs successive nights on one cluster. These are the extremes of the certain estimates, with sleeping tasks on a shared
32-core machine at load averages of 30 to 180. The outage pauses the stores and every worker for 20 s.

| Night | `mixed`, seeds 2-4 | `nightly --samples 1600`, 24 slots | `mesh` |
| --- | --- | --- | --- |
| First | -11 to +5% (3 runs) | -2 to +3% | -16 to +1% |
| With an outage | -10 to +7% (3) | -5 to 0% | -5 to +9% |
| Half the workers | -11 to +3% (2) | -1 to +3% | |
| Twice the samples, on half the workers | -13 to +2% (2) | -15 to +17% | |
| Unchanged | -14 to +2% (1) | | -1 to +40% |
| Back to the usual samples, on half the workers | -20 to +3% (2) | | |

With all workers and before the last fixes, twice the samples gave -9 to +7% on `mixed` (3 runs), and an unchanged `mesh` -13 to +4%.
The three results beyond 15% coincide with the load average reaching 170 during that night or the one before, but were not repeated on a quiet
machine. In the last row the remaining work was also 12% too low from the start, for a reason that was not found.

## The rules in 0.5.0

### Time left

The estimate comes from the durations of the job's steps and the workers that respond now. Give every night the same job
`name`, so that it starts with the previous night's durations. It is marked `uncertain` while a remaining step has never run
in either job, or while the job waits mostly for a task that is overdue or keeps failing its audit. There is none before the first duration is known, during a
failover, while no two workers are large enough for a remaining task, or while a step has failed every audit, which the progress line, `status` and the
dashboard say at once. The percentage is the share of committed tasks.
