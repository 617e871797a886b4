# A hung command's share of a disk blocked another worker's audit

**Found by** a model-run reading of `DiskShares`, after an unexplained wait had been reported there.

**How it showed.** Two workers with one slot each shared a disk of 128 MiB, and each command wrote 70 MiB. Ten tasks had two corrupt attempts each, and their consumers
hung on a corrupt input. In 4 of 5 runs on real nodes, nothing had committed after 130 s, and a consumer had been asleep for 120 s or more.

**Cause.** After a full disk, [shares](disk-shared-by-workers-fails-tasks-that-fit.md) let one command run at a time on the whole host. The hung consumer held the share. The audit
that would roll it back waited for that share on the other worker, or for the slot of a task that did. Preemption looked for a victim only on the audit's workers.

**Fix.** A worker says in each `Pong` whether an execution in a slot waits for disk space. A request for preemption that names such a worker also names those whose blob
address has the same host. All 8 runs then succeeded, in 67 to 103 s on a loaded machine.

| Rejected unbuilt | Why |
| --- | --- |
| Going ahead after a timeout | A healthy holder can run for hours, and both commands would then fail for space. |
| Naming the other workers for every wait for disk space | On a local cluster, a wait for one worker's cache would stop executions on all. |
| Reporting the wait in `Occupancy` | That reaches only the execution's scheduler, and the starved audit may be another's. |

**Cost.** On a host with several disks, the victim may be on another one. Workers of one host that advertise different addresses are not recognized, by the code.

**A stopped holder.** With a holder stopped by SIGSTOP, a job had 17 of 20 commits after 207 s. Its files stayed on the disk, `status` named the lack of space, and by the code each waiter
goes ahead only after 10 s.

**Test.** `test_audit_preempts_the_holder_of_a_disk_share_on_its_machine`.
