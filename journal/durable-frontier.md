# A durable frontier

## Problem

Up to 2a12099 a task committed as soon as it was verified, while only two workers held its output. A commit is final, so that output
had to be recomputable, byte for byte, for as long as any descendant was unfinished. A date in a file breaks that. Each patch protected
one more kind of output: retention for marked steps, for reused results and for unreplayable executions, a rate-limited checkpoint of every
command, copies at midnight, and up to 28 recomputations under a restored clock. Retained outputs filled the stores, so they were evicted, with
markers and confirmations. The result still had one known loss of data and two known hangs, and at a real night's 80 TB the copies would have reached
almost nothing.

The rule that replaces all of it is that of optimistic recovery: commit only a state that can be recovered. After every entry, each committed
output with an uncommitted consumer is inline or on a majority of stores. Everything after that frontier is revocable.

## Where revocable rows go

| Option | For | Against |
| --- | --- | --- |
| No new log state | Least format | Results stay in workers' memory until their commit. A failover or "cancel, fix, `--reuse`" redoes every open segment. |
| Keep `tasks` as the verification record, and add a column `committed` | A commit is a list of indices, so it is atomic at any size. Each row is written once. | About 20 readers must filter, and one that forgets shows a revocable row as a result. Every reader must join a row with a later entry. |
| **`tasks` keeps meaning committed, and `verified` is a nested batch** | No reader of results can show a revocable row. The nested batch has the same type, so the reuse planner reads it with the same code. | A row is written twice, and its attempt stays in the scheduler's memory. A commit must fit one entry. |

The third was built. A wrong result in a report is the worst outcome, and this option excludes it by construction. Its costs:

- Logs are the large part of a row. The pipeline now splits them off itself, so the attempt keeps a reference and they are stored once.
- A segment is cut when it has filled an entry (8,192 tasks or about 2,000 commands), or when one of its workers appears in a second failure
  domain, which an entry cannot express. Only a merged commit is larger, at most eight times (65,536 tasks or about 16,000 commands), which keeps its request to a store within a frame.

## When to commit

The first plan counted the tasks of each segment, and committed it when all were verified. That needs exceptions for failed, blocked and
unplaceable members. The rule that was built needs no count: **the verified part of a segment commits whenever that costs no extra copy.**
An output is *open* while only unverified tasks of its own segment need it. Without an open output, the cut holds only boundary outputs, which
are copied in any case. A complete segment is a special case, and so is an inline output on committed inputs. The event that closes an output is
also the one at which workers release it, so every output that can come to be in a cut is still held.

A root (published, without consumers, exported, a hub, next to a task with a network, or omitting inputs) forces the rest. It takes *all* verified tasks of each
ancestor's segment. Taking only its ancestors was rejected on paper: an ancestor with a verified sibling consumer would be in the cut after its
workers had released it.

The entry does not trust the plan. `CutTable` derives the cut from the reference counts for exactly the entry's rows, and the stores refuse the entry
unless a majority has those blobs. A mistake in planning therefore costs an epoch, not data.

### Segments

Segments are computed when a partition is loaded, so stored jobs need no migration, and a job without blobs computes none.

- Counting the crossing edges on the longest path, as first planned, cannot see a path through another partition. The stage is instead the highest *level* of an
  external input, and the levels of remote inputs are known.
- That alone divides a sample wherever it reads a reference that is built later than its own first step, such as an index at the alignment. The trimmed reads would be in the
  cut. An input below the level of the unit's first exit cannot descend from the unit, so it raises no stage. The comparison must be strict: with "at most", two
  units that read each other at one level wait for each other. `test_no_segment_waits_for_itself` checks random graphs.
- Without groups, an edge is internal if neither end has a fan above 16. The partitioner's units were not used, because the compiled graph does not keep them.

### The order of launches decides the cut

`python -m experiments.cuts.measure` runs `panel`'s graph, sizes, durations and audit delays through the real state machines in simulated time. Copies take almost no
time there. The share is of the bytes of all intermediates, without references and results.

| Code | Options | Durable | Of which |
| --- | --- | --- | --- |
| Launches by longest remaining path | `--samples 80` | 13.52% | `merge` 12.29% |
| The readers of one output launch together | `--samples 80` | 1.07% | `recalibrate` 1.04% |
| | `--samples 80 --compression 1 --partitions 3` | 1.15% | 1.04% |
| | `--samples 160 --no-groups` | 1.07% | 1.07% |
| | `--samples 400 --partitions 5` | 0.15% | 0.14% |

On real processes and commands, `panel` with 64 samples at a compression of 200 on two workers made 1.13% durable, and wrote no checkpoint.

