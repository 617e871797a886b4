# Containing a rollback

When a reference fails its audit, about 200,000 executed descendants are void, and 600 workers start about 65,000 more
executions each second. Safety needs no message to a worker, because a superseded result is refused. The question is how soon
the slots stop doing void work, and at what cost. The target is 100 ms, 3 messages per worker and 1 MB.

## Options

All three run on a real cluster, as edits of a temporary copy of the package ([experiments/rollback](../experiments/rollback/README.md)).

| Variant | What it sends |
| --- | --- |
| `per-attempt` | A frame for each superseded attempt to its worker, and to its auditor if the audit is unreported. These frames are not acknowledged and messages between partitions stay batched, which favours this variant. |
| `cascade` | Each partition walks its records, tells the partitions downstream, and sends each affected worker one `Cancel` that lists executions. |
| `broadcast` (shipped) | If the failed attempt is a hub, its scheduler sends every worker one `Revoke` before the walk. Workers drop every present and future execution whose tag names it. The cascade follows for the records. |

Workers measure containment (from the verdict until the last of them has dropped its tainted executions) and tainted starts
(executions started after the verdict). Messages include acknowledgements. Bytes exclude TLS and TCP.

Unless stated otherwise, figures are medians (ranges) of 3 runs with 600 one-slot worker processes, 8 schedulers and 3 stores on
an otherwise idle 32-core AMD EPYC virtual machine. Each job was cancelled after its rollback. No partial ledger had a
violation: `storm` had committed about 40,000 unaffected tasks, and the main job, all of which descends from the reference, none.

## Results

The main job's first seconds (`nightly --samples 8000`, 204,000-208,000 attempts invalidated):

| Variant | Containment, ms | Tainted starts | Messages | Bytes |
| --- | --- | --- | --- | --- |
| `per-attempt` | 807 (667-846) | 20,936 | 336,345 | 5.3 MB |
| `cascade` | 194 (186-194) | 12,854 | 1,243 | 114 kB |
| `broadcast` | **63** (62-68) | **2,801** | 1,207 | 37 kB |
| `cascade`, 20 ms each way | 206 (204-227) | 12,834 | 1,243 | 80 kB |
| `broadcast`, 20 ms each way | 69 (69-82) | 2,983 | 1,207 | 37 kB |

The delay is added at the receiver of every frame between schedulers and workers, and between schedulers. Stores are not delayed.

`storm` (205,000 attempts invalidated):

| Variant | Containment, ms | Tainted starts | Messages | Bytes |
| --- | --- | --- | --- | --- |
| `per-attempt` | 478 (439-508) | 10 | 215,206 | 3.1 MB |
| `cascade` | 143 (140-163) | 4 | 26 | 26 kB |
| `broadcast` | **23** (20-26) | 2 | 1,214 | 63 kB |

- **Batching removes the messages; the broadcast removes the wait.** The cascade needs no more messages than the broadcast. But no
  worker hears of it until a scheduler has walked its partition, and a downstream partition starts only after the upstream walk.
- **`storm` is the easier case.** Its verdict arrives after 12 s, when almost every descendant that can be launched has run.
  The main job is the one that tests containment on busy workers.
- **The gain is small in makespan terms.** 10,000 fewer tainted starts of 9 ms each are 0.15 s of the cluster.
- **The shipped counter can undercount a cascade.** A `Cancel` omits executions that were reported before their partition learned of
  the verdict. For these tables, workers count starts by tag in every variant.

## Harder cases

With the broadcast, on the main job unless named:

| Case | Invalidated | Containment, ms | Tainted starts | Messages | Bytes |
| --- | --- | --- | --- | --- | --- |
| Four panel references fail together, and their root about 100 ms later (2 runs, totals of 5 rollbacks) | 206,000-208,000 | 79 and 140 (the slowest rollback) | 1,393 and 2,072 | 6,008 | 183 kB |
| Six unverified hubs precede the reference, so no tag names it | 206,161 | 180 (157-203) | 9,401 | 1,243 | 111 kB |
| `mesh`, the largest rollback of its first 7 s | 178 | 0 (no running descendant reported) | 0 | 260 | 17 kB |

- **Nested and overlapping rollbacks** cost one broadcast each. The 140 ms run waited noticeably for the host's CPUs. So did a
  third, in which only two rollbacks were broadcast (114 ms).
- **A hub that does not fit in the tag** falls back to the cascade and misses the 100 ms target. Its tainted starts are a lower
  bound, because no tag identifies them.
- **On `mesh`** a rollback crosses partitions at every level, so it needs about 1.5 messages per invalidated attempt. That is
  affordable only because the throttle keeps such rollbacks small.
- **The first nested runs reported one broadcast of five.** A partition retained the statistics of its 8 largest rollbacks by local
  descendant count, which dropped a broadcast whose descendants were in other partitions. The figures above rank broadcasts first.

**Other jobs.** Ten-task jobs ran back to back beside the main job. The rollback did not slow them (ranges over 3 runs):

