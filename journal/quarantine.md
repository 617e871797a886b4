# Quarantine and stragglers

## Problem

One worker in 24 that corrupts 20% of its executions quadruples a night's failed audits. It has to be found within about
ten failures, among 10,000 that are nobody's fault. A failed audit implicates two workers, a batch of attempts shares one
pair, and each scheduler sees only its own share of the workers.

## Options

| Option | Verdict |
| --- | --- |
| A fixed count of blames | Rejected by arithmetic: a healthy worker collects 17 on the main job, and 60 times as many at a 30% rate. |
| Blame against the partners' blame | Kept as the second test, because it works for a scheduler that uses one pair. It needs over 20 blames, each an audit delay late. It also needs a retry on the same inputs: in the cluster runs below, every early failure descended from the corrupt reference, and the blame count stayed 0. |
| Mismatch rate against all other attempts in the same window | Chosen. It needs no known baseline and no verdict on a retry. |

The test is a likelihood ratio over every window that starts at one of the worker's last 48 mismatches. Enough evidence
must remain without the most frequent partner, which protects a healthy worker that shared a large batch with a bad one.
A fixed threshold of 20 needed 13-15 failures on 12 workers. The threshold is now 13 plus the logarithm of the worker count.

## Detection

`python -m experiments.policy.quarantine`: corrupted executions until quarantine, median (maximum) of 21 seeds, with
0.5% background failures and no audit delay. No healthy worker was quarantined in these runs.

| Workers | Batch | Corrupts 5% | 20% | 100% |
| --- | --- | --- | --- | --- |
| 4 | 1 | 30 (60) | 21 (30) | 14 (20) |
| 24 | 1 | 11 (15) | 9 (11) | 6 (8) |
| 600 | 1 | 12 (19) | 8 (10) | 5 (6) |
| 24 | 4 | 14 (19) | 10 (13) | 8 (13) |
| 24 | 200, with blame | 17 (32) | 23 (29) | 23 (24) |

Four runs of 100,000 uniform failures (24 and 600 workers, 0.5% and 30%) gave one false quarantine, on 24 workers at 30%.
It costs one worker for 5 minutes.

## What the unit tests missed

The first version passed its statistical tests, then quarantined a healthy worker in six of six cluster runs at
`--time-scale 0`. The tests fed verdicts one at a time, and a real report carries 2,000. There were four biases:

1. A window that started inside a report counted its remaining mismatches and none of its passed audits.
2. Blame was matched to a bounded history of mismatches. A busy worker's history overflowed first, so only its partner's
   blames were recorded: 33 of 33 in one run. Searching both histories did not fix it. Blame now has its own history.
3. A quarantined worker's late verdicts were counted and its mismatches were not, which lowered the baseline.
4. Only the two workers of a mismatch had current verdict counts.

Afterwards, four runs at 30% failures quarantined nobody, nor did the main job on 24 workers of 25 slots.

## Takeovers lowered the baseline

A job of 6,001,217 instant tasks with uniform 0.5% failures and 16 schedulers ended with 5 of 60 healthy workers
quarantined. The first guesses were repeated testing and late mismatches. The report pointed elsewhere: it had about 640
failed audits too few, close to 0.5% of its 118,522 adopted attempts.

A new owner does not adopt an attempt whose two results differ, but it counted every adopted pair as a passed audit. In
a window that spans a takeover, the previous owner's workers then seem never to fail, and the others are outliers.
10,000 such verdicts suffice to quarantine a worker that fails exactly one audit in 200.

Verdicts and mismatches are now both ignored while a takeover is applied. The thresholds are unchanged.
`test_takeover_of_many_matching_results_quarantines_no_worker` reproduces the fault. The large job was not run again.

## Jobs and steps with different failure rates

With concurrent jobs whose injected rates were 0 to 30%, 2 of 6 healthy workers were quarantined. Placement is not random:
memory, mounts, locality and batches all give some workers more of one job or step. The simulator reproduces it with
a job that only four of twelve workers can run.

