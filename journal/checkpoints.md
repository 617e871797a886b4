# Keeping progress when workers leave

The [durable frontier](durable-frontier.md) has replaced retained outputs and the copies of every command; checkpoints now hold revocable outputs. 2a12099 has the earlier code.

## Problem

Intermediate outputs lived only on workers. At 903259a, `mixed --output-bytes 8192` with every worker drained and replaced each 30 s had
recomputed 131,000 tasks after 361 s, and released no sample. Every sample was half done, and each recovery was lost again.

## Options

- **Checkpoints:** one copy on a store, for a drain or when the expected loss exceeds the cost of the copy.
- **Third copy:** one more worker fetches each needed output at its commit.
- **Window:** tasks nearest to a final result launch first, so that few samples are open.

`python -m experiments.turnover.compare lab --timeout 300` at c56d06f runs the real state machines in simulated time: 400 samples, 60 workers,
seed 1, each worker replaced every 30 s. A store receives 100 MB/s and a worker 60 MB/s; sending, CPU time and a worker's start are free. Every variant
copies between workers in a drain and after a loss. A percentage is what was committed after 300 s, and recomputed tasks are in brackets.

| Variant | Quiet | Drained at once | Killed in turn | Killed at once |
| --- | --- | --- | --- | --- |
| None | 85 s | 72% (73,595) | 84% (62,034) | 85% (51,520) |
| Window | 88 s | 85% (69,042) | 82% (37,098) | 86% (54,723) |
| Third copy | 85 s, 6.1 GB copied | 63% (76,160) | 98% (7,940) | 69% (48,582) |
| Third copy and window | 89 s, 4.5 GB | 83% (66,399) | 84% (46,273) | 88% (48,601) |
| **Checkpoints** | 85 s, nothing copied | 116 s (0) | 104 s (457) | 139 s (4,935) |
| Checkpoints and window | 88 s | 116 s (0) | 129 s (320) | 137 s (5,279) |
| Checkpoints and third copy | 85 s, 6.1 GB | 116 s (0) | 116 s (299) | 141 s (4,893) |
| All three | 89 s, 4.5 GB | 116 s (0) | 126 s (185) | 139 s (5,373) |

Checkpoints alone were chosen. A window cannot help much, because joins need one output of every sample, and each of those stands for most of its sample's work.
Beside checkpoints it saves 7-18% of their bytes, but costs 4% on a quiet night. A third copy helps only against independent losses.
In a traced run, 5,464 of 6,632 recomputations followed the first kill, before which no departure had been seen.

## Decisions

**The price of a copy.** At one worker's transfer time, 2 MB cost 40 ms, so every 90 ms task of `lab` would qualify: 86 GB
in a night of 100 s on 600 workers. All slots share the stores, so a second of all stores is priced as a second of all slots.
Optional copies then take a smaller share of the stores' time than the protected work takes of the slots'. That price selects
the small outputs after which a sample narrows, without knowing the graph.

**The chance of loss** is the square of the share of workers that have left. It has no time unit, so it does not depend on the length of tasks.

**The stores' listing is the only record.** In the log, a checkpoint would need entries for its creation, its eviction and its
store's restart. Each reply lists the job's checkpoints instead, at 4 bytes each.

A job may have 2^20 checkpoints on a store, which bounds the listing and the store's index. Paging the listing would have bounded only the first.

**An exported output** used to keep its checkpoint until the job ended. Each consumer now runs the same search over its remote inputs, and retires those that it
could no longer need. The search ends at the consumer's own exports. Following those too made a checkpoint wait for partitions that never search, because they
have seen no loss; the simulator's check for leaks found that.

**A drain cannot copy an unverified output.** If its last ancestor is verified later, it would commit without any copy, and
rely on a recomputation giving the same bytes. It is superseded instead. This costs two executions and an audit delay instead of one execution,
and counts as an attempt, not in `recomputed_count`. In the table's drain, the night had 843 extra attempts against 832.

**A drain ends by partition.** With one flag for each scheduler, workers exited during a failover: the successor had declared
itself done before it owned anything.

**Rejected: pricing a lost hub at all slots' time,** so that `lab`'s references get checkpoints. Killed at once, seeds 1-3 took 141, 128 and 142 s with it
and 141, 129 and 140 s without, and it copied 0.8 GB more.

