# Disk as a scheduled resource

Last copies are [no longer evicted](#no-last-copy-is-evicted). 2a12099 has the code that evicted them.

## The problem

`nightly --samples 400` with 64 KiB outputs, on four workers with 40 MiB each, stopped at 1,458 of 20,033 tasks. Launching
by longest remaining path runs the job level by level, so all 400 samples hold files at once: about 400 MB at the widest
level, where one sample needs 2 MB.

## Options

| Option | Verdict |
| --- | --- |
| The scheduler adds up the sizes of its pins | It misses other schedulers' pins, external files and failed jobs. The worker reports one number instead: the share of its budget that it cannot evict. |
| Always launch depth first | A consumer then starts right after its producer, which maximises what a failed audit undoes (speculation-policy.md). Used only under pressure. |
| Depth first by task index | A join lies in another stratum than its samples, at a later index, and would starve until every sample had started. |
| Shortest remaining path first, in order of arrival (chosen) | The existing ranks, reversed. A new sample starts only when nothing deeper is ready. |
| Admit a task only if its output fits | Output sizes are unknown in advance. |

The steps are in docs/architecture.md. The order changes at 40%, because the samples that are open by then still grow.

## Result

The same job finishes in 147 s (one run, shared machine, `cluster up --workers 4 --disk-mb 40`). About 650 results are
unverified at any time. A file is freed only when its consumer commits, so the rate is the budget divided by the audit delay.

The conditions for a spill, and a limit on recomputations, came later: see [the bug](bugs/placement-full-disks-never-spill.md). The inputs of one very wide join must still fit on a disk.

## No last copy is evicted

Up to 2a12099 a full worker beside full stores gave up last copies, to recompute them later. With the [durable frontier](durable-frontier.md), a recomputation
that differs rolls its output back, so that eviction could repeat for ever. Three rules were possible.

| Rule | Outcome |
| --- | --- |
| Evict a revocable output once; keep one that has been replaced, or is in a cut | Built first. 16 simulated cohorts that used to finish beside full or small stores failed for space or stopped. What piles up on the disks is what a cohort step or a later segment reads. That is a cut, so almost nothing was evictable. |
| Evict cuts too | Not built. The stores must hold the cut anyway, so the job would recompute only to wait again. |
| **Never evict a last copy; wait for the stores** | Chosen. Eight layouts of disks, slots and chains, in one and two partitions, wait, say so, and finish with no recomputation once the stores have space. |

The cost: a job whose intermediates fit neither its workers nor its stores used to finish by recomputation, if its commands were reproducible. It now waits.

The rule removed the search for stalled workers, the order of evictions, the message with which a consumer protected another partition's output, the limit on launches during
recomputations, and the counter of first results in each `Pong`. It also removed the failure after 60 blocked checks. A task that does not fit beside outputs that can leave only for
full stores is repeated without using an attempt, at most every 16 s. One that fits no empty disk still fails, once those outputs have left.

**A deadlock that the wait uncovered.** One layout stayed stopped after the stores had space. The slower of two workers was full of audited outputs that descended from unaudited ones, and
the missing audits needed its disk. No store may take unverified bytes, and the other worker had released its second copies. We had expected the release of outputs that await their other
execution to cover this, but these had both results. A full worker on which an execution did not fit, and from which nothing can leave, now rolls back its last speculative attempt at each check.
That task then waits for verified inputs, so it cannot fill the disk that way again. `test_speculative_outputs_yield_their_space_to_the_audits_of_their_ancestors` is that layout.

## The rules in 0.5.0

### Disk pressure

| Use of a worker's disk budget | Response |
| --- | --- |
| 40%, on average; or 80%, so that a task has too few failure domains with space | Tasks nearest to a final result launch first, so that samples finish and free their files. |
| 60% | Third and later copies are released. A checkpoint or a cut counts as one copy. |
| 80% | Second copies are released, and the verified outputs that are needed last get checkpoints. The worker is chosen last. It starts a new attempt only if nothing can leave it, and no execution or commit is in progress. |
| Any, for 20 s after an execution did not fit | As at 80%, for all its verified outputs. Then it releases the outputs that their attempts' other executions will supply again. Each scheduler gives it one retry at a time. |
| 80%, after an execution did not fit, and nothing can leave | Its speculative attempts are rolled back, one each second and the last first. |

A worker never gives up the last copy of a verified output. `OutputTable.may_drop_copy` decides every drop.
