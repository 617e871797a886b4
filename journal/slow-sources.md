# Keeping slots busy behind a saturated source

## The problem

In [the full night](full-night.md), each slot waited 39 s for reads. The bucket needs 62 s for all of them, in a night of 530 s, so that wait could be nearly zero.

`experiments.slot_trace.simulate panel --samples 530 --compression 20 --schedulers 1 --source-mb-s 172` runs the real state machines with that night's samples and bandwidth for each slot.
At first it lost only 5.5 s, because the genome's doomed attempt had taught it every step's cost. In the real night almost nothing ran before the rollback. With `--correct-genome` it lost 42 s.

We had blamed the launch order, which staggers groups only once a verdict's latency is known. But the trace showed the stagger in force after 15 s, and **all 530 samples already launched**, with 1,500 later tasks ready behind them.
A worker's credit counted only slot time. The smallest reads arrive first, so the step seemed to take 0.15 s, the horizon was still that of the references, and a worker accepted dozens of downloads for each slot.
Launched attempts precede new ones, so no order could help until that queue had drained at the bucket's rate.

## The rules

The compiler flags a task as a *download* if its sources have 1 MiB, a shared source being divided between its tasks. On a worker, an execution with sources is a *reader*.

1. A download takes at least the credit of an average execution: a worker accepts two for each slot, and three more.
2. While readers for a quarter of its slots are preparing, a worker's grants say so. The partition then launches a download only if no other task is ready.
3. Readers have their own limit on preparations, so other executions begin theirs at once.
4. A reader counts as long, which closes its slot to others, only a horizon after its last chunk.
5. Downloads launch singly. A batch is sized for the previous tasks, and its excess would wait ahead of every later one.
6. While slots are idle, such a worker lends the credit of its readers to tasks that are no downloads.

Nothing estimates the source's bandwidth, and with a fast source rules 2 and 6 rarely apply.

## What each gains

Simulated slot time that is used, with `--correct-genome`. The references take the first seconds, so the limits are about 55 s and 31 s.

| Rules | Of the first 60 s, seed 5201 | Of the first 40 s, mean of seeds 5201, 1 and 2 |
| --- | --- | --- |
| None | 12.5 s | |
| 1, as two for each slot | 36.4 s | |
| 2 alone, from half of the slots | 43.5 s | |
| 1 and 2 | 46.9 s | |
| 1 to 3 | 48.7 s | |
| 1 to 4 | 50.6 s | 24.5 s |
| 1 to 5 | | 25.4 s |
| 1 to 5, and credit that downloads may borrow too | | 27.2 s |
| 1 to 6 | | 29.9 s |
| **The same, with three more downloads, and from a quarter** | **52.4 s** | **29.3 s** |
| 1, and a stagger from the start instead of 2 | 42.1 s | |
| The same with 3 and 4 | 46.0 s | |

The whole simulated night with its doomed attempt takes 498.8 s instead of 502.5 s. With an unlimited source it takes 497.5 s, against 497.0 s before.

`python -m benchmarks.slow_bucket` runs 4 real workers of 4 slots. These are rules 1 to 4, side by side with the previous release at a load of 50 to 80, one run each. Both sent exactly the needed bytes.

| MB/s; samples; seed | The bucket's limit | Before | After |
| --- | --- | --- | --- |
| 30; 60; 1 | 21.8 s | 31.8 s | 25.5 s |
| 30; 60; 2 | 20.5 s | 28.8 s | 22.9 s |
| 30; 60; 3 | 17.8 s | 27.1 s | 21.2 s |
| 45; 160; 7 | 37.3 s | 66.4 s | 41.5 s |
| 1,000; 60; 5 | 0.5 s | 16.4 s | 15.9 s |

With all rules, seeds 1, 2 and 5 took 25.7, 24.5 and 16.5 s against 32.0, 31.9 and 17.8 s. Two workers of 16 slots, with 160 samples at 100 MB/s, took 24.5 s against 34.9 s.
`panel --samples 32 --compression 100` on 8 slots, with local reads and correct ledgers, took 74.9 and 90.2 s against 74.8 and 90.9 s. `lab` and `nightly` have no sources, so no rule applies to them.

## Other shapes

Simulated seconds, one run each. A chain has five steps, of which the first downloads.

| Job | Limit | Before | Two for each slot; from half | Chosen |
| --- | --- | --- | --- | --- |
| Only downloads of 10 ms, for commands of 20 ms | 2.0 | 2.1 | 2.1 | 2.1 |
| Only downloads, each twice as long as its command; 4 slots a worker | 14.9 | 19.9 | **23.6** | 20.0 |
| The same with 1 slot a worker | 19.7 | 23.9 | **27.5** | 22.9 |
| Only downloads, from a saturated source | 24.6 | 25.6 | 25.2 | 25.3 |
| Chains of 0.5 s steps; the source needs 60% of the time; 1 slot a worker | 74.5 | 102.2 | 78.1 | 78.5 |
| The same with 8 slots a worker and 4 schedulers | 25.2 | 34.7 | 27.6 | 27.8 |
| Chains of 15 s steps; the source needs half of the time | 741.9 | 978.6 | 921.5 | 847.4 |
| The same with downloads of 3 s | 741.9 | 777.8 | 780.4 | 777.4 |
| 24 chains of 40 and 10 s, beside 600 short tasks | 111.3 | 118.3 | 120.5 | 118.2 |

The two bold figures are why rule 1 has three more downloads. A threshold of one reader in rule 2 gave 817.9 s for the 15 s steps, but 123.7 s in the last row, where the downloads are the critical path.

**What is left:** an execution that outlasts the horizon, at most 10 s, owns its slot while it downloads. Up to a quarter of the slots then still wait.

## Not built

| Option | Reason |
| --- | --- |
| Complete downloads one after another | A limit on streams slows a source whose streams are slow, such as S3, and a stalled stream would block the others. At most 2 s were left to gain. |
| Keep the reads of an attempt that is rolled back, or fetch reads while no task is ready | The retry would have to go to the same two workers, and must read again if the reads were the fault. It would gain the same 2 s. |
| Let the audit copy the primary's reads | The audit would no longer detect a misread. |
| Start commands before the job's acknowledgement | It would hide the whole submission, but a command must see the job's pinned trees and its time of submission ([early-start.md](early-start.md)). |
