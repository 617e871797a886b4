# Speculation policy

[launch-order.md](launch-order.md) extends the order to unequal steps. For short, equal tasks it is still the one below.

## Problem

Order and throttle decide what speculation gains. On `nightly --samples 1600` with 24 slots, the model takes 158 s when
waiting for audits, 110 s when speculating sample by sample (51% extra attempts), 81 s by longest path (7%), and 79 s
with at most 16 unverified inputs (1.2%). That limit is tuned to one graph: it costs over 3,000% extra attempts on `mesh`
and 58% on binary reduction trees. We needed a rule without tuning, at a few microseconds per task, for a partition that
learns only three things about a remote input: produced (with one number), revoked, committed.

Figures are from the zero-overhead model in `experiments/policy/` unless they say "cluster". Its README explains the
policy names. The model has one global queue and one failure-rate estimate; partitions only limit what a throttle sees.
Extra attempts exclude the planned rollback of the reference. Makespans vary by 1-2 s between seeds, so differences under
a second in a mean of 8 seeds are noise.

## Order

Main job, 600 slots, mean of seeds 1-8. Work alone takes 66 s: 60 s plus the 6 s lost to the reference.

| Policy | Makespan | Slots busy until | Release p50 / p99 | Extra |
| --- | --- | --- | --- | --- |
| `level:16`, the reference | 83.7 s | 71.7 s | 74.2 / 77.4 s | 1.5% |
| **Wide joins add 8 levels** (`path/8:infer/0.5`) | 81.8 s | 66.8 s | 70.6 / 72.7 s | 1.3% |
| They add 16 | 81.7 s | 66.8 s | 70.5 / 72.7 s | 1.3% |
| They add more when wider (`path/4/0/2`) | 83.3 s | 70.0 s | 73.7 / 75.9 s | 2.5% |
| The same, staggered (`path/4/8/2`) | 80.9 s | 67.9 s | 71.6 / 73.8 s | 3.1% |
| The same, knowing every verdict in advance | 80.7 s | 66.4 s | 70.0 / 72.4 s | 0.5% |

The reference loses 5 s of slot time because it runs the inputs of the QC join late and then has nothing to do while
they are audited. A flat weight on wide joins removes that. The order alone accounts for the gain: at a tenth of the
size, with the throttle unchanged, it takes 80.2 s to 77.2 s.

We expected that joins would have to be staggered. That gained nothing at a tenth of the size (78.3 s), and its better
mean above is within noise while its release times and extra attempts are worse.

The last 15 s are two or three successive audit failures in one chain, each costing an audit delay. The oracle has nearly
the same tail, so no throttle removes it. Duplicate attempts on the idle slots could, but a task has one live attempt,
and we did not try them.

## A second search for a shorter tail

The main job's slots are busy for 67 s: 60 s of work, 6 s under the corrupt reference and 1 s of retries. Every task descends from
that reference, so no order avoids those 6 s. Only starting it sooner helps (early-start.md).

`python -m experiments.policy.tail` bounds the rest. If the last tasks were all independent, so that a failed audit repeated
nothing else, the tail at 33,000 tasks/s would still be 12.0 s, with a standard deviation of 1.2 s. It comes from the few tasks
that fail twice. So 79 s is the floor for an order that ignores durations, and the shipped one is within 2 to 3 s of it.

The one remaining lever is the number of audits near the end, which long tasks lower. It is weak: a third of the rate gives
11.2 s, and a tenth 10.4 s. `duration` puts long tasks last, and is told their durations. Mean of seeds 1-16:

| Order | `small` | `uneven` | `chains` |
| --- | --- | --- | --- |
| **`path/8`** | 78.1 s, 1.5% | 74.9 s, 1.5% | 63.0 s, 13.4% |
| `duration/1`, throughout the job | 77.3 s, 1.6% | 73.6 s, 3.1% | 63.1 s, 13.2% |
| `duration/3/9`, in the last nine levels | 77.7 s, 1.8% | 74.5 s, 2.1% | 63.7 s, 13.4% |

A scheduler could learn only a sample's size. For that we ran the full main job on 32 seeds in a C++ port of the model, which was
not kept, with a limit on unverified inputs as its throttle. The standard error of each mean is 0.27 s.

