# The commit path and garbage collection

Figures are from `python -m benchmarks.store` on a shared, noisy 32-core machine with a load average of 25 to 90.

## Who replicates a batch

Scheduler CPU is the scarce resource, so a scheduler encrypts a batch once and a store forwards it. That store holds no state
that the write depends on. Failover is therefore a second copy of the request, sent when a probe of the first store is 0.3 s
late. The first copy continues, so a false suspicion adds load but no latency. A fixed timeout cannot suit both a 10 ms commit
and a pull of several GiB. With the etcd leader killed, the slowest of 8 writers commits and reads again after 0.6-1.0 s; with it paused, after 0.7-1.4 s.

The consequence is that any request may run again minutes later, when a paused store wakes. Each is a compare-and-swap:
`cancel` names the run that it cancels, and `submit` carries the revision of the last deletion, or it could restore a deleted job.

Resending to etcd caused a congestion collapse, which `test_submission` found on 2 cores. 100 concurrent submissions opened 100 TLS
connections, the handshakes made every request late, and each late request was resent on a new connection. On one core the
burst did not finish within 50 s in 3 of 3 runs. With at most 12 requests in flight, a resend interval that follows the observed
latency, and a separate client for quorum probes, it takes 1.3-2.2 s. We did not measure the three changes separately.

## Catching up

Catch-up took one job and one fetch at a time. With 6 jobs and 4 fetches each, a store with 100 jobs and 4,900 blobs is ready after
2.9-3.1 s instead of 3.6-4.3 s with its disk intact, and after 11-13 s instead of 14-22 s with an empty one (two alternating runs each).
Both still grow with the retained jobs.

## Ending a job

| Option | Result |
| --- | --- |
| A second transaction after the last append | Needs a repair loop for a store that dies between the two. Not built. |
| Read the summaries, then compare-and-swap | Partitions that settle together conflict and retry. Not built. |
| A nested transaction that tests the other partitions' outcome keys | Chosen: atomic, and one round trip. |

## Heartbeats

Through etcd, 16 schedulers would cause 64 flushed writes a second on an idle cluster, and an election would look like
their failure. They are kept in the memory of a majority instead, which still shows whether a scheduler can reach a majority.

## Collection

A blob that no record references may belong to a commit in flight, perhaps of another job with the same content. A grace period
would make safety depend on a clock. Reference counts in etcd would put every published file into a transaction. Instead a
store registers a new incarnation, which revokes all of its uncommitted acknowledgements, and only then reads the references.
A write that begins afterwards removes its blobs from the candidates. This reuses the restart fence and needs no coordination between
stores. It costs one retry of the commits in flight. That became too much once jobs freed cuts; [deletion-fence.md](deletion-fence.md) has its replacement.

Over ten jobs of 2,000 to 5,000 commits, each deleted afterwards, etcd's database reached 9 MiB and its memory 144 MiB by the fourth job and
stayed there. The store's memory went from 73 to 83 MiB.

## What did not help

| Change | Before | After | Decision |
| --- | --- | --- | --- |
| Share one thread and one directory flush among concurrent blob writes (16 writers, 20 kB) | 348 and 313 appends/s with 64 groups at a time | 417 and 228 with 2; 385 and 153 with 4 | Removed: within the noise, and one bad blob would fail its group. A profile does put most of a store's busy thread time in creating, renaming and flushing files, so measure it again on a quiet machine. |
| Four upload streams per store (200 MB) | 1.25-1.75 s | 1.3-2.3 s at a higher load | Kept, with no gain shown. The client's event loop spends 0.8-1.2 s of CPU on sending two copies, which is the limit. |

## Seeded bugs

| Bug | Caught by |
| --- | --- |
| No epoch fence; no deletion fence | `test_fences` |
| No incarnation fence; collection without a new incarnation | `test_new_incarnation_revokes_acknowledgements` |
| Ready before catching up | `test_corrupt_and_missing_blobs_are_repaired` |
| Acknowledge on one store | `test_majority_outcome` |
| Collection ignores concurrent writes | It survived the test that races submissions with deletions on real stores, whose window is too narrow. `test_collection_spares_a_blob_that_is_acknowledged_while_it_reads_references` was added and catches it. |
