# Workers that share a disk fail tasks that fit it one at a time

**Open. No fix has been tried.**

A model-run check found this on a local cluster with two workers and 990 MB free. A task needed 650 MB, so that its primary and its audit fit only singly, and the job failed.
It is a regression of [the fix for full disks](disk-full-commits-truncated-output.md): in 9f95422 the job succeeds.

**Cause.** Every worker stops its commands when the disk is full, so no execution survives to use the freed space. `DiskShares` knows only its own worker.
It blames a command that ran alone there, and limits no other worker.

**Test.** `test_commands_that_fit_a_shared_disk_only_singly_use_no_attempt` in `tests/unit/executor/test_full_disk.py` passes with one worker and is expected to fail with two.
It shows the wrong blame, not the missing limit.