The abstract model had promised 1.6%, but knew no launch order. A sample's QC branch is short, so it launched last, long after the published BAM had reached its
deadline. The merged BAM, which QC reads, was then open in nearly every sample. Giving the consumers of one command's output the best of their ranks fixed that, and the simulated night took 91 s in both
cases. It also frees that output on the workers earlier. What remains is the cohort step's output, whose share falls with the size of a batch.

A side branch that stays large beyond its first task, or a published task beside a long one, can still put a large output into a cut.

### Cost

`benchmarks/state_machines.py WORKLOAD --samples 600 --time-scale 0`, three times beside 2a12099, on a machine with a load of 80 on 32 cores. The times varied by half, so the
table has the scheduler's time per task divided by that of the workers in the same process.

| Workload | 2a12099 | Now |
| --- | --- | --- |
| `nightly` | 0.82, 0.86, 0.88 | 0.85, 0.87, 0.90 |
| `mesh` | 0.90, 0.91, 0.92 | 0.90, 0.91, 0.91 |

Their outputs are inline, so a batch of verified attempts passes the planner with one check. The log has the same bytes per task.

## When a cut cannot be copied

A job that ran on small stores before must not start to wait. So a refused cut is not an error: the tasks go on with revocable rows, and once all consumers
of the refused output are in commits, those are merged with their ancestors. The output is then internal. Only if no further task can be verified is the copy
*required*, which lets the stores exceed the share of optional cuts. A job in one partition, without `network`, thus needs space only for its
results, unless a merged commit would exceed eight entries.

The same merge replaces the deferrals of `--reuse`. A reused gVCF whose bytes are gone is not recomputed for the sake of its cut while its consumers may be reused too.
A reused result whose consumers are *certain* to be reused commits without its bytes. That is the one exception to the rule: the plan, which is durable, already holds
the consumers' results. Without it an unchanged night would be recomputed wherever an edge crosses partitions.

The exception had a hole, which a model's check of the promises found: `retry --accept-changed-mounts` dropped the plan, so a consumer had to run on bytes that no longer existed. Now
the plan is final once any partition has committed a reused result. The summaries already count those, so the log needs no new field. The outcome is that of a later cancellation, and each
reused row names the trees on which it ran.

## Tasks that fit no worker

At first only roots forced a commit. A segment whose next task waits for a larger worker then stayed on the workers for as long as that took. Now an open output commits
after 20 s if a consumer is ready and no two known failure domains could run it. Absent workers count, so turnover does not trigger it, and the cut is optional.

That made `checkpoints_of_small_files_block_result_for_ever` hang again. The guess was that the cut of 36,000 tiny files had taken the result's space. It took 4 MB. The
write-ahead log of the store's index had grown to 35 MB and was never truncated, which the stores now prevent.

A cut can still take space that a later result needs: both must be on the stores for one moment. The job then says that it waits for space.

## Failures

A typo in a late step must not copy the night. A failed partition commits its roots, and gives the remaining segments 10 s. Leaving those out entirely was
simpler, but a small failed job would then have had no committed ancestors in its ledger, and its fix would have depended on workers' caches. What does not fit stays a revocable row for `retry` and `--reuse`.

## Traps

| Trap | Repair |
| --- | --- |
| Reference counts drop when an entry is sent. A snapshot or the end of a recomputation could then send `Consumed` before the entry was logged, and the producer would free a cut that a failover needs. | `Consumed` is sent only while no entry is in flight. |
| A checkpoint named a task, so that of a revoked attempt would pass for its successor's. | It names an attempt. Number 0 stands for a commit of an earlier release. |
| After a takeover, a revocable row's remote inputs are unknown until their snapshot. | The row becomes an audited attempt, and passes the ordinary frontier and its check of input digests. |
| A cohort step is verified without a sample, the job is cancelled, and the sample succeeds in the retry. | A restored row that omits inputs is always superseded. |
| An entry names one set of pins for all its rows. | So is a restored command that ran on other pins. |
| A row could be logged before the queued commit of its input. | Revocable rows go only into an entry that empties that queue. |
| The survey of steps waited for a step's first *commit*, and that segment could wait for the undecided tasks. | A step counts from its first verification. |
| A store that is short of space deletes unlogged blobs, and an entry that had to fetch them again would block the whole log. | Copies older than 10 s are requested once more first. |
| An output is neither revocable nor durable while its entry is in flight. This one was [missed](bugs/irrevocable-output-is-recomputed.md). | It is never recomputed then. |
| After a failed partition had settled, a differing recomputation could revoke nothing, and was repeated until the job ended. | The settlement ends all recomputations of revocable outputs. |
| An earlier release's committed output may depend on a retained, dated ancestor whose direct consumers have all committed. | An output that was committed without a copy refers to its inputs, transitively and across partitions, until it is copied or consumed. Releasing all such references at once was rejected on paper: two partitions wait for each other. |