| Order | Makespan | Extra |
| --- | --- | --- |
| `level:16`, the reference | 83.6 s | 1.6% |
| **`path/8`** | 80.7 s | 1.4% |
| Large samples last within each level | 80.6 s | 1.5% |
| Large samples later by one level per factor of e | 80.6 s | 1.6% |
| By two or five levels, in the last nine | 80.7 s, 80.9 s | 1.7%, 2.1% |
| The panel joins count 16 levels | 82.1 s | 2.3% |

We expected a second from it. But a late sample runs its levels in quick succession, so each failure there undoes more
descendants, and that cancels the gain. The order is unchanged.

## Throttle

`mesh`, 600 slots, 8 partitions, mean of seeds 1-8. The number is the limit on expected failures in a task's ancestry.

| Estimate of exposure | Makespan | Extra |
| --- | --- | --- |
| Oracle | 84.4 s | 0.5% |
| Exact over the whole job, 0.25 | 95.1 s | 23.4% |
| At most 15 unverified inputs (tuned to this graph) | 97.4 s | 17.3% |
| Exact within the partition, remote inputs as sent, 0.25 (the first version) | 162.1 s | 1.9% |
| Remote inputs aged by the true distribution of audit delays, 0.25 | 100.5 s | 17.1% |
| Remote inputs aged linearly, 0.25 | 96.5 s | 28.1% |
| Inferred from verified inputs, 0.25 | 98.3 s | 15.7% |
| **Inferred from verified inputs, 0.5** | 97.3 s | 18.4% |

The first version fails because the number sent with an output never falls. We expected ageing to be the fix, but it
needs a model of audit delays, and a crude one exceeds the 25% budget. Inference needs no clock. An input with x unaudited
ancestors on average is verified with probability exp(-x), so if v of n inputs have been verified since the task was
held, its exposure is about n ln(n/v). That is within 2 s of exact global knowledge and hardly depends on the limit.

What each other part contributes, as makespan in seconds (mean of seeds 1-8):

| Throttle | 10% failures | Chains | Diamonds | Trees |
| --- | --- | --- | --- | --- |
| Sum over inputs, 0.3 | 125.5 | 75.1 | 85.2 | 123.8 |
| Plus the exact walk and inference | 125.4 | 65.5 | 29.3 | 61.2 |
| Plus a periodic recheck of held tasks | 114.2 | 62.6 | 29.3 | 55.6 |
| The same with limit 0.6 | 109.8 | 63.3 | 29.5 | 52.6 |
| Limit 0.3, but 0.05 while safer work is ready | 118.3 | 62.6 | 29.3 | 55.6 |
| Oracle | 105.9 | 56.9 | 27.1 | 46.2 |

Giving risky work only the idle slots, as the design proposed, did not help. Risky tasks are on the long paths, and level
order already keeps exposure low on a busy cluster. We ship one limit, 0.5.

## The chosen policy on new seeds

Mean of seeds 11-14. Each cell is makespan in seconds, then extra attempts. `experiments/policy/scenarios.py` defines the rows.