**A wrong count.** A worker's first inventory is empty, and counted as a return without its outputs. Quiet nights then had a few checkpoints.
The simulator now fails a seed without faults that has one.

[absent-holders.md](absent-holders.md) covers the waiting.

## On real processes

The simulator was too optimistic about new workers. On 60 one-core VMs, `lab` took:

| Commit | Quiet | Drained | Killed in turn | Killed at once |
| --- | --- | --- | --- | --- |
| 53d54e4 | 102 s, 29 GB fetched | 183 s, 102 GB | 169 s, 110 GB | 294 s, 268 GB |
| 92dfff6 | 104 s | Not run | 163 s | 198 s, 125 GB |

Checkpoints were 3-6 GB of that. In the simulator, about 70% of the fetched bytes are the eight references. Between the two commits, slot grants replaced shares, and
retries of lost attempts stopped going to other partitions' workers. Only the second change was measured alone, in the simulator.

**The cost on a quiet night** was not resolved from noise. `mixed --output-bytes 8192` ran in ten pairs on 8-core VMs, with and without the call of
`CheckpointPolicy.run_tick`. With it, the mean was 87.6 s and the median 88.3 s (82.4-91.9); without, 86.8 s and 86.1 s (84.4-90.9). Each side won five pairs,
and the second run of a pair won nine. An eleventh pair was cut off after its run without the call had taken 100.1 s.

`lab` ran in one pair on each of three clusters of 60 VMs, at 2db9759. With that call and the workers' flushes it took 97.9, 101.8 and 103.6 s, and without both
98.3, 104.3 and 100.2 s. The means differ by 0.2%, and the pairs by up to 3.4% either way. The order was not balanced within a cluster, and the run of 103.6 s was on fresh VMs.

### References, fetched again

`run.py lab --samples 400 --seed 32` at 2db9759 on three clusters of 60 one-core VMs, with `fleet.py` on each and 4 schedulers. One run each, and every finished run's ledger
was correct. Against its own cluster's quiet night, the chosen design takes 1.8x drained, 1.46x killed in turn and 1.9x killed at once. Each VM restarts a drained worker as soon as it has exited.

| Design | Quiet | Drained | Killed in turn | Killed at once |
| --- | --- | --- | --- | --- |
| An attempt takes any worker after 5.6 s | 98-104 s | 55% after 221 s; stopped | 154 s, 87 GB | 68% after 173 s; stopped |
| That, with two partitions per scheduler | 101 s, 24 GB | | 133 s, 57 GB | |
| **It then takes only idle workers of other partitions** | 102 s, 29 GB | 181 s, 96 GB, 0 recomputed | 143 s, 69 GB, 265 | 197 s, 124 GB, 2,523 |
| Both | | 168 s, 81 GB, 0 | | 168 s, 75 GB, 1,982 |

`experiments.locality.account` showed where a slot's time went in the first row.

| Seconds per slot | Running | Waiting for a reference | For other inputs | Idle | Wasted |
| --- | --- | --- | --- | --- | --- |
| Killed in turn, 149 s | 84 | 23 | 7 | 29, of which about 7 are restarts | 5 |
| Drained, the first 190 s | 45 | 84 | 6 | 54 | 1 |

A reference takes 3 s to arrive, and a partition reads two. After a drain, attempts outwaited the limit on spreading while their own workers fetched those.
They went to other partitions' workers, whose own attempts then waited in turn. Each worker fetched 4.5 references in a life of 22 s.

Two partitions per scheduler give each of `lab`'s eight references its own workers. That was not adopted: the targets hold without it, the gain depends on the number of references,
and [it costs `mixed` frames](locality.md). A drain itself takes 7 s, because the last audits take up to 6 s.

On fresh VMs, `run.py` computes for about a minute before it submits, to fill its cache. A job that once seemed to start 60 s late did not recur otherwise.

## Roofline for real sizes

This is a calculation, for 40,000 samples with ten times `lab`'s files and tasks of 0.9 s, on 600 slots.

| A sample that is at | Needs | Work behind it |
| --- | --- | --- |
| Ingest to refine | 20 MB, briefly 40 | 0.9-14 slot-seconds |
| Call to gVCF | 3-4 MB | 22-33 |
| Annotation | 1 MB | 37-44 |