A verified hub still leaves the tags at once. Keeping it until its commit would only let the broadcast of a revocation match more executions. Those are
cancelled by id instead, and safety rests on the walk in either case.

One differing recomputation revokes. Asking a second domain would save a segment when a faulty worker is to blame, but costs an execution of every ancestor whenever a date is.

## The rules in 0.5.0

### Commit

An audit compares the digests, the input digests and every reported field of the files. The task id that names an input
directory comes from the job.

1. When an attempt's tag is empty, the owner compares the input digests that both executions really read with the
   inputs' verified digests. This check does not use the tags. A mismatch rolls the attempt back, logs at level
   `critical` and raises `input_mismatch_count`.
2. The attempt is now verified. If its output is inline and its inputs are committed, it commits with the next entry. Otherwise the
   entry has it as a **revocable row**, which no reader of results sees.
3. The verified tasks of a segment become one commit once none of their outputs is **open**, which means needed only by
   unverified tasks of that segment. A **root** that is still revocable at its deadline forces the commits of its ancestors' segments,
   with the open outputs in their cuts. So does a segment that has filled an entry.
4. A majority of stores pulls the commit's results and cut from the workers, in batches. After the commits of its inputs, and a second check of the
   input digests, the commit is irrevocable.
5. It goes into one batch, which lists the cut again for exactly its rows. One fenced etcd transaction appends the batch to the
   partition's log, and fails unless a majority has those blobs.
6. Only then do other partitions hear that those tasks are verified, so the logs at any revision are closed under
   ancestry.

So after every entry, each committed output that has an uncommitted consumer is inline in the log or on a majority of stores. The
one exception is a reused result whose consumers are all certain to be reused.

| Event | Response |
| --- | --- |
| All consumers of an output that is in no cut are verified | The workers release it. |
| All consumers of a cut output have committed | The entry frees it on the stores, and the workers release it. |
| A revocable output is lost and needed | It is recomputed. If it differs or fails, it is **revoked**: it and its verified descendants become live again, and are rolled back. |
| A cut output is refused for space, or lost | Its commit is merged with those of its consumers, up to 65,536 tasks, so that it needs no copy. If no further task can be verified, the copy is **required**, and may use more of the stores. |
| A takeover or a retry | Each revocable row becomes an audited attempt and is verified again, unless it omits inputs or ran on other pins. |

Each output has one durability state (`partition/state/durability.py`), and `OutputTable.may_drop_copy` decides every drop of a needed copy.

### Commits and cuts

A task whose audit has passed on verified inputs is **verified**. It is **committed**, and a client can read it, once the job could
continue from it without any worker. So each committed output that an uncommitted task reads is inline or on a majority of stores.
The exception is a reused output whose consumers are all reused too. Once a reused result has committed, the rest stay reusable, even after `retry --accept-changed-mounts`.

To copy little, the tasks of a group commit together, up to an edge that leaves the group and leads back to it. That
is a **segment**, such as a sample's steps before a cohort step. Only its **cut** is copied: the outputs that other segments read.
Without groups, a task with more than 16 inputs or consumers separates segments. Give each sample a group, so that its
intermediates stay on the workers.

| Task | Commits |
| --- | --- |
| Its output is inline, and its inputs are committed | At once |
| Other partitions or a task with `network` read it, over 1,000 tasks descend from it, it has `network`, or it omits inputs | As soon as the cut is copied |
| Published, or without consumers | With its segment, but after 3 s at the latest, plus the copy of the cut |
| A task that reads it is ready, but fits no worker | After 20 s, if the stores have space for the cut |
| Any other | With its segment, or with a descendant |

An early commit also copies the outputs that the rest of the segment has yet to read. A job that fails commits its verified tasks of the
first three rows, and as many others as the stores take in 10 s. `retry` and `--reuse` use the remaining verified tasks too, as they do those of a cancelled job.

The stores repair and back up a cut like a result, and free it when its consumers have committed. A failed or cancelled job keeps its cuts
until it is deleted. If the stores lack space for a cut, the job goes on, and commits the segment together with
its consumers. If that is impossible, `status` says that commits wait for space, and they continue once there is some. A task
fails if the job needs a copy of its output, and one of its files is larger than the stores' disks.
