# Mount fingerprints

Superseded by [pinned trees](pinned-trees.md). The code is at 2a12099.

The workers' votes, shared pin sets, watches on single files and the periodic scan are superseded by [one table of pins](tool-pins.md).

With a mounted tool at v1 on three workers and v2 on two, a job committed 35 results from v1 and 5 from v2. An audit
cannot see that. A fingerprint must be equal for equal trees on any machine, differ between versions of equal size, and
stay cheap for a terabyte.

## What is hashed

| Option | Verdict |
| --- | --- |
| Names, sizes and mtimes | Equal installations disagree. |
| Names and sizes | `echo v1` equals `echo v2`. |
| Everything | At 1.2 GB/s, 14 minutes per terabyte on each worker (calculated). |
| Every file below a fixed size | A terabyte of 1 MB files is read in full. |
| The smallest files up to a budget, and 2 to 256 samples of the others (until 47ad5d8) | An edit of equal size between the samples kept the fingerprint, so a job could mix versions. |
| The smallest files up to a budget, and the *large* others once a command opens them (chosen) | Reads at most 10 GiB before the first command. |

Programs have their own budget, so data cannot displace them. The choice depends only on names, sizes and modes, and
never on elapsed time, so two machines read the same bytes.

## Learning which large files a command opens

Only the last option was built.

| Option | Problem |
| --- | --- |
| Intercept every `open` with seccomp | Exact, but 50 µs per call, and [a signal can make the call fail](command-interception.md). Misses unconfined commands. |
| fanotify on the sandbox's mount | Needs root, or a far newer kernel than 5.12. |
| An overlay per sandbox, with inotify on that | Hides the mounts below it, and its lower layer may not change. |
| Access times | A read-only mount keeps none. |
| inotify's `IN_OPEN` on the directories of large files (chosen) | Does not name the process, so it yields a superset. |

inotify reports this host's opens on any filesystem, through bind mounts and symbolic links, and for `execve`. A superset
costs only time, but it means that workers must not open large files idly: the other workers of the host would hash the
whole mount. So sampling is gone, and NFS attributes are revalidated with `statx`. If events may be missing, every file
counts as opened.

The hash follows the command, when the slot is free and the file is in the page cache. It is valid for the command because
the file's stat data is compared before the command and after the hash. Blocks of zeros are left out of the digest, so
holes need no reading. With 5 local workers and a mount of one 2.5 GB file and an unread sparse terabyte, 200 commands that read the
former took 5.0 s in both of two runs, on the loaded development machine.

## Pinning their digests

| Option | Problem |
| --- | --- |
| Beside the mount's fingerprint, in the job's record | Every commit batch and every worker gets that record. A job may open 80,000 files. |
| A digest for each of 256 shards of the mount | A command waits for files that nobody reads. |
| In each result, checked by the scheduler | A result needs a new state, also across failovers, and lists the files of all concurrent commands. |
| Workers vote in the sink before they report (chosen) | A result that opened a new file waits for one write, and for a majority of stores. |

A vote is accepted if it equals the pin, or if no other domain has voted. It cannot wait for the second vote, because the
audit may be queued behind it. That is still safe: the later of an attempt's two executions always finds another domain's vote,
so it is accepted only with the pinned version. If the earlier one was outvoted, the outputs are either equal, and so right, or the
audit fails. Each result carries checksums of up to 64 files, by which the scheduler then blames nobody.

With two domains that disagree, the accepted one gets no further execution, so repairing its file would change nothing. Workers
therefore repeat every vote that is not pinned each 2 s.

Pins of single files missed an update of two files that keeps both sizes, if the job had finished with the first before it
opened the second. Having every voter hash all pinned files would close that, but a job with a file per sample would then read
the whole mount on every host. So a worker first asks which of the files written since the submission have votes, and votes on
those. Voting on all written files instead would pin the update, and undoing it would no longer let the job continue.
Copies that differed before the job are still compared only in the files that commands open on them.

Comparing ctimes at `--reuse` is not enough, because a file can change between the submission and its first read in the new
job. The new job shares the pin set of its source.

## Times and reuse

`ls -t` and `make` see the mtimes of mounted files, and `tar` stores them. They stay out of the fingerprint, but each result
records a stamp of its worker's modes and mtimes, those of directories too. Only the order of the times would survive a `touch`,
but not cover `tar`.