The references add 8 GB. So a drain of all workers must move up to 0.8 TB if every sample is at a large step, 0.13-0.17 TB
once all are past it, and 0.05 TB during annotation.

| Three stores, each taking | In ten minutes | 0.8 TB take | 0.17 TB take |
| --- | --- | --- | --- |
| 100 MB/s: 1 Gbit/s, or one hard disk | 0.18 TB | 44 minutes | 9 minutes |
| 150 MB/s: measured, with 8 cores for the whole cluster | 0.27 TB | 30 minutes | 6 minutes |
| 450 MB/s: needed for the worst case | 0.81 TB | 10 minutes | 2 minutes |
| 1,250 MB/s: the limit of 10 Gbit/s | 2.25 TB | 4 minutes | 45 s |

The workers are no limit: each sends 1.3 GB. A store pulls in its one process, at the rate in
[detailed-figures.md](detailed-figures.md#turnover). Three stores therefore take a drain late in the night within ten minutes, but not one at the worst moment.

They need not. With every sample at the end of refinement, recomputing all 0.8 TB takes 40,000 x 14.4 / 600 s, or 16 minutes. Outputs go in order of work per byte, so the
expensive ones are saved first. Pulling in the stores' fetcher processes would raise the rate, if a pipeline has both large and expensive outputs.

## Under a real Slurm

`python -m benchmarks.slurm --workers 3 --slots 2 --samples 50` submits the manual's recipe to Debian's Slurm 22.05 with a time limit of
two minutes. All three array tasks drained once, and Slurm recorded them as completed. One run each, on a loaded machine:

| | Time | Recomputed, of 2,533 | Checkpointed |
| --- | --- | --- | --- |
| Before checkpoints | 159.7 s | 1,981 | |
| 484def2 | 121.2 s | 0 | 99 MB |

## A regression that was not one

At 40cdf95, `mixed` with workers killed in turn took 158 to 194 s on 8-core VMs, against 129 to 137 s at 92dfff6. Six commits with three
seeds each, on 18 such VMs, showed no step: 92dfff6 itself took 142 to 198 s. The time followed the schedulers' CPU time for the same
work, from 122 s at 166 CPU-seconds to 204 s at 364. With the whole cluster on 8 cores, this benchmark measures the VM.

## The rules in 0.5.0

### Checkpoints

A partition's owner decides which outputs get a checkpoint. It has one request in flight to each
store, which names the outputs to pull and to drop. The reply lists everything that the store holds of the job. The log does
not mention checkpoints: a new owner asks the stores, and learns of evictions in the same way.

| Term | Value, in slot-seconds |
| --- | --- |
| Expected loss | The work of recomputing the output from what the stores hold, times the square of the share of workers that have left. That share is the larger of this job's and that of the previous job with the same name. It is 1 for an output that has been lost before, and each loss adds its work again. |
| Cost of the copy | The output's size plus 32 KiB, at 100 MB/s, times the slots per store |

Outputs that protect the most work per byte go first. A failed read suspends a checkpoint for up to a second.
Once those seconds add up to the time that it takes to recompute, the output is recomputed, and the checkpoint stays.

A failed or cancelled job has no owner. A draining worker offers its outputs to any scheduler, which checks them against the log
and has the stores pull them (`scheduler/ended_jobs.py`).

### Checkpoints

Workers may come and go during a job, and `status` shows the cost. A **checkpoint** is a copy, on one store,
of a verified output that a task still needs. It saves only time.

| An output gets a checkpoint | When |
| --- | --- |
| In a drain | No worker that stays can take it. The outputs of a failed or cancelled job go to the stores first. |
| Under turnover | Its expected loss exceeds the cost of the copy. That needs a departure in this job or the previous one with its name. |
| Under disk pressure | Its last worker must give it up. |

A checkpoint is deleted once no uncommitted task would need it if every worker vanished. A failed or cancelled job keeps its
checkpoints for `retry`.

Checkpoints are a cache in each store's `DATA_DIR/checkpoints`. They survive restarts, failovers and power cuts, but are not
repaired or backed up, and a store deletes them when results or cuts need the space. Those of ended jobs yield to a running job's. The files of a `submit` or `restore` never displace those of a running job: a store refuses the files, or copies them later if a majority had room. A job has at most 1,048,576 on one store.
