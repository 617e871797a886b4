# Reusing the results of earlier jobs

The [durable frontier](durable-frontier.md) has replaced the deferrals, hold requests and retention of reused outputs. 2a12099 has that code.

## Problem

In a week's trial, a typo in the last step discarded 290 committed tasks, three late samples reran everything, and every
job rebuilt the index. A stale reuse is worse than any of these: it puts a wrong variant into a report.

## Where the decision is made

| Option | Outcome |
| --- | --- |
| A key per task in every commit record, and a lookup table in the sink | Rejected unbuilt. Every job would pay a hash and 32 bytes per task, and a hash cannot say *why* a task runs. |
| The client writes the reused results straight into the new logs | Rejected unbuilt. It is the fastest, but cannot cut off early, and needs a second commit path without the check of input digests. |
| The client selects candidates, and the scheduler matches input digests | Chosen. |

The client compares the two compiled jobs field by field, so a field that is added later prevents reuse until someone
lists it as invisible. It copies the candidates into the submission, so the earlier job can be deleted at once.

In the scheduler a reused result is an attempt that is audited from the start. Rollback, release order, failover and the
edges between partitions needed no new state, and early cut-off works on unaudited outputs.

## Mounts

A mount's fingerprint samples large files and leaves out timestamps, so that equal copies agree. Masking a region of a 3 GB
reference keeps its size and misses the samples, and the first version reused the stale results. Hashing a terabyte at
each submission is too slow, and comparing a ctime with the commit time would depend on clocks. Each result instead records
an 8-byte *stamp* of its worker's copy: the directories, and the times of sampled files and git references. Some worker must still have
that stamp. The price is a needless run after a sampled file was merely touched.

## Dead ends

A committed result whose bytes are gone can only be recomputed to the same digest. A command that prints the date passes
its audit and fails that recomputation the next day, for ever. So a reused result must stay uncommitted while a task may
need bytes that the sink lacks.

| Rule | Why it fails |
| --- | --- |
| Commit when every consumer is verified or reused | A consumer is verified only after its inputs are. And a consumer's reuse can be undone: a late sample needs the index, the index is gone and comes out differently, and now `align` needs `trim`. |
| Commit when two workers still have the bytes | Only narrows the window. |
| Hold everything until the whole job is decided | A night that reuses only its index would release nothing until its end. |
| Copy every reused intermediate to the sink | Terabytes for a typo, and an evicted file reruns a task that nobody needs. |

The chosen rule has three parts.

1. The client computes a closure: a task that may run makes its consumers and its inputs outside the sink "may run" too.
   Whatever lies outside is never held. An identical job therefore needs no cache at all.
2. A partition computes the same closure over its held results as outcomes arrive, and releases what drops out.
3. A result is copied to the sink when a task will read it, when another partition consumes it, or when no outcome is due
   that could end its wait. If the copy fails, the attempt is superseded and the task runs.

Copying whatever crosses a partition avoids distributed termination detection. A partition waits for a remote input only
if the client has shown that nothing in that input's ancestry waits, so waits have no cycle.

One dead end escaped the design and the first 2,900 seeds. Small outputs are in the log, so they were never held, but a
scheduler forgets a value once its consumers have committed. Recomputing such a consumer then recomputed the reused
input. The value now comes from the plan, and the simulator refuses any recomputation of a reused attempt.

The cost that remains: a new owner adopts no execution that read an uncommitted reused result, so a failover repeats it.

### Holding instead of copying

Part 3 of that rule made every further job of a WDL workflow copy its BAMs to three stores, and keep them until the job was deleted.

| Option | Outcome |
| --- | --- |
| Commit at once, and recompute what turns out to be gone | Rejected unbuilt: a week later everything is gone, and every dated output is a dead end. |
| Take a consumer's first result as the proof that the bytes exist | Rejected unbuilt: without speculation that consumer never starts, and a long one delays the commit for hours. |
| A checkpoint for each | Rejected unbuilt: it still copies each BAM. |
| Ask the two original workers to hold the output, and commit once one has | Chosen. If neither responds, another worker looks in the stores. |

This is the second row of the rejected rules, and it does only narrow the window. What changed is that checkpoints now cover
drains, turnover and unreproducible steps, and that an output which depends on the day is outside the assumptions of one job too.
If both holders are lost and the recomputation differs, the consumers fail, and the next `--reuse` runs the task afresh.

