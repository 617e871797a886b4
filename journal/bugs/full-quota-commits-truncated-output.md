# A command that hid an exceeded quota yielded a truncated output

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

[The fix for full disks](disk-full-commits-truncated-output.md) left this case out. Under a Btrfs quota of 60 MiB on a disk of 2 GiB, five writers whose errors a script
ignored each yielded about 62.7 million bytes as a success.

**Cause.** `statvfs` shows no such quota.

**Fix.** Wherever the supervisor measures the free space before a call that frees some, it also writes and deletes a file. `EDQUOT` or `ENOSPC` then counts as a full disk. That needs no
knowledge of the filesystem, and covers inodes and expired soft limits. Samples do so every 100 ms. A filesystem that reports its quotas as off, as ext4 does, is not probed.

| Attempt | Result |
| --- | --- |
| Read the limits with `quotactl_fd` | Btrfs does not answer, and a reported limit need not be enforced. |
| `fallocate` instead of a write | Rejected on paper: ext4 frees those blocks only at its next commit, so many probes would fill the disk. |
| Write 128 KiB | Caught `head`, `cat` and Perl, but not `dd bs=1M`: Btrfs refuses a large write whole, and the probe fitted into what was left. |
| Write 4 MiB (chosen) | Caught all five. |

At first large probes had a budget of 0.1 s plus 5% of the command's time, so a refused write went unnoticed among many deletions. The budget is deleted
(`test_refused_large_write_among_many_deletions_yields_no_result`). In return, a redirection to a new file or to `/dev/null`, which frees nothing, causes no probe.
The tracer of an unconfined command [reads the error itself](refused-preallocation-commits-truncated-output.md).

**Deleted files.** Closing one frees its space too. That was first left open, on the wrong assumption that each `close` would need a probe. Only a writable descriptor of a deleted file does.
Where a quota is possible, the tracer now also stops `close`, `dup2`, `dup3`, `close_range`, `execve` and exits, and looks for one in `/proc`. [Their cost](quota-and-timer-stops-fail-commands.md) later excluded a `close` of a descriptor above 1,023.
`test_quota_is_checked_however_a_deleted_file_is_closed` shows it.

**Still open.** No probe precedes a deletion by an untraced command (`test_untraced_command_that_hides_a_briefly_full_disk_yields_no_result`).

A prototype with a seccomp notification for `unlink` noticed the full disk without samples. But in a Perl script that handles SIGCHLD and forks before each deletion, 301 of 2,000 deletions then failed,
on a disk with plenty of space, and none without it. Linux lets a signal end the wait for a notification with `EINTR`. That is a wrong result in plain use, so it was undone.

| Option, rejected on paper | Problem |
| --- | --- |
| Compare the bytes that the command has written between two samples with the free space | The count includes pipes, and says nothing about a quota, inodes or other writers. |
| inotify | Its event follows the deletion. |
| Keep each new file open in the supervisor | That also races with the deletion, and holds space that the command has freed. |

The quota's size is unknown, so blame cannot follow shares of the free space: an oversized task would have been repeated for ever. A command that ran alone on its worker is blamed, and
the others double their share until they do run alone.

**Cost.** With a probe of 128 KiB on ext4, deleting 5,000 files took 2.7 to 4.1 s instead of 1.1 to 1.4 s, in three runs each on a loaded machine. Without quotas, ext4 now pays nothing (0.9 to 1.2 s).
Each deletion on a filesystem that may have a quota writes 4 MiB; that was not measured.

**Tests.** `test_command_that_hides_an_exceeded_quota_yields_no_result` and `test_refused_write_that_leaves_some_of_the_quota_yields_no_result` in `tests/unit/executor/test_full_disk.py`
hide the size of a small tmpfs, because a real quota needs root. User quotas of ext4, XFS and NFS were not run.
