# Where the time of `panel` goes

## The problem

`panel --seed 5201` took 209 s on a dedicated 32-core machine. Its model takes 151 to 163 s over 15 seeds, with a median of 154.5 s. CPU times by role did not
say why, so `experiments/slot_trace/analyze.py` records every execution's phases and charges each moment of each slot to one state.

## The roofline

| Limit | Need | Of the machine |
| --- | --- | --- |
| Slots | 118.1 s of drawn durations on each of 96; every 10 ms per execution adds 4.3 s | |
| The late reference | No work counts before 14.9 s | |
| Later rollbacks; the tail of verdicts and repeated failures | 1.8 s; 20 s, with a standard deviation of 3 s | |
| The commands' own slot time (`plain_bash.py`) | 16 ms beyond the drawn duration on a busy machine. Supervised on the dedicated one, they take 7 to 9 ms. | 3.5 s |
| The commands' own CPU | 29 ms each, 1,250 s in all | 8 of 32 hyperthreads; the host withholds time from about 20 on |
| Disk | 32 GB if both executions' outputs reach it, of which 18 GB are alive at once level by level | 300 to 570 MB/s, against a peak of 1,360 MB/s level by level |

So a scheduler without any overhead would take about 1.02 times the model, and 1.05 times leaves 4 s for everything else.

## The measurements

One traced run each on the dedicated machine. The last two columns include [cheaper commands](command-cost.md) and fewer writes, which made most of the difference.

| Seconds of every slot | At first | The same on tmpfs | Afterwards | With `--order groups` |
| --- | --- | --- | --- | --- |
| Executions that were kept | 138.4 | 129.1 | 123.4 | 123.3 |
| Executions that were rolled back | 14.2 | 12.3 | 13.7 | 17.8 |
| Idle while a queued execution is staged | 41.2 | 11.8 | 1.0 | 0.9 |
| Idle while its inputs are fetched | 2.7 | 2.5 | 2.0 | 2.9 |
| Idle without work | 36.5 | 43.1 | 28.7 | 33.5 |
| The night | 233.7 | 199.8 | 169.1 | 178.8 |
| Staging of one execution: mean; 99th percentile, in ms | 349; 2,322 | 218; 908 | 21; 177 | 20; 161 |
| The partitions' last executions | 178 to 221 | 124 to 187 | 142 to 157 | |
| Written to the disk; its peak use, in GB | 47; 40 | | 29; 31 | 29; 32 |

We expected slots that idle for a round trip between executions, because a mean execution outlasts the default horizon. There were none: transfers had lengthened the horizon.
Nor did the throttle or publication hold anything back. The loss was staging, which took 30 ms on 16 slots and seven times that on 96, and stopped altogether during writeback.
A slice therefore hid it.

Alternating with f34fb1a2, untraced, 36e8c961 took 170.0, 164.4 and 169.4 s against 243.0, 217.2 and 216.0 s. The host withheld 616 CPU seconds in the first run of f34fb1a2, and each of its runs had a
store incident; the new commit had none. That is 1.10 times the model, not 1.05. Of the 15 s, the traced run shows 5 s of slot time beyond the drawn durations and 3 s of waits for references. Rollbacks
other than the largest repeat 4 to 5% of the tasks, against about 2% in the model. The rest is the tail. The throttle of joins is the next thing to try.

## Partitions in step

Eight partitions on six workers share their first workers. There each had the lead 0, so they took turns, and one with large samples or more neighbours ended a minute after
another. Alone at the end, it ran its levels in quick succession and lost a join's descendants to one failed audit.

`experiments.slot_trace.simulate` runs the real state machines with 10 ms beyond each drawn duration. The tail makes a night's time noisy, so the table has the time at which 99% of the
work was done too. Each row is the mean of seeds 5201, 2 and 3, and includes the default order below.

