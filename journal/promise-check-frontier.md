# Independent promise check of the durable frontier

A model that had written none of the code ran this check, starting at 51ca95c5. It read the code for windows in which a promise breaks, and then aimed
faults at each. All runs were on one busy machine, with three stores, fsync and TLS, and with several clusters on two to four cores. No time here is a measurement.

Four windows broke. Random faults found none of them.

## What is promised

| Source | Promise |
| --- | --- |
| P1 | A result has an audited ancestry, is never retracted, and survives a minority of stores. |
| P2 | Committed results equal those of a run without speculation and faults. |
| P3 | A task commits once, and superseded attempts are refused. |
| P4 | Nothing is acknowledged or committed without a majority. |
| P5 | Once faults stop, every job finishes. A failed job first commits its independent tasks. |
| Invariant 17 | Each committed output with an uncommitted consumer is inline or durable. No promise depends on a recomputation giving the same bytes. |
| files.md | A lost verified output is recomputed, and replaced with all descendants if it differs. Cuts are repaired and backed up, and freed only when their consumers have committed. |
| files.md | A job without space says so. `retry` and `--reuse` use verified tasks. A drain hands outputs over. An unfinished job of 2a12099 copies what it needs. |

## What broke

Each was reproduced on real processes, and each control without the trigger held. The same reproduction held after the fix.

| Window | Observed | Cause | Fix |
| --- | --- | --- | --- |
| The stores pause between the copy of a cut and its entry, and the output's two workers are replaced. | The consumer failed with "The committed output was lost and cannot be recomputed", although a majority held the bytes. | The output was irrevocable but not yet durable. A failed read started a recomputation, which differed and could no longer revoke. | 8d56848f |
| A WDL call's only consumer fails, the stores refuse its cut (700 MB on 1.2 GB), and a scatter waits for its `glob`. | None of the two healthy shards ran. | The call stayed verified, and the front end counted each uncommitted call as failed. | ecd67d85 |
| A WDL call writes the time into a file and a `String`. Both are read in the next job, and its workers are replaced in between. | That job committed a report with the old value and the new file, and released its group. The final outputs were right. 2a12099 does the same. | A pasted value has no edge, so the replacement of its source missed that descendant. | 4e008bf1 |
| A job with `--reuse` is cancelled early, a mount changes, the caches are lost, and it is retried with `--accept-changed-mounts`. | A consumer failed on a committed, dated output that had no copy. | A reused result commits without its bytes if its consumers are certain to be reused. New pins dropped the plan that made them certain. | 6d904f0e |

The simulator's seeds missed the first because its workers could read the stores during an outage. e4225277 changes that.

