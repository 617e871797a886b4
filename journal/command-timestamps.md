# The modification times of staged files

Superseded by [times as in a plain run](input-times.md).

Every staged file had one time, so that `gzip` and `tar` give equal bytes on two workers. That released wrong results in
two ways: rsync and `filecmp` take files of equal size and time for equal, and `ls -t`, `-nt` and `make` chose by name.

## Which times

| Option | Problem |
| --- | --- |
| Pin the real times | A `touch` or a new checkout changes what the command sees, so nothing would be reused. |
| Derive a time from the digest | An index is older than its data file in half of the cases, and `make` decides at random. |
| Rank the files of the whole job | A late sample changes the times in every task. |
| Rank the files of each task (chosen) | A task runs again if the order of its own files changes. |

The ranks are outside the job's content digest, so stored jobs keep their identity. Outputs carry no times, because two
executions would not agree on them. Inputs therefore get the least separation that rsync needs, with companions sorted
after their data file.

## Dating a mounted file

A mount shows the cached blob's own inode. A copy for each distinct time would double every multi-file reference on disk,
and copy all 200 equal-sized inputs of a join. Instead an execution sets the blob's time and mode if no other execution has
it mounted, and otherwise shares a copy with those that need the same metadata. The cache still detects a write, which
sets today's date. This also replaced the second file that every executable blob had.

Times count from the task's largest stored file. Counting from the oldest or newest would shift a reference whenever a
sample's file is on the other side of it, and concurrent samples would then need copies.

In-place files keep their real times. Stored files that were newer than one are dated after it, in a private copy. At first only
files up to 64 KiB were, which made a stored `.bai` older than its BAM. A reference cannot be copied for each sample, and any shared
invented time might lie in the future. So from 4 MiB on such a file keeps its real time, and does not differ from a plain directory.