| | Night | 99% of the work | Extra attempts |
| --- | --- | --- | --- |
| Before | 169.9 s | 145.0 s | 14.6% |
| The partition with the most remaining tasks goes first | 167.0 s | 143.6 s | 15.2% |
| And an overdraft of half a horizon instead of two | 167.2 s | 142.7 s | 15.3% |
| And instead a horizon of 2.5 executions, not 5 | 166.7 s | 143.2 s | 13.6% |
| **And instead one of 2 executions per slot and 3 per worker** | 169.9 s | 142.8 s | 13.6% |
| One partition | 162.6 s | 141.8 s | 12.9% |

Together they gain about 2 s, and the night's own time cannot resolve that. A worker prepares only one execution per slot and three more, so a longer queue overlapped nothing, and
added 1.4 s to each level of a chain that had been rolled back. One-slot workers keep their five.

We also tried that horizon for commands without transfers, which get no queue once they take 0.4 s. `large_worker.py --slots 128` then ran 248 commands a second instead of 286, in one run each: its
main process is the limit, and took 4.0 ms per command instead of 3.3 ms. It was not kept.

We then suspected that fewer partitions would gain 5 s. With seeds 4 to 7, one, three and eight took 159.2, 159.2 and 160.3 s, so their count is unchanged.

Simulated `nightly --samples 1600` on 24 slots took 75.4, 76.0 and 76.5 s with seeds 1 to 3, against 75.9, 76.8 and 77.2 s before.

The first version ranked audits by their partition's share too. A partition with one task left then never got a slot for the audit that all others waited for, which two simulated
scenarios caught. Only new attempts are ranked that way.

## The default order

Level by level, all large files are written in the first third, and all alignments are published at once. `experiments.slot_trace.orders` is a model without overhead; each row is the mean of 32 seeds.

| Order | Night | Extra attempts | Live intermediates | Peak MB/s: written; published |
| --- | --- | --- | --- | --- |
| Level by level | 156.1 s | 11.4% | 17.9 GB | 1,362; 85 |
| A batch's last sample 8 levels behind its first; 16 levels | 156.2 s; 158.3 s | 11.3%; 12.1% | 12.9 GB; 9.9 GB | 866; 21. 813; 17 |
| **The first sample's paths count 1.6 times** | 155.9 s | 11.5% | 10.9 GB | 839; 17 |
| Twice; three times | 156.3 s; 157.8 s | 11.8%; 12.7% | 9.9 GB; 9.1 GB | 827; 16. 790; 15 |

A constant offset also ends the samples apart, so the last ones run their last levels quickly and the tail grows. Scaled paths start them apart and end them together, at no cost.

Only the part of a path that is no execution is scaled, by up to two, which for `panel` is 1.7 times in all. Scaling whole paths would start the last sample a fifth into the night even if its
own chain is as long as the night. Tasks that are long beside their verdicts thus keep their order, and have waves. So do jobs with only inline outputs, which have nothing to spread.
This change was not timed alone on real processes.

## The order `groups`

| In the same model | Night | Median release | With independent samples |
| --- | --- | --- | --- |
| Level by level | 156.1 s | 144.3 s | 153.6 s; 141.3 s |
| The last sample 60 levels behind the first | 167.0 s | 133.8 s | 161.6 s; 112.9 s |
| **140 levels, about the duration of the work** | 174.1 s | 115.4 s | 170.3 s; 99.8 s |
| The same, if a join's inputs do not inherit the position of its first consumer | 176.4 s | 116.6 s | |
| 400 levels | 175.6 s | 113.7 s | 177.0 s; 95.9 s |
| 2,000 levels: strictly sample by sample | | | 177.8 s; 95.2 s |

Each group is due when the work before it would be done, and a task launches by that time less its remaining path. That needs no constant: the partition measures its launch rate.

The target for independent samples, a median at 55% of the default's night, is out of reach in this file's order: the late reference takes 15 s, half of the work 61 s and a sample's last verdict 11 s,
which is 57% before any rollback. No order in the model gets below 62%. The simulated state machines release it after 101.9 s, 63% of their default's 162.3 s, and end after 168.1 s.

That bound assumes that half of the samples are half of the work. They are not, if the smallest come first, and the size of a sample's reads predicts its work well enough.
`experiments.slot_trace.orders` and `simulate` have `--independent --sort-by reads`. The shares are of the default's night.

