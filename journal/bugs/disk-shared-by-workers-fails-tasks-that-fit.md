# Workers that share a disk fail tasks that fit it one at a time

A model-run check found this on a local cluster with two workers and 990 MB free. A task needed 650 MB, so that its primary and its audit fit only singly, and the job failed.
It is a regression of [the fix for full disks](disk-full-commits-truncated-output.md): in 9f95422 the job succeeds.

**Cause.** Every worker stops its commands when the disk is full, so no execution survives to use the freed space. `DiskShares` knows only its own worker.
It blames a command that ran alone there, and limits no other worker.

**Fix.** Shares now total at most 1 across the workers of a host. A share is a lock on a byte range of an empty file in the user's cache directory, named by the disk's device,
so the kernel frees it when a worker dies. A command with less than three quarters of the space is blamed only if it had claimed the whole disk. A blamed task claims the whole disk
for its repetition: otherwise one that needs 80% would meet its audit in each of its 8 attempts.

| Rejected | Reason |
| --- | --- |
| Let one command survive, as in 9f95422 | Nothing tells whether one of its writes failed. |
| One lock for the whole disk | Workers would take turns even for small shares. |
| Wait for the lock without a bound | A stopped worker keeps it. Holders therefore touch the file twice a second, and a waiter goes ahead after 10 s without that. |
| Raise the job's share after blame | One oversized sample would make all others run singly. |

Workers in separate containers or of different users share no lock. They still use no attempt until their share has doubled up to 1. A command that hangs while it holds
the whole disk now also delays the limited commands of the other workers on that disk, [until it is preempted](hung-share-holder-blocks-other-workers-audit.md).

**Cost.** None until a disk has been full.

**Tests.** In `tests/unit/executor/test_full_disk.py`: `test_commands_that_fit_a_shared_disk_only_singly_use_no_attempt` for the blame, and
`test_repetitions_on_workers_that_share_a_disk_run_one_at_a_time` for the limit.