| Scenario | Ideal waiting | `level:16` | Chosen | Its release p50 / p99 |
| --- | --- | --- | --- | --- |
| `saturated` | 326.8, 0.5% | 318.2, 0.5% | 318.3, 0.5% | 308.4 / 313.2 |
| `long-saturated` | 18428.1, 0.5% | 18423.9, 0.5% | 18422.4, 0.5% | 18234.9 / 18407.2 |
| `uneven` | 156.9, 0.5% | 73.7, 1.6% | 74.3, 2.0% | 67.2 / 69.9 |
| `small` | 157.9, 0.5% | 78.9, 1.2% | 78.4, 1.1% | 71.3 / 73.5 |
| `idle` | 156.4, 0.5% | 35.5, 34.8% | 35.5, 40.8% | 24.6 / 29.2 |
| `storm` | 166.3, 0.5% | 41.1, 13.0% | 42.5, 16.0% | 32.9 / 36.5 |
| `mesh` | 222.5, 0.5% | 82.1, 3144.5% | 96.8, 15.3% | 89.6 / 93.4 |
| `shuffled` | 159.6, 0.5% | 78.5, 1.5% | 79.7, 1.3% | 71.1 / 76.0 |
| `shuffled-idle` | 157.8, 0.5% | 32.2, 16.7% | 39.8, 8.0% | 29.3 / 35.6 |
| `fail-0` | 153.5, 0.0% | 76.1, 0.0% | 73.0, 0.0% | 70.6 / 72.7 |
| `fail-3` | 173.3, 3.1% | 89.2, 10.2% | 87.6, 8.5% | 75.5 / 81.5 |
| `fail-10` | 196.6, 11.1% | 118.2, 40.4% | 112.5, 28.8% | 91.6 / 101.7 |
| `fail-10-saturated` | 444.2, 11.1% | 432.9, 12.7% | 431.4, 12.0% | 414.9 / 424.2 |
| `stragglers` | 160.1, 0.5% | 86.2, 1.4% | 85.1, 1.1% | 77.2 / 79.6 |
| `long-tasks` | 895.8, 0.5% | 804.6, 0.7% | 801.8, 0.7% | 471.1 / 647.8 |
| `chains` | 1461.9, 0.5% | 64.2, 12.7% | 62.2, 12.6% | 56.4 / 61.0 |
| `diamonds` | 197.9, 0.5% | 28.8, 9.9% | 30.6, 9.8% | 21.3 / 26.9 |
| `trees` | 254.2, 0.5% | 50.7, 58.1% | 53.9, 13.0% | 50.8 / 53.9 |

It loses on `shuffled-idle`, which assigns tasks to partitions at random: ancestors shared across partitions are counted
repeatedly (crossing-edges.md has the later fix). That stands for misleading groups taken at face value, which the compiler avoids by clustering on structure.
On `trees` it trades 3 s for a quarter of the extra attempts.

## Releasing samples sooner

Eight fixed waves cut the median release by 36% on `long-saturated` for 0.1% of makespan, by 34% on `saturated` for 2.1%,
and by 18% on `small` for 13%. Two waves do not move the median. So the scheduler starts with 8 waves and halves the count
whenever a level of one wave would end before its audits return. The main job ends up with one wave.

The first rule compared the mean width of a level with the number of unverified attempts, with no margin. One saturated
cluster run without speculation then took 151.7 s, with the slots nearly idle from 135 s on and one batch of 200 samples
left. Our reading is that a shared join had moved another batch's ancestors into the earlier wave. With a margin of 4,
that seed ends 3 s after its median release instead of 17 s.

One risk remains: a sample far larger than any seen before starts late if it is in the last wave.

## On a cluster

`benchmarks/run.py`, sleeping tasks, three stores, every ledger checked. The 32-core machine was shared, with a load
average of 50-190, so these figures are noisy. Entries with one figure are single runs.

| Workload | Workers × slots | Result |
| --- | --- | --- |
| Main job | 24 × 25 | 87.1 s, 2.0% extra, release 77.7 / 80.3 s. First version: 91.7 s, 1.8%, 80.0 / 85.7 s |
| `mesh`, seeds 1-3 | 12 × 50 | 101, 105, 105 s with 16, 21, 15% extra. First version, seed 1: 159 s, 2.3% |
| `storm` | 12 × 50 | 42.4 s |
| `nightly --samples 4000` | 12 × 50 | 33.3 s |
| `nightly --samples 1600` | 24 × 1 | 79.5 s. Off: 156.1 s, where ideal waiting takes 153-161 s |
| The same at `--time-scale 0.003`, seeds 21-23 | 4 × 1 | 133.9, 137.1, 129.9 s. Off: 136.7, 151.7 (see above), 132.4 s |
| The same with 10% failures | 4 × 1 | 160.3, 163.9, 157.5 s. Off: 162.7, 168.0, 158.5 s |
| `nightly --samples 1600`, audit delays edited to 0, seeds 31-33 | 8 × 1 | Release p50 107, 102, 103 s. First version: 201, 196, 193 s. Makespans within 0.4% |
| `nightly --samples 8000 --time-scale 0`, seeds 1-3 | 4 × 64 | 35.7, 27.5, 29.9 µs of scheduler CPU per task. First version: 32.6, 32.6, 30.5 µs |
