# A fingerprint of the host's programs

Superseded by [pinned trees](pinned-trees.md). The code is at 2a12099.

The counts of changes and the ctimes are gone, and the programs that a script names are now pinned: see [one table of pins](tool-pins.md).

Reuse must notice a changed tool, and a command can run anything under `/usr`: here 140,000 entries in 15,800 directories,
5.8 GB.

| Option | Problem |
| --- | --- |
| Hash the content, like a mount | Gigabytes before a worker's first result. |
| The package database | Misses `pip install`, `make install` and an edited script. |
| The programs that the script names | Misses libraries and the programs that those start. |
| Sizes and mtimes | Files that an installation generates have each host's own times. |
| Sizes and mtimes for packaged files, content for the rest (chosen) | An edit to a packaged library that restores both shows only in its ctime. |

Packages date their files in whole seconds, and a file written on the host has a fraction. Here 1,988 files have one. They
and the programs are hashed, smallest first, up to 64 MiB. Equality was tested on two copies of a small tree, not on two
separately installed machines. An error in that direction only prevents reuse.

`find` and `sort` list the files, so the worker's GIL stays free. A scan takes 0.88 s with warm caches.
On a freshly booted VM one `find` took about 8 s, so `forerun worker` starts it at once. In a local cluster it started
with the first command, whose result waited. The workers of a host share a
scan through a file; checking that it still applies takes 30 ms. At first no scan was ever shared, because that check followed
`/etc/mtab` into `/proc/self`. Workers queued for the lock, and a cluster's first command took 6 s.

That wait would explain the one slow run of `benchmarks/commands.py overhead`: 19 ms too much for each of a slot's 400 executions is
7.6 s. With 16 `find` processes, the first run on a fresh machine took 12.3 ms per command instead of 23.5, and the next five 4.3-4.8.
The content is now read by 16 threads too.

To isolate the cold scan, a copy of `/usr` on an ext4 image was mounted anew for each run, through a loop device with direct I/O.
That reproduced the slow first run. The scan took 1.8-2.1 s: 0.4 to find the subtrees, 0.8 to list them and 0.7 to parse and hash.
One worker of a local cluster now scans while the cluster starts. Three alternating runs at a load average of 16:

| The scan starts | With the first command | With the cluster (chosen) |
| --- | --- | --- |
| The cluster is ready, s | 1.59, 1.17, 1.31 | 1.69, 1.21, 1.40 |
| The same on 2 cores | 2.71, 2.00, 2.71 | 2.35, 2.95, 2.74 |
| Then 10 synthetic tasks, ms | 73, 74, 81 | 93, 79, 69 |
| The same on 2 cores | 95, 71, 97 | 111, 95, 108 |
| Then one command, s | 1.92, 2.02, 1.93 | 0.22, 0.73, 0.34 |
| `overhead`, first run, ms | 8.1, 8.8, 10.6 | 4.8, 8.2, 6.2 |
| `overhead`, second run, ms | 3.1, 4.2, 4.4 | 4.3, 4.1, 3.6 |

A job that is submitted at once still waits for the rest of the scan. 64 `find` processes did not shorten that wait, and hashing in
batches of 32 files gained 0.1 s; neither was kept. Reporting the first results without a fingerprint would prevent their reuse.

inotify on every directory would use this machine's whole limit with 66 workers. Only `/etc`, the `bin` directories and
those in which package managers install are watched. Elsewhere a change is found by the next scan, after 60 s or 100 times
the scan's duration, and by the scan that every `submit --reuse` forces. A result from within that interval carries the old
fingerprint, and would be reused wrongly if the change were later undone exactly. The shared file therefore counts, for each state, how
often the next scan found any difference, in ctimes too, and the fingerprint includes that count. A count keeps hosts with
equal histories equal; a random salt would end reuse on a large cluster.

A file that is added and deleted again shows only in its directory's ctime. So does a new `__pycache__`. The first version excused a
directory whose ignored entries had changed, and so missed the two together. Now every ctime counts. The price is one night
without reuse if root imports a package under `/usr` that was installed without bytecode.

Workers in user namespaces cannot read some directories. They shared the file with others, and each switch between the two views
counted as a change. Each view now has its own file.

The launcher compared its copy of `/etc` with the host's at most every 2 s, so a command could see an old file and record the new
fingerprint. Each new scan now makes it compare.
