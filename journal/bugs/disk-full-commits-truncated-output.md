# A command that hid a full disk committed a truncated output

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

Found by a model-run check of suspected faults. Perl's `print` and Java's `System.out` ignore `ENOSPC`. On two equal disks, a script wrote an intermediate
file that did not fit, counted its lines, deleted it and exited 0. Both executions counted 57,000 of 100,000 reads, and the result committed. The worker looked
for a full disk only after a nonzero exit status.

Now an execution during which the disk was full yields no result, whatever its status. The difficulty is to know that, because Linux keeps no low-water
mark of free space and no count of failed writes.

| Option | Verdict |
| --- | --- |
| Look at the free space after the command | The script has deleted its file by then. |
| Trace the result of every `write` | Exact, but two stops for each call. Not built. |
| Sample the free space | Misses a peak if the supervisor gets no CPU time. Kept for what the next row cannot see. |
| Look before each call that may free space (chosen) | A disk stays full until something frees space, so one check before each `unlink`, `rename`, truncation and deletion of a directory is exact. |

The tracer makes those checks, so commands with an image are now traced too, with a filter that stops only these calls. A supervisor that finds the disk full sets
the time of a marker before it frees anything, and every other supervisor of the worker reads that marker after its own measurement.

Sampling covers the rest: unconfined commands, hosts without tracing, the closing of a deleted file, and other programs on the disk. So that a sample can come in
time, the disk counts as full once a sixteenth of the space that was free at the command's start is left, within 1 MiB and 1 GiB, and the interval shrinks from
100 ms to 1 ms as that nears. Inodes are treated alike. A fixed share of the total was rejected, because a large disk that is always 96% full would have run nothing.

[Quotas](full-quota-commits-truncated-output.md) and [`/dev/shm`](full-shared-memory-commits-truncated-output.md) were fixed later.

## Cost

A command cannot use the last sixteenth of the free space, up to 1 GiB. A command with an image cannot itself use `ptrace`, and pays for a stop at each such call and
each fork; that was not measured. [Other commands on the disk are repeated](disk-filled-by-other-task-commits-empty-output.md).

Tests: `tests/unit/executor/test_full_disk.py`. One of them turns sampling off.

Results of earlier releases may have such outputs, so the sandbox's version was raised: the first job after an upgrade reuses no command.