| Option | Outcome |
| --- | --- |
| One test for each job and step | Rejected by arithmetic: the main job has 50 steps, so a worker needs about ten failures in one of them. |
| Keep each worker's verdicts by step for every window | Rejected by arithmetic: about a million counters on the main job. |
| Keep the pooled test, and confirm its result against the steps of the worker's mismatches | Chosen. It needs only totals by step and worker, and runs only when the pooled test has passed. |

The second baseline is a direct standardization: the other workers' rates in those steps, weighted by this worker's
mismatches, with the sample size that has the same variance. A step that only one pair has run cannot
quarantine it, which leaves that case to blame.

Two mistakes showed in the first tests:

- Retries belonged to their task's step. They avoid the first workers, so one worker got nearly all of them, and its 3
  mismatches in 65 verdicts lowered the baseline. Retries are now counted apart.
- Blame in a step that fails everywhere was skipped for both workers. Whether it is skipped depends on the worker, so one of
  two equally blamed partners lost its evidence in favour. The partner is now always credited.

All 15 maxima of the table under Detection are unchanged, and so are the medians, except 31 instead of 30 for 4 workers at 5%.
That table has one step. With 50 steps in turn, each baseline is nearly empty when a job starts. Medians for 24 workers:

| Confirmation | Corrupts 5% | 20% | 100% | 100%, batches of 4 |
| --- | --- | --- | --- | --- |
| None | 11 | 9 | 6 | 8 |
| At the full threshold | 17 | 15 | 12 | 25 |
| The same, and each step gains 4 trials at its partition's rate | 17 | 14 | 8 | 13 |
| From a score of 8, the steps' rate gets the pooled sample size | 13 | 10 | 8 | 21 |
| The same, and each step gains 1 trial (chosen) | 13 | 10 | 7 | 13 |

In 200 jobs on 24 workers, each with eight steps of 0 to 30% failures on four workers, the confirmation removed all 17 false
quarantines.

## What it saves

`python -m experiments.policy.bad_worker nightly --samples 400`: 24 one-slot workers, 2 schedulers, sleeping tasks, on a
shared, noisy machine. Each mechanism was disabled by raising its threshold in a copy of the source.

| Case | Makespan | Failed audits |
| --- | --- | --- |
| No bad worker | 35.7, 36.4, 35.4 s | 123, 106, 132 |
| `--corrupt-rate 0.2`, no quarantine | 47.2, 42.2, 48.2 s | 515, 500, 530 |
| `--corrupt-rate 0.2` | 37.0, 36.7, 37.0 s | 180, 148, 178 |
| `--slowdown 500`, no reissue | 36.2, 36.6, 58.4, 54.4, 44.7, 54.3 s | |
| `--slowdown 500`, reissue only to an idle worker | 53.1, 51.8, 50.9 s | |
| `--slowdown 500` | 35.7, 36.5, 37.1, 37.8, 40.9, 36.8 s | |

On this cluster the quarantine came after 13, 17 and 18 mismatches, later than in the table above. Each scheduler sees
only 12 workers, and the failures are among the job's first verdicts. The other excess failures were already executed
and waiting out their audit delay.

Reissuing only to an idle worker looked free and saved nothing. The slow runs have twice the extra attempts, which points
to the corrupt reference's audit being stuck on the slow worker: speculation on that reference keeps every other worker
busy. A straggling execution is now reissued whenever another worker is large enough for it.

## The rules in 0.5.0

### Workers that corrupt outputs

When a retry is verified, the worker that had failed or computed another output on the same inputs is **blamed**, unless
workers of several failure domains did, which points to the task. A worker is **quarantined** if its audits fail far more
often than those of the other workers in the same period and steps. `forerun status` shows both; test that machine's memory
and disk.

| State | Meaning |
| --- | --- |
| `healthy` | Receives executions. |
| `quarantined` | For 5 minutes, receives only tasks that fit no other worker. The time doubles with each repetition, up to 6 hours. |
| `probation` | Receives executions, and less evidence quarantines it again. Lasts as long as the quarantine did, and for at least 200 audits. |

At most a quarter of the live workers, rounded up, are quarantined, and at least two stay in use. Quarantine often comes
before any retry is verified, so a quarantined worker can have a blame count of 0. The sink holds each quarantine, so it
binds every scheduler and survives restarts.
