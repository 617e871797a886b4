# Edges between partitions

## Problem

A consumer in one partition speculates on an attempt in another. Either owner can die, pause or lose its connection, and
messages about an attempt can be lost at any point. Invariant 1 says that safety may not depend on a revocation arriving.

## Options

1. **Acknowledged, retransmitted events**, with a separate rule for each kind of failover.
2. **Consumers read the producer's log** for commits. Safe, but every partition would read every log: 16 times the log
   traffic on the main job, for 1% of the records.
3. **Subscription with snapshot.** The consumer lists the tasks that it still needs. The producer answers with their
   state and then streams changes over the same ordered connection. Any doubt (a new connection, a new epoch) starts a
   new subscription, and the snapshot supersedes every uncommitted attempt that it omits.

Option 3 has one recovery path for lost messages, producer failover and consumer failover. It was chosen by that
argument; the others were not built.

Safety comes from one rule: a remote input counts as verified only on the news that *this attempt* is committed. News of
another attempt rolls the consumers back first.

## Wrong turns

- The first sketch invalidated all of a producer's uncommitted attempts as soon as its epoch changed. That would redo the
  consumers of attempts that had been committed just before the crash. Waiting for the snapshot keeps them.
- The producer was going to decide what a snapshot contains, from the "consumed" notices that it had received. A consumer
  that sent such a notice for a batch that then failed to commit would leave its successor waiting forever. The consumer
  now lists what it needs, and "consumed" only frees memory.
- Storing a subscription that arrives before the producer has loaded needs a rule for discarding it, and that rule races
  with `retry`. The producer answers "not loaded" instead, and the consumer asks again 20 ms later.
- A failure is announced only after it is in the log. Otherwise a new owner could retry the task and succeed while
  another partition had already recorded its descendants as blocked.

## Verified hubs need no broadcast

Hub lists are rebuilt without the verified hubs, but a partition does not subscribe to hubs that are not its direct
inputs. It does not need to: when a remote input commits, every hub in that input's tag is verified.

## Cost

`nightly` has 20,831 remote inputs among 2M tasks. On `mesh` nearly every edge crosses, and each output is announced twice
to each of about seven partitions: 189 µs of scheduler CPU per task against 35 µs on `nightly` (time scale 0, 8
schedulers, loaded machine). The profile is flat: no function has more than 6%.

Describing an output once for all its subscribers, and applying a message's outputs in batches, took random layers from 79 to
71 µs of scheduler CPU per task (`state_machines.py random --samples 2048 --time-scale 0 --partitions 8`, loaded, best of 2).

## Why such graphs took up to 1.7 times the model

We expected that CPU cost, or the commit that each crossing edge waits for. It was the throttle: the zero-overhead model with the
compiler's partitions is just as slow. `workloads/layers.py` has the graphs.

A partition adds up the exposure that came with each remote input. That counts shared ancestors once per path, 5^k instead of
about 2k^2 at distance k in a stencil, and never falls when they are audited. The inference that rescues `mesh` needs many
inputs per task. So the job ran two or three levels ahead of its audits with idle slots.

Makespan over that of `level:16`, and extra attempts, with 2,048 tasks per level on 600 slots. These are means of 3 to 6 seeds
in a C++ port of the model, which was not kept.

| Throttle | `random` | `butterfly` | `stencil` | `mesh` |
| --- | --- | --- | --- | --- |
| `level:16` | 1,086% | 821% | 869% | 3,175% |
| As it was | 1.42, 9% | 1.27, 20% | 1.68, 9% | 1.17, 18% |
| Exact exposure over the whole job | 1.01, 38% | 1.03, 42% | 1.10, 44% | 1.02, 39% |
| Tasks of up to 8 inputs run 5 levels ahead | 1.06, 40% | 1.10, 23% | 1.11, 33% | 1.17, 18% |
| 7 levels ahead | 1.02, 153% | 1.01, 68% | 1.13, 99% | 1.17, 18% |
| Exposure = max(2.4, inputs / 2) ^ levels ahead | 1.01, 100% | 1.01, 32% | 1.08, 40% | 0.99, 133% |

The limit was right and the estimate wrong. Four times the limit gained only 2 to 5 s. Exact exposure needs a sketch with every
output and a message for every audit, and was not built. Counting levels is nearly as good, but the right number depends on the
graph, and fan-in does not predict it. So a partition measures how ancestry widens on 32 of its own tasks when it is loaded
(`partition/launch/level_window.py`). It finds 5, 13, 27, 48 on the stencil, where the truth is 5, 13, 25, 41.

On new seeds (11-14) in `experiments/policy`, as makespan in seconds and extra attempts:

| Scenario | `level:16` | `path/8:infer/0.5` | `path/8:window/0.5` |
| --- | --- | --- | --- |
| `random-idle` | 42.4, 1,064% | 58.4, 8% | 43.6, 36% |
| `random-busy` | 46.9, 24% | 60.9, 8% | 47.6, 23% |
| `butterfly-idle` | 38.7, 807% | 44.9, 19% | 36.6, 40% |
| `butterfly-busy` | 43.3, 11% | 48.7, 10% | 43.3, 11% |
| `stencil-idle` | 40.9, 813% | 67.7, 10% | 45.5, 34% |
| `stencil-busy` | 48.6, 25% | 69.0, 8% | 47.0, 24% |
| `shuffle-idle` | 41.2, 10% | 37.3, 45% | 35.7, 37% |
| `shuffle-busy` | 55.7, 4% | 47.6, 17% | 49.2, 16% |
| `shuffled-idle` | 32.2, 17% | 39.8, 8% | 35.3, 37% |
| `mesh` (seeds 1-8) | | 97.1, 18% | 94.1, 18% |

### What the model missed

It has one estimate of the failure rate. A partition of `mesh` sees about 40 failures in all, so its own is noisy, and the first
cluster runs broke the limit of 25% extra attempts. `run.py mesh --workers 12 --slots 50`, at a load average of 60 to 170:

| Window | Runs | Makespan | Extra attempts |
| --- | --- | --- | --- |
| None | 3 | 101-106 s | 8-15% |
| As in the model | 3 | 97-100 s | 18-30% |
| Always with two standard errors added to the rate | 3 | 100-102 s | 14-19% |
| With them only above the initial limit | 5 | 98-100 s | 15-29% |
| **The same, and closed above 17% of extra attempts per level of its depth** | 5 | 99-108 s | 13-22% |

The third row would take almost half a level from every other graph. The last had the highest load, and `mesh` stays near 1.2
times the model in it. The model's policy has neither safeguard.

The final rule, with `run.py NAME --workers 12 --slots 50`. The six runs shared one otherwise quiet machine.

| Job | Submission | Makespan | `level:16` | Ratio | Extra attempts |
| --- | --- | --- | --- | --- | --- |
| `shuffle --seed 2` | 3.8 s | 43.0 s | 44.3 s | 0.97 | 32% |
| `butterfly --seed 2` | 1.8 s | 42.8 s | 41.8 s | 1.02 | 30% |
| `random --seed 2` | 2.7 s | 48.7 s | 45.9 s | 1.06 | 28% |
| `stencil --seed 2` | 1.5 s | 50.1 s | 42.2 s | 1.19 | 36% |
| `mesh`, seeds 1 and 2 | 0.9 s | 97.0 s, 101.5 s | 85.1 s for seed 1 | 1.14, 1.19 | 16%, 23% |

`stencil --seed 1` took 1.09 times the model on a loaded machine. Without overhead both `stencil` and `mesh` take 1.11 times. We
attribute the rest to the verdict's report and the log entry that each of the 30 levels waits for, but did not isolate it.
