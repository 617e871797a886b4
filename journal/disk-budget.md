# The worker's disk budget

At db27b0b a stored external file stayed until its job ended, so 200 tasks with 1 MB each filled four disks of 40 MiB and
the job hung. Everything else was deleted at once, which leaves nothing for a later job to reuse.

## What is evicted

A single LRU order was rejected without a run: a reference that one sample in fifty needs would be displaced by released
outputs, which are rarely read again. So released blobs go before the external files of running jobs.

The default cannot be a fixed size, because several workers and a store may share a filesystem. Keeping a fixed share of the
filesystem free fails too: on a disk that others have filled beyond that share, the reference would be evicted after every
execution. The budget is therefore a share of what the cache holds plus what is free, read again every second.

The worker does not refuse a held output that exceeds the budget. That could stop a job that fits the disk, and only the
scheduler knows which outputs can go.

## Fetching ahead without filling the disk

`tests/faults/test_small_disks.py`: four workers, each on a tmpfs of 40 MiB, with the default budget.

| Rule | 200 files of 1 MB | 12 files of 25 MB |
| --- | --- | --- |
| An execution whose inputs lack room fetches only once it has its slot | Finishes | Fails with 2 of 13 tasks committed: the slots fetch at the same time |
| It waits, with no slot and no blob, until there is room or it is the only one (chosen) | Finishes | Finishes |

The first rule passed a test with `--disk-mb 40` on a large disk, and only the real small filesystem showed the fault. The
second is also simpler, because transfer time never falls inside a slot. Its cost is that a worker whose budget is used
runs one fetching execution at a time.

## Space that eviction does not free at once

Twelve tasks with a stored file of 25 MB each, on disks of 40 MiB, failed once in a full run of the tests. The failure's message
was not kept. Twelve repetitions all succeeded, but with 29 to 52 attempts, so the test had been passing on its retries.

A download started as soon as the cache had evicted enough. Two things can still occupy the space then: the pieces of a cancelled
execution's download, which continues for 0.3 s, and an evicted file that a dying sandbox has mounted. A download that does not fit
now cancels the former, and waits up to 1 s for the latter. The two were not measured separately. All twelve repetitions then
needed exactly 12 attempts, and the test now bounds that count.

## The rules in 0.5.0

### Commands on a full disk

Many tools ignore a failed write, so no execution that overlapped a full disk yields a result, whatever its exit status. A disk counts as full once its free bytes or inodes
fall to a sixteenth of what they were at a command's start, within 1 MiB and 1 GiB, or 16 and 16,384 inodes. The worker then stops all its commands. Those that did not fill the disk use no attempt,
and it runs fewer of their job's commands at once if they do not fit together. Workers that share a disk, a hostname and a cache directory share that limit.

A quota does not show in the free space, so a disk also counts as full when it refuses a test file of up to 4 MiB. Deleted files keep their space until that check, which follows within 100 ms of their closing. A command that fills `/dev/shm`, or whose `fallocate` does not fit, is stopped alone.
