# Launch order for unequal steps

## The problem

Counting levels suits equal tasks ([speculation-policy.md](speculation-policy.md)). On `mixed` it ran one step at a time, so the step
that fits two machines started late, although it needs 34 s of their memory. The night took 105 s or more, against 82 to 85 s in a
zero-overhead model. Three long tasks in a row started after the deeper bulk work beside them, and took 79 s instead of 56 s.

## In the model

The model knows each step's mean. Its constants were fitted in milliseconds: levels of 500 ms, and 8 levels for a wide join and for the
stagger. They are close to an eighth of the mean wait for a verdict and to one such wait, so the scheduler uses those, and has no fixed time.

| `mixed`, mean of seeds 1-8 | Makespan |
| --- | --- |
| The model's own order | 84.5 s |
| Durations plus an eighth of a wait, without a stagger | 95.4 s |
| A stagger of one wait; of two | 84.0 s; 84.1 s |
| One wait, and durations alone | 83.8 s |
| One wait, and large groups first | 82.8 s |

| Without audit delays, mean of seeds 1-4 | Makespan |
| --- | --- |
| No stagger | 77.4 s |
| A quarter of a group's path; one path; four paths | 64.9 s; 65.6 s; 66.0 s |
| One path, and large groups first | 62.6 s |

Any stagger gives most of the gain, and its length hardly matters. It is one wait or one group's path, whichever is longer. It applies
only if the steps' needs differ, so the main job keeps its order.

## On real processes

`run.py mixed` with 4 schedulers and sleeping tasks, each run on one 8-core VM, seeds 1-5, first nights. All rows but the first are
variants of 86994ff, which includes [slot grants](slot-grants.md), so the first difference is the gain of both changes. Extra attempts
exclude the reference's rollback. The model takes 84.4, 84.9, 81.9, 83.3 and 82.7 s.

| Order | Seconds | Median | Extra attempts |
| --- | --- | --- | --- |
| 49122b2: levels and shares | 111.4, 107.2, 114.5, 108.1, 109.0 | 109.0 | 2.8% |
| Durations, stagger, large groups first | 86.9, 85.8, 86.0, 88.1, 86.7 | 86.7 | 10.4% |
| The same on a second night | 87.0, 87.2, 87.1, 87.5, 86.3 | 87.1 | 6.9% |
| Durations, large groups first | 87.5, 87.4, 88.0, 86.2, 86.4 | 87.4 | 9.0% |
| **Durations, stagger** | 85.7, 87.0, 83.3, 88.0, 92.5 | 87.0 | 5.3% |
| Stagger alone | 87.5, 86.9, 83.3, 87.5, 92.6 | 87.5 | 5.4% |

We expected large groups first to gain a second, and shipped it for a while. It gains nothing measurable: ordering by size is just
another stagger. It doubles the extra attempts. It also biases the table, because each step's first samples are then its longest, and the
time left on a first night was 50 to 74% too long instead of 7 to 18% too short. It was removed. The worst run, 92.5 s, and the model
without audit delays suggest that it deserves another trial once the means are corrected for that bias.

A second night gains nothing on `mixed`, and neither do durations. Launching one task of each unknown step first already starts the long
chain at once. Durations decide only when a long step has several tasks.

`sharing.py memory-step long-chain` took 54.4 s and 55.3 s, where a greedy list scheduler takes 54 s and 56 s. Those are single runs of
86994ff on a busy 32-core machine.

## Other shapes

`forerun.workloads.sharing` defines nights that are unlike `mixed`, and `experiments/slots/model.py` is the model for any fleet.
The figures are simulated seconds of `python -m experiments.slots.simulate CASE --no-failures`, for seeds 1 and 2 with 4 schedulers.
Failures are off because the model's audits fail for other tasks: one failed alignment made `few-samples` take 62 s instead of 50 s.

| Case | Model | Before | Widest first |
| --- | --- | --- | --- |
| `memory-step`: one step needs 24 GB a slot | 56.4, 56.0 | 54.9, 54.6 | 54.9, 54.6 |
| `long-chain`: three long tasks beside bulk work | 54.0, 54.0 | 55.4, 55.3 | 55.4, 55.3 |
| `germline`: 1 to 4 cpus, 1 to 16 GB | 47.6, 46.6 | 47.0, 45.8 | 47.4, 45.7 |
| `heavy-tail`: the same with a sigma of 1.3 | 51.4, 63.8 | 52.8, 61.5 | 52.4, 59.4 |
| `mid-joins`: two joins of all samples | 59.7, 48.6 | 53.8, 42.0 | 53.3, 42.0 |
| `one-large`: half of the slots on one machine | 53.4, 53.1 | 55.4, 54.6 | 54.2, 53.9 |
| `two-large`: most steps fit two machines | 51.6, 50.5 | 49.6, 47.1 | 49.4, 47.0 |
| `odd-sizes`: 3 to 7 cpus on 8 and 16 slots | 71.1, 68.9 | | 70.6, 67.7 |
| `few-samples`: 30 samples with long, wide tasks | 46.4, 40.1 | 49.7, **46.6** | 46.3, 42.0 |
| `whole-machine`: one step needs all 16 slots | 72.3, 70.8 | **82.8, 79.8** | 76.2, 74.1 |

