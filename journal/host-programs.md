# A fingerprint of the host's programs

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
On a freshly booted VM one `find` took about 8 s, so `forerun worker` starts it at once. In a local cluster it starts
with the first command, whose result waits. The workers of a host share a
scan through a file; checking that it still applies takes 30 ms. At first no scan was ever shared, because that check followed
`/etc/mtab` into `/proc/self`. Workers queued for the lock, and a cluster's first command took 6 s.

That wait would explain the one slow run of `benchmarks/commands.py overhead`: 19 ms too much for each of a slot's 400 executions is
7.6 s. With 16 `find` processes, the first run on a fresh machine took 12.3 ms per command instead of 23.5, and the next five 4.3-4.8.
The content is now read by 16 threads too, which was not timed with cold caches.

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