The third fix still committed the mixed report in an intermediate job, and its reproduction was narrowed to released groups and final outputs. [The second check](#a-second-check) replaced it.

## What held

| Window | Trial | Result |
| --- | --- | --- |
| A missed descendant, a revoked row that commits or is reused, a hang | Four runs with 19 nights of 44 or 72 commands, each of which writes the time and copies its inputs' stamps. Ten nights had 4,200 synthetic tasks as well, for crossing edges. | All succeeded. Each job had one stamp for each task, each committed digest matched those stamps, and no ledger line changed between reads. |
| A cut that is not repaired or backed up | Backup, loss of the whole cluster, restore into a new one, and then the loss of each store's disk in turn | The late consumers read the early stamp, without a recomputation. |
| Upgrade | A running and a cancelled job of 2a12099 with dated intermediates of 0.1 and 15 MB. After the copy, both workers' disks were lost; for the running job, each store's too. | The same |
| Space | Two jobs with 500 MB of dated cuts each on stores of 700 MB, one failing task, and the loss of both workers | One succeeded and one failed with 15 of 16 commits. The stamps agreed. |
| Simulator | Seeds 7380000 to 7380599, at ecd67d85 | None failed. |

The 40 faults of the first row: 6 losses of every worker's disk, 9 of two workers' disks, 3 drains of every worker, 7 kills of both schedulers, 4 pauses of all stores, 3 empty store disks,
2 cancellations with `retry`, 4 with `--reuse`, and 2 backups that were restored after a deletion. `forerun verify` accepted the nine exports of the last two runs; the first two called it wrongly.
Once, with several clusters on four cores, a `retry` took 19 s and a `status` gave no answer. That was not investigated.

The general load with its history checker ran once (seed 381, 90 s, 6 workers, 3 clients, 16 faults). It checked 24,530 digests and 925 requests for linearizability, and found no
violation of P1 to P5. It did exit with 235 violations of two other checks:

- 227 reused lines name a job whose ledger lacks the task. Their two source jobs were cancelled with verified rows, which `--reuse` now takes by design. The checker
  knows only committed rows, so the origin of these lines is unchecked. Their digests were right.
- 8 reports of one job called a deterministic step unreproducible. One worker corrupted 20% of its outputs and the job injected 5%, so both executions of one audit may have been wrong. The record does not show whether they were.

## Read without a finding

- Freeing: equal digests in several outputs or partitions, `Consumed` beside an entry in flight, and subscriptions after a failover.
- Cycles among pending and merged commits, and roots that force nothing.
- Restored rows beside adoption, omissions and `retry`.
- A durable output during an outage. A loss is declared only if a majority of stores answers that it lacks the blob.

## Wrong guesses

- The WDL failure was first sought with `read_int`. That held: the task that publishes the value is a root, and forces the commit. Only a question about the listing leaves no root.
- The stale value was first sought by killing workers during the second job. That held twice, probably because the job had copied the file by then. The window is the time between the jobs.

## Not reproduced

- At 6d904f0e, a partition that is first claimed after the retry reads no summaries, so it would still drop a plan on which another partition has committed. It now reads them.
- A published result whose sibling has failed needs the sibling's input in its cut. If the stores cannot hold that, the job waits for space instead of failing. That is the documented rule.

## A second check

Another model that had written none of the frontier began at c9d58189, with what the first had left open. It wrote the fixes below. Except for `mesh`, all runs were on one busy machine.

| Finding | Cause and fix |
| --- | --- |
| An unfinished job of 2a12099 lost a committed output, in the simulator. | [An evicted output counted as durable.](bugs/evicted-output-counts-as-durable.md) |
| A WDL report with an old value and a new file was committed and archived, on real processes. | [The next job now requires the earlier digests.](bugs/wdl-group-released-with-outdated-value.md) |
| Two jobs that each need nearly all of the stores both wait. | [No rule removes that at a lower price.](cut-space.md#sharing-the-disk) It remains a known issue. |
| An undisturbed `nightly` reported a scheduler as down. | At the night's peak the throttle's walks of tags kept a scheduler from its next tick for up to 1.3 s. Each status waited for the reply to the one before, which takes several iterations of the event loop, so 2.9 and 3.6 s passed between two. Statuses now leave at a fixed rate. The longest gap was then 2.5 s, in one run on 20 workers of 30 slots, against a timeout of 3 s. The walks are as long as before. |
| A retry waited 600 s beside an idle worker. | [It required the domain that had failed least recently.](machine-faults.md#what-failed) |
| Replaced workers fetched too many references. | [The first to join belonged to every partition.](drains.md) |
| A deterministic step stayed "unreproducible". | Two wrong executions in one audit look like a date, so a first warning cannot be avoided. It now ends with the evidence. |

The first guess for the silent scheduler was one long callback. A watchdog on asyncio's loop showed none, but only because nodes run uvloop.

| What held | Trial |
| --- | --- |
| Dated outputs of 1.2 MB with an omission, `network` tasks, a mount that is edited during the job, crossing edges, `--reuse`, and cancellation with `retry` | 64 jobs in two runs, under 350 s of random faults: one-way and two-way cuts of links, reset connections, kills, drains, emptied disks, and corrupted blobs on one store. Each job had one stamp for each task and one version of the mount, each digest matched the stamps, and nothing was retracted. |
| Upgrades from 903259a, 9f95422 and 2a12099 | A running and a cancelled dated job each. After the upgrade every worker was drained and emptied. All six succeeded without a recomputation. |
| The general load | Three runs of 90 s found no violation of P1 to P5. One gave a false warning about a step although no worker corrupted outputs. Two injections in one audit can cause that, but the record was not kept, and the same seed gave no warning again. |
| The reproductions of lost data | All 17, and their controls |
| `mesh --workers 60 --slots 10`, three alternating pairs on a dedicated 32-core machine | 96.5 to 96.9 s, against 96.2 to 96.8 s at 2a12099 |
| Turnover, in simulated time | 113 s drained with no recomputation, and 132 s killed at once, against 84 s |

The same two jobs of db27b0b failed after their upgrade, with "was lost and cannot be recomputed". Its workers delete their outputs whenever they start, so a dated one does not outlive the restart. No result was retracted.

Not tried: power loss, several machines, and a cluster with a bucket.