## What equal installations do not share

The first list of ignored names was a guess: `__pycache__`, `conda-meta`, `.git` and the like. Two installations of
Python, pandas and fontconfig at one prefix (11,622 files) then differed in 86 files of `conda-meta`, and, after
`fc-list` had run in one, in 16 of `var/cache/fontconfig`, which the guess had missed. With both ignored they agree.

Directories are no part of a fingerprint, because the parent of an ignored or masked path may exist on one machine alone.
Another worker's cache inside a mount is recognised by a marker. `CACHEDIR.TAG` was rejected as that marker, because
uv's environments and Cargo's `target` carry it and do hold tools.

## The check around an execution

`python -m benchmarks.executor mounts` on an idle 32-core EPYC VM, range of three runs. The files are sparse, so the
figures leave out the disk. They were taken while large files were sampled.

| Check | 100,000 files of 20 kB | 1,000 files of 1 GB |
| --- | --- | --- |
| First | 6.5-13.3 s, 2,000 MB read | 0.4-1.2 s, 131 MB read |
| After a restart, with saved digests | 2.4-2.5 s, 0.7 MB | 47-74 ms |
| After one file was touched | 2.6-2.8 s, 0.9 MB | 55-93 ms |
| Unchanged, by a scan of the stat data | 0.73-0.78 s | 16-17 ms |
| Unchanged, by inotify | 0.3-0.4 ms | 0.3-0.4 ms |

Scans keep no list of files, and digests are saved for groups of up to 64 files. The process stayed within 66 MB.

A check reads the inotify queue and polls `mountinfo` itself. The kernel queues an event before the write returns, so
there is no window, as there would be with a library that delivers events from its own thread. Any event only causes a
scan. Three things escape directory watches:

- A renamed parent or a switched `current` link. Each check compares the root's inode.
- A write through a hard link elsewhere, as in conda's package cache. Watching 100,000 files for each of 24 local workers
  would exceed this machine's limit of 1,048,576 watches. The 4,096 files nearest to the root are watched. A scan each
  minute found the rest too late, so each check now compares the stat data of those that were opened since the last.
- Writes by another machine. Unless the filesystem is known to be local, each result waits for a scan that started after
  its command ended. All waiting executions share it, and it also serves as the next command's first check.

On NFS, opening every file would cost 100,000 round trips per scan. It is not needed: the command's own `open` revalidated
the attributes of what it read, so `lstat` on the same client is at least as new. The first version stopped there, and
overlooked a file that is overwritten while it is open. Files of 1 MiB or more are now revalidated by the scan. This is
reasoning and a test with an imitated attribute cache; no NFS server was run.

An upgrade that is reverted during an execution leaves equal fingerprints, so a write event or a change of stat data discards
the execution too. A ctime does not count if a link count or an ignored name changed with it, as when another conda environment
or a `__pycache__` is created. A file that is touched every minute would stop every long task. At first, only the fingerprint
counted after three such changes, which accepted a fourth reverted upgrade. Now that holds only where inotify shows that nothing
was written. Elsewhere the executions start to use the task's retries, and the failure names the mount.

A scan opens each directory, which causes two `IN_OPEN` events. Above 8,192 directories those overflowed the queue, so every check scanned again:
0.9 to 1.3 s of CPU for 10,000 directories. The event loop now reads the queue as events arrive, at most every 10 ms.

## Hanging mounts

Checks run in daemon threads, at most one per mount. A scan that makes no progress for 30 s makes the mount unreadable
until it returns. With a real FUSE mount (bindfs) whose server was paused, the check timed out, another mount still
answered, and the mount recovered when the server resumed. Starting a thread for each check cost 0.5-1.1 ms under load;
reusing threads, 0.2-0.4 ms.

## A misread digest

Digests are saved by stat data, so one misread kept a worker out of every job with that mount, even after a restart. A worker
whose fingerprint differs gets no task and so never sees the pin, but the scheduler keeps asking it. After three queries
and 5 s without an execution that confirms the fingerprint, it drops the files' cached pages and hashes them again. The delay
grows eightfold up to an hour, because the mount may really differ.
