# Mount fingerprints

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
| The smallest files up to a budget, and samples of the others (chosen) | Reads at most 10 GiB, plus 128 MiB or 8 KiB per sampled file. |

Programs have their own budget, so data cannot displace them. The choice depends only on names, sizes and modes, and
never on elapsed time, so two machines read the same bytes. The first and last blocks are always sampled: they hold ELF
build ids, gzip checksums and zip directories. An edit of equal size between the samples of a large data file keeps the
fingerprint. Only reading everything closes that gap, which is what an in-place file does.

## What equal installations do not share

The first list of ignored names was a guess: `__pycache__`, `conda-meta`, `.git` and the like. Two installations of
Python, pandas and fontconfig at one prefix (11,622 files) then differed in 86 files of `conda-meta`, and, after
`fc-list` had run in one, in 16 of `var/cache/fontconfig`, which the guess had missed. With both ignored they agree.

Directories are no part of a fingerprint, because the parent of an ignored or masked path may exist on one machine alone.
Another worker's cache inside a mount is recognised by a marker. `CACHEDIR.TAG` was rejected as that marker, because
uv's environments and Cargo's `target` carry it and do hold tools.

## The check around an execution

`python -m benchmarks.executor mounts` on an idle 32-core EPYC VM, range of three runs. The files are sparse, so the
figures leave out the disk.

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
  would exceed this machine's limit of 1,048,576 watches. The 4,096 files nearest to the root are watched, and a scan
  about once a minute finds the rest.
- Writes by another machine. Unless the filesystem is known to be local, each result waits for a scan that started after
  its command ended. All waiting executions share it, and it also serves as the next command's first check.

On NFS, opening every file would cost 100,000 round trips per scan. It is not needed: the command's own `open` revalidated
the attributes of what it read, so `lstat` on the same client is at least as new. The first version stopped there, and
overlooked a file that is overwritten while it is open. Files of 1 MiB or more are now opened by the scan. This is
reasoning and a test with an imitated attribute cache; no NFS server was run.

An upgrade that is reverted during an execution leaves equal fingerprints, so a change of inode, size or mtime discards
the execution too. The ctime does not, because creating another conda environment changes it. A file that is touched
every minute would then stop every long task, so after three such changes in a row only the fingerprint counts.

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