Six of them were also run with 1 and 16 schedulers, and differed by at most 3%. Jobs of this size get at most four partitions.
`storm --samples 2000` on 200 slots took 41.4 s against 41.1 s. This model is too slow for `mesh`. None of these has been timed on
real processes of a quiet machine.

Both gaps had one cause, and it was not the order of launches. A worker idled its slots one by one for a wide execution, ran it, and
then gave the slots to narrow audits, which rank first. So it drained again for the next one.

| Which demand gets idle slots | `whole-machine` | `few-samples` |
| --- | --- | --- |
| The first in rank | 82.8, 79.8 | 49.7, 46.6 |
| Any that needs half of the worker. This starves narrow tasks and other jobs. | 73.2, 70.6 | 46.4, 41.0 |
| The widest of the first job, 8 times in a row (chosen) | 76.2, 74.1 | 46.3, 42.0 |
| The same, 32 times | 78.2, 73.2 | 46.3, 42.6 |
| 8 times, but never ahead of a scarcer size | 76.2, 74.1 | 47.1, 46.7 |

A reservation that can move ([slot-grants.md](slot-grants.md)) then cost `whole-machine` 2%, which leaves it at 1.06 to 1.10 times
its model over five seeds.

## Equal tasks

The same VMs, median of seeds 1-5, each seed's two runs on one VM. None of these jobs is staggered.

| Job | 49122b2 | 86994ff |
| --- | --- | --- |
| `nightly --samples 1600`, 24 slots | 77.8 s, 1.4% extra | 77.4 s, 1.2% |
| `mesh`, 600 slots | 100.9 s, 21.8% | 97.7 s, 20.2% |
| `storm`, 600 slots | 42.2 s | 42.7 s |

## A regression of `mixed` that was not found

`mixed` was thought to be 3.8% slower than at 2a12099. Seconds for seeds 1, 2 and 3, one run each:

| | 2a12099 | 9b454f4a | Later on the day of 9b454f4a |
| --- | --- | --- | --- |
| `python -m experiments.slots.simulate mixed --seed N`; at 2a12099 without its check of retained blobs | 87.3, 84.1, 81.2 | 83.1, 85.0, 83.5 | 88.2, 84.5, not run |
| Real processes, these six clusters at once on the dedicated machine | 87.6, 88.0, 85.1 | | 88.0, 88.9, 88.3 |
| The same with three clusters at once, at 8c98e6bd | | | 84.5, 85.6, 82.1 |

The two releases have the same mean in simulated time, and keep the same 525 to 575 slots busy until the last tasks launch. One seed moves by up to 5 s between commits, in either direction, and all of it arises in the last 20 s,
where a changed schedule draws other failures of late audits. On real processes the mean is 1.7% higher, and the schedulers use 4% more CPU time. Three pairs cannot tell that from the tail's noise, so nothing was changed.

## The rules in 0.5.0

### Launch order

Each partition launches the runnable task with the **longest remaining path** first, by the job's
step costs.

| Part of the path | Counts as |
| --- | --- |
| A task | Its step's mean duration, and at least an eighth of the mean wait for a verdict. Short tasks therefore run level by level, and have few descendants when their audit returns. |
| A task of an unknown step | The mean duration of the known steps, weighted by their work. One task of each such step launches before all others. |
| A join of 32 or more inputs, or an edge to another partition | One more wait for a verdict. Its inputs run early, and other work fills the slots while they are audited. |

If the tasks with a `group` differ in `cpus` or `memory_mb`, the groups are **staggered**: the last starts one verdict,
or one group's path if that is longer, behind the first. Steps with different needs then overlap, and a step that few
workers fit gets its inputs early.

Level by level, every sample would finish near the end, so a long job runs in **waves** (`partition/launch/ranking.py`).
With large outputs, groups of short tasks also start apart and end together, which spreads their writes and publications.
In the order `groups`, a task instead launches by the time that the first group that needs it is due, less its remaining path.
Once disks fill up, a partition launches the shortest remaining path first instead, for
as long as it keeps its owner.

The throttle limits a task's **exposure**, the number of unaudited attempts among its ancestors.

- Within a partition, exposure is counted exactly when a cheap upper bound exceeds the limit.
- An input from another partition carries its exposure at launch. How far that has fallen since is inferred from the
  share of the throttled task's inputs that have been verified.
- A partition with many remote inputs also estimates exposure from levels (`partition/launch/level_window.py`).
