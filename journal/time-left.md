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
in part. Twice the samples, half the workers and an outage are covered by `tests/simulation/test_time_left.py`, within 15%.