| Period | Median latency, ms | Maximum, ms |
| --- | --- | --- |
| The 3 s before | 157-173 | 268-408 |
| The second that contains the rollback | 114-185 | 275-396 |

## Storms that run to their end

These runs count tasks and bytes on a shared, noisy machine. No audit fails at random, and every complete ledger was checked.
They use `storm --samples 1500` (51,250 attempts invalidated), 3 schedulers and 8 workers of 25 slots.

- **No unaffected task is redone.** All 12,506 committed their first attempt, in each variant. At full size (205,000 invalidated,
  8 schedulers, 600 slots, broadcast), so did all 50,012, in both runs.
- **Memory.** Over ten storms on one cluster, the three schedulers together held 194, 199, 201, 201, 203, 203, 204, 205, 205 and
  205 MB. The median worker went from 36.0 to 36.9 MB. The last five storms add 0.2 MB per scheduler each; ten storms cannot
  show that this reaches zero. [soak.md](soak.md) covers a longer run.
- **Failover.** A scheduler was killed as soon as a report showed the failed audit, each of the three in turn. 14 such storms
  ended with a correct ledger in 31.8-33.1 s, against 31.6-32.3 s without a fault. In four, the killed scheduler held 2,253
  uncommitted unaffected tasks, which the new owner ran once. In one further run the driver, which then did not check whether the
  job had ended, never saw a failed audit and timed out. Its logs were not kept, and 12 later runs did not reproduce it.

A real kill cannot be timed between two messages. The deterministic simulator covers those orders in
`tests/simulation/test_rollbacks.py`: an owner that dies before its rollback messages arrive, a paused downstream scheduler, two
rollbacks that share a descendant, and each position of a failing hub in a chain longer than the tag.

## Hubs that do not fit the tag

| Option | Objection |
| --- | --- |
| Send the cancellations between the walk and the cleanup | Still one walk per hop between partitions |
| Restarted hubs (tags.md) | Covers a chain of hubs, but not a task that reads seven unrelated ones |
| Number the distinct sets of hub ancestors at compile time | Changes the stored graph, and says nothing of attempts |
| **An alias**: the sixth entry is a hash of all further hubs | Chosen |

A partition tells the job's other partitions each alias that it creates, within a tick. The owner of a failed hub then names
every alias that contains the hub in the same `Revoke`, so the tag's size and the message count are unchanged. Nothing depends on
delivery: a scheduler cancels whatever the revocation did not name.

A worker took 0.4 to 0.8 ms of CPU for a revocation, half of it to find the results that wait out an audit delay. Five nested
broadcasts to 600 workers on one host made that 2 s. Those results use no slot, so one scan 0.3 s later now serves all five.

| 600 workers, quiet, 12ccc36 | Containment, ms | Before | Messages | Bytes |
| --- | --- | --- | --- | --- |
| The main job | 56 | 62-68 | 1,207 | 53 kB |
| Behind six hubs | 46, 63, 88 | 157-203 | 1,207 | 96 kB |
| Nested: the slowest of five rollbacks, and their totals | 39, 43, 98 | 79-140 | 6,007 | 261 kB |

With a load average of 60 to 75, the last two took 65 to 112 ms and 104 to 121 ms. The later scan was not measured by itself.

## What `containment_ms` left out

| Fault | Now |
| --- | --- |
| The verdict's wall-clock time crossed between schedulers unconverted, so a cascade's figure included their clock skew. | Schedulers estimate each other's monotonic clocks from round trips, as they do the workers'. The arrival of the answer caps the figure. |
| A worker that never answered did not count. | `unacknowledged_count` |
| A worker answered when it had asked for the kill. | It answers when the process tree is gone. |
| A partition that had nothing running when the cascade reached it reported 0. | The time at which it learned is a lower bound. |

[fleet-size.md](fleet-size.md#containment) has the stages of a revocation on separate machines.

## Choice

The broadcast for hubs, and the cascade for everything else. Only the broadcast meets 100 ms, but it costs two messages per worker
however small the rollback is, which the main job's 10,000 ordinary audit failures could not afford.

## The rules in 0.5.0

### Rollback

1. If the failed attempt is a hub, its owner sends every worker one revocation, which names the hub and up to 128
   aliases that contain it. Workers drop the matching queued and running executions and delayed audit results, and any
   that arrive later.
2. The owner walks the launched descendants and withdraws their execution ids. This step alone provides safety.
3. It sends one cancellation to each worker that still has an execution that the revocation did not cover, and one
   message to each partition that consumed a superseded output. Those partitions continue at step 2.
4. It logs the superseded attempt ids. Their tasks run again only then, so no later owner can adopt a replaced attempt.

Every result, verdict and error passes one check of job, partition, attempt and execution id
(`ExecutionTable.end_executions`). The attempt number contains the epoch that launched it. Whatever fails the check is
counted and changes nothing.

An error on unverified inputs is held like a result: a rollback discards it. Once those inputs are verified, it is evidence that its
whole step fails, but it uses none of the task's retries.