| Independent samples | Night | Median release |
| --- | --- | --- |
| The model, mean of 16 seeds: level by level | 154.4 s | 141.3 s |
| 140 levels | 169.0 s | 99.9 s, 65% |
| The smallest reads first: 80 levels; 100; 140 | 168.2 s; 171.3 s; 176.7 s | 53%; 50%; 48% |
| The least work first, which no scheduler knows, strictly enough to be the roofline (400 levels) | 188.7 s | 62.3 s, 40% |
| The simulated state machines, seeds 5201, 1 and 2: the default | 160.2, 161.5, 164.2 s | 145.2, 152.5, 145.8 s |
| `groups` | 171.2, 220.0, 163.5 s | 97.8, 106.8, 103.1 s, 63% |
| `groups`, with the smallest reads first only within each reference's samples | 172.8, 226.5, 171.5 s | 95.1, 105.8, 102.9 s, 62% |
| **`groups`, with the smallest reads first in the file** | 169.8, 211.2, 169.5 s | **84.8, 81.9, 87.8 s, 52%** |

So a sorted file meets 55%, at 26% extra attempts instead of 17%. The scheduler does not sort, because `groups` promises the file's order. None of this ran on real processes.
Seed 1 misses the limit of 12% for the last sample in any of these orders, and takes 212 s in the model too: its 376th sample is a chain of 79 s, and the order starts it late.

The usual partitions are ranges of the file, which would all start at once. The compiler therefore deals the samples in turn, and every worker fetches every reference: 16 GB move instead of 6.
That was not enough. With 8 partitions, each had six samples of a batch, and the one with the largest held back every join while the others ran ahead.

| Simulated partitions | Night | Median release |
| --- | --- | --- |
| 8, before they were kept in step (seeds 5201, 1, 2) | 189.6 s | 147.4 s |
| 2 (seeds 5201, 2, 3) | 175.4 s | 127.5 s |
| **1** | 176.5 s | 124.0 s |

An ordered job therefore has ten times larger partitions. Ranking demands by due time would remove the need, but a partition can use another's workers only by moving its files.

## `nightly` afterwards, and a night in a bucket

`run.py nightly --workers 600 --slots 1` on a dedicated 32-core machine, alternating, after the changes of order and placement. Every ledger was correct.

| In the order of the runs | 2a12099 | aff20cdd |
| --- | --- | --- |
| Submission and makespan | 84.2, 84.4, 84.3 s | 85.4, 84.5, 85.7 s |
| Submission | 3.5, 2.0, 2.2 s | 4.5, 2.2, 2.4 s |
| Containment | 65, 67, 66 ms | 118, 43, 100 ms |
| Scheduler memory per task | 348, 390, 365 B | 440, 422, 380 B |
| Runs with a scheduler reported down for 4 s | The second | The first and second |
| Seconds that the CPUs waited for the host | 215, 36, 121 | 167, 72, 223 |
| The whole program, with the cluster's start and the ledger's export and check | 128, 118, 119 s | 159, 150, 146 s |

The median is 1.3% longer, and all three runs are above the old range. Neither that, the scheduler's outage nor the 30 s outside the job was traced.

The full `panel` with seed 5201 ran once from a bucket to a bucket at aff20cdd, on 6 workers of 16 slots: reads as `s3://` objects, `cluster up --bucket`, and SeaweedFS on loopback and tmpfs.
Submission took 1.3 s and the makespan 201.8 s, against 164 to 170 s for both with local reads and three stores at an earlier commit. It made 21,792 attempts for 20,033 tasks, transferred 6.4 GB and recomputed nothing.
The ledger had no violation. The export to `s3://` took 5.2 s, and `verify` 2.9 s.

One store was reported down for 8 s and then for 29 s, with no fault injected, and the CPUs waited 325 s for the host. The logs were not kept. A stall of the disk that stores and workers
share is a guess, and one run cannot say how much of the 34 s belongs to the bucket. `lab` and `nightly` with 16 KiB outputs were not timed again at this commit.
