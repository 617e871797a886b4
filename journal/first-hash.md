# The first job on a host

Its first command waited 32 to 61 s for the hash of the system tree without a sign of progress, and the copy took 47 to 116 s. The figures below are single runs on a busy 32-core VM with a warm page cache,
for 6.8 GB in 172,000 entries. SHA-256 runs at 0.97 GB/s on one core, so 16 processes need at least 0.45 s. One walk in Python takes 1.7 s. A cold cache adds the disk's time, at least 15 s at 450 MB/s.

| Change | Before | After |
| --- | --- | --- |
| 16 hashing processes instead of 8, whose results come in batches instead of lines | 2.7 s, with 2.1 s of the worker's CPU | 1.5 s, with 0.6 s |
| `find -newerct` proves that nothing has changed since the first walk, in place of a second walk | 2.3 s | 0.2 s |
| The whole scan | 9.5 s | 6.5 and 7.1 s |
| The copy: four parts at once, each in its own process | 47 s, measured earlier | 13.8 s, with its writeback |
| `forerun run` of two commands with an empty cache of trees | 16.2 s | 13.7 s |
| The same once the host has its copy, at a load of 45 | 4.6, 4.6 and 5.3 s | |

What remains of the scan is serial Python: the walk, the entries and the listings. Scanning each part in its own process would save up to 3 s once per host, but the parts follow from the whole walk.
Of the 3 s between the hash and the first commit, half is the copy of the 400 MB that cannot be bound.

A background copy writes its files of 1 MiB or more back one segment at a time. Otherwise the kernel flushes gigabytes at once, which stalls every execution on the disk.

Workers send their progress to the schedulers twice a second. It is a reason for waiting like any other, so `run`, `submit`, `status` and `explain` show it without code of their own.

`perf record` makes hard links to the programs that it sees. That changes their ctimes, so the next job walks the tree again, for about 6 s.
