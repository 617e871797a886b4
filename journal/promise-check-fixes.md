# The checks around the fixes of 0.6.0

Seven model-run checks used real, separate processes, each for 15 to 50 minutes on a busy machine. Three examined 9b454f4a, and four read the fixes and tried to break them.
Every find has a script that passes without its trigger, and an entry in [bugs/](bugs) or in the entry of its fix.

| Check | Finds | Still open |
| --- | --- | --- |
| Schedulers, workers and stores | 7, none a loss or a wrong result | Thousands of mounts |
| Clients and connectors | 19 | SeaweedFS's hidden directories; the memory for deep ids |
| The operator's tools | 9, with two losses | The lists of an open job's objects |
| The fixes of reuse, appends and WDL | 11 | |
| The fixes of commands and filters | 12 | |
| The fixes of buckets | 7 | SeaweedFS's hidden directories |
| The fixes of the membership and autoscaling | 6 | Simultaneous moves |

Many finds of the last four were regressions: a rule that was right for its bug refused or changed ordinary input. Each was fixed, and its script run again. Those second fixes have had no check of their own.

## Histories

Eight loads on 9b454f4a had 267 jobs and 199 faults: kills, pauses, partitions, wiped and old disks, drains and moves, with 3 and 5 stores, with and without a bucket. The clients' records showed no violation.
Two runs were flagged. In one, a failed job left an unpublished task verified and uncommitted, which `docs/files.md` allows and `docs/guarantees.md` does not. The other was a fault of the checker.
About 385 random jobs that combine `after`, errors, skips, omissions, retries and reuse showed nothing. Power loss was not covered, and no history was recorded on the fixed code apart from those of `tests/faults`.

## Changed tests

Each of the last four checks also read the existing tests that its fixes had changed. They found these weaker than the fixes needed, and their authors then tightened them, without a further reading:

- Three checks of the simulator: a step that never agrees, executions on deleted trees, and failures without an attempt
- An assertion on other samples' names, and the bound on a backup's downloads
- Three tests of checksums and indexes that a filter cannot update

`test_job_is_refused_if_only_the_client_reaches_the_bucket` now expects an outage instead of a refusal, with the same message. A second reading accepted that.

## Leads

None of these has been reproduced, unless it says so. The possible losses come first.

- Four were reproduced and fixed later: [`delete` after `recover`](bugs/delete-after-recover-removes-shared-objects.md), [an idle job that had "continued differently"](bugs/restore-refuses-idle-job.md),
  [objects that 0.5.0 had restored](bugs/restored-object-is-lost-with-replaced-stores.md), and [a backup with fewer results](bugs/backup-records-fewer-results.md).
- `SyncCheckpoints` has no epoch, so a replaced owner could drop its successor's checkpoints. This was [reproduced and fixed](bugs/replaced-owner-drops-successors-checkpoint.md).
- Reuse may take two trees for equal while one host still has an earlier large file of the same size.
- An offline change from a backup, with no scheduler running, probes only the backup's addresses, and its `store.json` may lack the bucket. `renew` completes a pending move without asking whether a majority serves.
- Inline results may use up the reserve that the commit which frees cuts needs. An entry above 2 MiB may abandon its partition in a loop. The first was [reproduced](bugs/inline-results-use-up-reserve.md), and the second [fixed](bugs/large-summary-abandons-partition.md).
- An outage of a source's filesystem in which `statvfs` still answers may fail tasks. Abandoned reads may block a job's healthy sources.
- `retry` of an open job reloaded every partition, and earlier append lists stayed ([both fixed](many-appends.md)). Quarantine and throttling learn for each append separately. Freeing a job of 100 appends from the bucket once took 112 s.
- One job's lost blobs once made `status --find` fail for all jobs. On a cluster with many other tests' jobs, the dashboard's search once gave no answer in 180 s, for an unknown reason. A refused `DeleteObject` is only logged.
- WDL, each seen once: `size` counts a link's target twice, `glob("a[1].txt")` differs from miniwdl's, and `read_int` refuses a no-break space. Commands that sort gathered paths now see hashed directory names.
- In the builder, NaN as `group`, `memory_mb` or `timeout_s` becomes null. `Client.close` may race with another thread's call.

Not tried: a real GPU with a SIF file, AWS itself, a bucket under power loss, WDL at scale, and per-user quotas on a shared disk.