A recomputation first tries the earlier job's workers for the reused inputs that it needs. Three of 1,500 seeds failed at first:
`corrupt_attempts` hit the recomputation of a reused attempt, whose number in the new job is 1.

## Speed

`nightly` (2,000,417 tasks) with one sample changed runs 6,644 tasks. About 35 of them fail an audit of up to 6 s, so
two audit rounds, about 12 s, are a floor. These runs had 24 workers with 100 slots and 8 schedulers, on a machine that
other work loaded to 20 to 40 on 32 cores; two runs each.

| Version | `submit_s` | `makespan_s` |
| --- | --- | --- |
| First | 11.7, 12.2 | 18.1, 20.0 |
| Ids hashed in numpy, logs read during the compilation, partitions with changed tasks matched first | 9.0, 9.8 | 16.1, 16.4 |

- Comparing the jobs took 2.8 to 3.1 s with a dictionary of ids, and 0.7 to 1.0 s with vectorized hashes.
- Reading the logs in a thread beside the compiler gained almost nothing: both need the GIL, and the read grew from
  3.6 s to 5.5 to 7.0 s. It has 271 MB in 3,884 entries: 0.8 s of transfer, 1.0 s of decoding and 0.9 s for the columns.
  Up to eight processes now do it.
- At first the changed tasks started after about 5 s, when nearly everything had been matched. Partitions without any
  now get an eighth of the matches per tick, so the changed tasks start after 2 to 3 s and the rest overlaps their audits.

With 600 workers of one slot, the night took 88.1 s and three resubmissions 23.0 to 24.5 s, at a load average of 33 to 60.

| Phase | Seconds |
| --- | --- |
| Compilation, beside the reading of the logs (1.9 to 2.6 s alone) | 4.2 to 5.3 |
| Decoding and comparing the jobs | 1.5 to 1.7 |
| Encoding the plans | 0.8 to 1.0 |
| Upload of 267 MB | 0.6 to 1.1 |
| Until most of the changed tasks have run | 3.3 to 4.5 |
| Two audit rounds, which overlap the remaining commits | About 12 |

| Change | Its own gain |
| --- | --- |
| A result on verified inputs goes from waiting to verified in one transition, unless it is exported or may be held. It had needed five transitions, two hashes of its input digests and repeated offers of each consumer. A tick now covers more tasks, so the other partitions' share fell to a sixteenth. | `makespan_s` from 15.5 to 15.9 s to 14.2 to 14.6 s. The load also fell, to about 20; at 24 to 32 it was 15.0 to 16.1 s. |
| Outputs of 32 bytes reach the client as one column, because unpickling 2 million objects held the GIL against the compiler. Partitions with equal ids are matched by digest, and four threads encode the plans. These were timed together. | `preview_reuse` from a median of 7.1 s to 4.9 s in six alternating runs each: 1.3 s in compilation, 0.4 s in comparison and 0.5 s in encoding. |

With both changes, `benchmarks/reuse.py nightly --workers 600 --slots 1` gave 23.4, 20.7 and 21.3 s against a night of
109.6 s, while the load average fell from 107 to 52.

A job without reuse pays nothing measurable: `benchmarks/state_machines.py nightly --samples 2000 --time-scale 0` gave
23.0 to 26.4 µs of scheduler time per task before and 17.9 to 24.3 µs after, in three alternating runs on the loaded
machine, and 141 log bytes per task in both.

## Starting the changed tasks first

The 5,000 reports that run again descend from nearly all 250,000 tasks of their panel, so they waited until those had been
matched one by one and given an attempt each. They need only their inputs' values.

| Option | Outcome |
| --- | --- |
| Let the client mark unchanged ancestors as verified | Rejected unbuilt: it drops the check of input digests before a commit. |
| Leave the digests of short outputs out of the plan | Rejected unbuilt: it saves a third of the upload, but a flipped bit in the client would go unseen. |
| Verify each wave of tasks with numpy, and queue only their vertices for the commit | Chosen. One SHA-256 per task remains. Attempts are created for one log entry at a time, and entries are paced while a primary runs. |

Every partition reads a reference from another one, which is announced before it commits. Its descendants would then all be
speculative, and take the slow path. The readers of an unchanged reference therefore wait for its commit.

