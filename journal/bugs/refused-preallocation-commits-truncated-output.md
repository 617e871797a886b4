# A refused preallocation committed a truncated output

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

Found by a model-run check of commands. On two XFS disks of 400 MB, a script ran `numpy.save` of 450 MiB in the background and ignored its status. The job succeeded with a result from a file of 128 bytes.

**Cause.** [A full disk](disk-full-commits-truncated-output.md) was inferred from low free space, on the wrong assumption that a failed write first uses what is left. numpy calls `fallocate`, which XFS and tmpfs refuse whole.

**Fix.** The tracer reads the result of each `fallocate`. After `ENOSPC` or `EDQUOT` the execution yields no result, and the requested length counts as its use of the disk. Other commands go on.
Comparing the length with the free space at the call's entry was rejected, because the range may already be allocated.

That left out unconfined commands. Their tracer stops at every call anyway, so it now reads `ENOSPC` and `EDQUOT` from each call that allocates space. This also covers their files on other filesystems,
such as the host's `/tmp`, where it is an ordinary failure that names the directory. Taking those errors from any call was rejected: `/dev/full` and `inotify_add_watch` return them too.

On ARM64, which has no tracer, the supervisor gets a seccomp notification and makes the call itself, on a copy of the descriptor. The first version deadlocked, because the supervisor's thread has the same filter.
Its call now carries a tag in an unused argument. Having seccomp answer `EOPNOTSUPP` was rejected on paper, since a script can hide that as well.
`test_untraced_command_that_hides_a_refused_preallocation_yields_no_result` runs this on x86-64; ARM64 was not run. There a handled signal can now fail `fallocate` with `EINTR`.

An unconfined command there gets a filter for this call alone, wherever Linux allows one (`test_untraced_command_that_hides_a_refused_preallocation_yields_no_result_if_unconfined`).
The supervisor makes the call only on the worker's disk and in `/dev/shm`: on a FUSE filesystem of the command it could wait for a server that waits for it.

**Still open** for untraced commands whose host forbids ptrace and with it the copying of descriptors, and for unconfined ones on a worker with neither root nor `no_new_privs`
(the same test with `_if_unfiltered`). Setting that flag would disable `sudo`, and without a filter or a tracer Linux reports no call to another process.

**Cost.** One more stop for each `fallocate`; not measured. A program that asks for more than the disk has, and then makes do with less, now fails.

**Tests.** The two `test_unconfined_command_that_hides_*` and `test_command_that_hides_a_refused_preallocation_yields_no_result` in `tests/unit/executor/test_full_disk.py`.
