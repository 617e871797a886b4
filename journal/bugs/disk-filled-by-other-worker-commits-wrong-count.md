# A disk that another worker's command had filled gave a wrong count

Found by a model-run check of full disks, without an injected fault. Six workers shared an ext4 disk. One task's `fallocate` took all free space, and its worker
deleted the file within milliseconds. Both executions of other tasks hid `ENOSPC` in a command substitution, and committed 0 for 200.

A supervisor that finds the disk full [sets a marker before anything is freed](disk-full-commits-truncated-output.md), which leaves no gap. But the marker lay in its own worker's
data directory. The other workers had only their samples, 100 ms apart.

The marker is now a directory in the host's `/dev/shm`, named after the device, which every user may touch. Without a writable `/dev/shm`, it is the worker's own as before.

| Place | Verdict |
| --- | --- |
| The user's cache | It may lie on NFS, is read at every deletion, and differs between users. |
| The root of the filesystem | Workers can rarely write there. |
| `/dev/shm` (chosen) | Local, common to all users, and never on the disk that is full. |

A second check then gave each worker its own `/dev/shm`, as containers and Slurm do, and the count was wrong again. Such workers may share nothing but the free space. So a supervisor that finds the disk full also
keeps it so for five intervals of the samples. That fails only for a supervisor that gets no CPU time for half a second and cannot see the marker.

A signal without a gap was also sought for programs that no supervisor of the host follows, by reading only. `/proc/PID/io` counts a failed write like any other, inotify reports none, seccomp sees
no results, and tracepoints need privileges. That leaves two stops for every `write`. So a disk that another program fills and frees between two samples is still missed.

Cost: none for a check. A full disk or quota now repeats the commands of every worker on that device, and is freed half a second later.

Tests: `test_full_disk_lasts_for_the_samples_of_workers_that_cannot_see_the_marker` and `test_disk_that_a_command_of_another_worker_has_filled_briefly_yields_no_result` in `tests/unit/executor/test_full_disk.py`, which turn sampling off.