With 600 workers of one slot on an otherwise idle machine, three resubmissions then took 18.9 to 19.5 s against a night of
82.8 s: 3.1 s of compilation, 0.9 s of planning, 1.0 s of upload, about 2.2 s until the reports started, and two audit rounds.

They also had 16,408 executions, against 13,562 after a night on 12 large workers. A value that committed in one entry with all
its consumers was not logged, so 1,400 unchanged tasks ran again to produce it. Short values are now always logged, up to
128 MiB a job. That adds at most 33 bytes a task to the main job's log. Executions fell to 13,410. The gain in time is
unknown: the next three runs took 20.4, 25.3 and 27.9 s against a night of 85.6 s, but their virtual CPUs waited 44 to 251 s for
the host, against less than 1 s before. In the two slow ones, matching began only 3 to 4 s after the submission.

Jobs of commands had two further costs in the client. CPU seconds for 200,000 commands with fabricated records, one run each:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Sending a reader process's records, and receiving them | 2.6 and 1.6 | 0.15 and 1.2 | MessagePack instead of pickle |
| Comparing identical jobs | 0.8 | 0.3 | Mounts are compared once for each batch |
| Comparing jobs whose files have moved | 4.8 | 2.0 | Fields are compared as tuples |

## A night of commands with logs

Each commit record held up to 8 kB of logs. Reuse carried them through the client, the plan, the schedulers and the new log.

| Option | Outcome |
| --- | --- |
| Refer to the earlier job, and refuse or delay its deletion | Rejected unbuilt: one reused index would keep a whole night, and a backup of one job would be incomplete. |
| Copy the logs when the earlier job is deleted | Rejected unbuilt: a deletion could then fail for space, or be interrupted. |
| A blob for each command | Rejected unbuilt: 2M blobs to index, and packed blobs are copied between jobs. |
| A compressed blob for each entry, which the new job's manifest lists | Chosen. Collection, repair and backup follow the manifest already. From 16 KiB the blob has its own file, so the stores link it. |

The submission hashes every linked blob, and a linked blob keeps the logs of its entry's other commands.

`benchmarks/large_log.py --samples 2000` has 100,049 commands with 8 kB of random digits each. Three alternating runs on an idle
32-core machine, with 8 schedulers:

| | Before | After | A first submission |
| --- | --- | --- | --- |
| Client | 2,146-2,164 MB | 564-570 MB | 518-597 MB |
| Schedulers | 2,443-2,446 MB | 552-553 MB | 460-472 MB in its first 10 s |
| Added to each store | 1,686 MB | 45 MB | 866 MB before, 460 MB after |
| Until the job has succeeded | 20.9-28.2 s | 5.8-6.6 s | |

Without the logs, objects were the next cost, so outputs stay encoded until their commit, and the fields that a step's commands
share are stored once. The client's peak for 2M commands, in single runs on a loaded machine, against 1.5 to 1.6 GB for a first submission:

| Version | Peak |
| --- | --- |
| No logs, encoded outputs | 3.15 GB |
| Logs read after the compilation, specs decompressed on demand, two encoding threads | 2.26 GB |
| A fixed mmap threshold. The compiler's threads kept 0.9 GB of which 29 MB was live, and `malloc_trim` freed only a quarter. | 1.46 GB |
| The earlier job's specs compared one partition at a time | 1.17 GB; 1.30 GB with the upload |

This costs time where memory was no problem: reusing 400,000 instant synthetic tasks went from 2.3-2.8 s to 3.3-4.0 s. Reader
processes now start from 100,000 records each instead of 250,000; with 50,000, planning went from 1.6 s to 1.2-1.4 s.

The schedulers still hold their plans: 1.69 GB for 2M commands, against 1.0 GB ten seconds into a first night. Against a whole
first night of 100,000 commands on 20 slots, it was 311 MB against 288 MB. Reading plans from the stores in pages is untried.

## Checks

Half of the simulator's seeds continue with up to three edited jobs that reuse the earlier ones, with commands whose
output depends on the day and with caches that have lost some files. The expected output of a reused attempt is computed
from the new job's definition. Random runs missed the seeded bugs that need a slow copy, a diamond or a rollback after a
copy, so those have scripted scenarios.

## The rules in 0.5.0

### Attempts of reused tasks

The client gives each partition the earlier results that its tasks may reuse. A task whose inputs have the digests that such a result read gets an attempt
that is audited from the start. Like any other, it is rolled back with its inputs, verified after them, and recomputed if its files are lost.
