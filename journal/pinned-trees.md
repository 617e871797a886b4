# Pinned trees on a worker

It replaces [mount fingerprints](mount-fingerprints.md), [the host's fingerprint](host-programs.md) and the tracing of paths, whose code is at 2a12099.
[Two donors for each tree](donors.md) has the scheduler's side.

Tracing pinned the files that a command had used, so it had to see every use, and with its fallbacks it was behind 14 of 26 known issues. A worker now
shows each command whole trees that the job has fixed, and needs to know nothing about their use. That leaves three questions: what this host
has, how to show another version, and whether a live directory stayed unchanged under a command.

All figures are from one 32-core VM with ext4 whose load was 35 to 80 from other work, and are single runs unless stated. Its `/usr` has 6.4 GB
in 172,000 entries. `python -m benchmarks.executor trees` repeats most of them.

## The unit of copying

A job must outlive an upgrade, so its trees are copied. A host that differs in one script must not copy 6.4 GB for it, and 600 workers on one machine
must share one copy.

| Option | Verdict |
| --- | --- |
| One flat manifest, and a store of files by digest that each tree links to | Not built. Every version costs a link per file, and every worker decodes 172,000 entries. Equal files would share an inode, which `tar` and `du` show. |
| A base copy, with the topmost changed directories bound over it | Not built. One new directory in `/usr/lib` replaces 4 GB, and a base can be evicted only with all of its dependants. |
| An overlay with a layer of differences | Not built. It refuses a lower directory with a submount, and not every worker has overlays. |
| **Parts** (chosen) | Subdirectories of about 512 MB, cut by a rule that depends only on the version. Each has its own listing, version and copy, and is bound live or from its copy. |

The system tree has 34 parts here, and a worker keeps only their 34 digests in memory. A new version of a part is made of hard links to the previous copy,
at the same path only, so no command sees two names of one inode.

- The 30 additional binds cost a command about 2 ms of preparation: a median of 38.1 ms against 36.2 ms, in 300 alternating runs each. One linked tree per
  version would save that, at 172,000 links for each version. It was not built.
- Parts are cut at directories that are heavy by themselves. A mount with 10,000 directories of 10 files is therefore one part, and a new version of it
  took 4.2 s, against 11 s for its first copy.
- A large file first weighed 2 MiB, so a million of them could have made 30,000 parts. At 256 KiB a part has 256 to 2,000, which a copy can still bind singly.

## Live directory or copy

The plan was to bind the live directory whenever it is equal. For the system tree that needs 14,000 inotify watches per worker, and the limit here is
about a million per user: 600 workers cannot have them. A copy needs none, and no upgrade disturbs a command on it. So the system tree is bound from
the copy wherever the host has one, and a worker without watches makes one.

The same rule for mounts would have been a regression. On a shared filesystem every host lists a directory in the same order and with the same owners,
but copies differ in both, so `find | xargs cat` would fail its audit. An equal mount is therefore bound live, until it has once disturbed an execution.
That also replaces the old exception for a file that is only touched: one execution is repeated, and the next runs on the copy.

A part is never bound live if it, or a part below it, has something that the tree omits: the location of a key, a worker's data, a socket or an
unreadable entry. So no masks are needed. Here a directory of `/usr/share` that only a service may read makes a host without the whole copy copy two
parts, 400 MB, once. Empty placeholders for such entries would avoid that, and were not built.

## What a host has

| Step | Time |
| --- | --- |
| First scan of the system tree with a warm page cache, hashing in 8 threads | 40.9, 48.5 and 51.1 s |
| The same in 8 processes (chosen), alternating with those runs, at a load of 6 to 11 | 7.7, 10.9 and 10.8 s |
| Only the hashing, with 1, 2 and 8 threads | 12.2, 10.2 and 16.1 s |
| Its first copy | 47 s |
| A scan after any change: two walks, and the manifest | 6 s |
| A scan without a change, by a walk in Python | 1.5 to 2.0 s |
| The same by one `find` for each part (chosen) | 0.41 to 0.48 s, with 1.3 s of CPU |

[The first job on a host](first-hash.md) has the later gains. The very first scan took 76 s, which was put down to a cold page cache. It was mostly the GIL: threads that make short system calls hand it over
at each, and that got worse on an idler machine. A scan with a cold cache was not measured.

Every job's query costs one scan without a change on each host, because the workers share a scan that starts after their queries. Answering from the watcher would
cost nothing, but inotify misses a write through a hard link outside the tree, reuse would then accept a changed host, and most workers have no
watches. A leader per host that watches for the others was designed, and dropped for the first reason.

Two more surprises:

- Scans took 14 to 20 s for a while. Two versions of the code shared the saved scan, and each discarded the other's format. The version is now in the file's name.
- A job with 2,000 mounts took 125 s to pin, in 1,400 threads. At most two calls younger than 50 ms now run, which took 33 s in 7 threads, and a hung call still delays no other.

## The check after an execution

It reads the queued inotify events, and the ctime of each file that was opened since the execution began. Only an event causes a scan. Without watches, as on
NFS, each result of a live mount waits for a scan, as before.

- The earlier code checked the opens since the last check of any execution. A long command that held a file open could then miss a write through a hard link.
- It also replaced the watches at each scan. With a position per execution, each scan would then have caused one for every running execution. They are kept now.
- The ancestors of each part are watched for moves, so a parent that is swapped and restored is noticed.

### Watching the caches: not kept

A key that is copied into `__pycache__` during an execution reaches its output. A scan would make that part unbindable, which discards the execution, and without inotify it does.
With inotify nothing causes that scan, because most caches have no watches. The attempt watched every directory of a bindable part. An event in a cache was still no write, but could cause the scan.

| Option | An execution that overlaps one `.pyc` write, in a mount of 10,000 files (3 runs, busy machine) |
| --- | --- |
| No watches on caches (kept) | 0.07 to 0.11 s |
| Each event in a cache causes a scan. | 0.76 to 1.03 s |
| A changed entry causes a scan unless it is absent, or a world-readable regular file without a key's label. | 0.03 to 0.05 s |

The last discarded executions after a key in `__pycache__`, `conda-meta`, `.git/objects` or a font cache, and after a FIFO in a cache. All of those are accepted without it.
The first tests of them passed even so, because their commands opened recently written files, which causes a scan anyway.

It needed a fourth watch set: by reading, a host that keeps creating `__pycache__` directories would otherwise exhaust the three rounds of adding watches, and repeat executions. And it left three ways open:

- The key is deleted from the cache before the check (reproduced). Its events equal those of Git's `index.lock`, so rejecting them would repeat executions after a `git status`.
- The key has a skipped name, such as that of a Vim swap file, which no scan reads (reproduced).
- The key is written into a cache's file through a hard link elsewhere, which causes no event (by reading).

Another tier with three exceptions is no fix, so it was dropped. Binding only copies would close all of them, at the [costs](#live-directory-or-copy) for which mounts are bound live.

A model that wrote none of this read the argument that no rule can keep such a key out of commands: an encoded copy is unrecognizable, and a mount larger than a worker's disk must be bound live.

- Recognizing keys can indeed never be complete. But a rule need not recognize them: a command that sees only pinned content sees no later key, in any encoding.
- The disk is not the obstacle, because a copy holds at most the budgets for small files and binds each large file singly. The number of binds is, with the space for that copy, the wait for it before the
  first command, and the lost owners and order. Such a rule would refuse ordinary mounts of many large files, and a key that is written into a large file would still be readable.
- Discarding every execution that overlaps any write to a cache or a skipped name would keep a key out of *results*, except through a hard link. Each `.pyc` or `git status` would then repeat executions, and
  fail tasks where no copy fits. A command with `network` could still send the key.

So a partial fix exists, but none that is complete and accepts ordinary mounts. The known issue stays. It needs a user who copies a key into a mount, and loses no data.

## Copies that cannot be trusted

| Fault | Rule |
| --- | --- |
| A power loss leaves empty files. | Nothing is flushed. A copy's name has the boot's id, and after a reboot it is only a source, whose files are hashed and linked. |
| Another program deletes, adds or renames its files. | [Its directories are checked](copy-integrity.md) before and after each execution. |
| A peer's or the host's own file is damaged. | Every written file is hashed. A live file that contradicts its digest is read again from the disk at the next scan. |
| Another worker evicts it. | Each user holds a shared `flock` on it. |
| A cache such as `.pyc` has changed since the scan. | It is left out. The first version took the present file, but unchecked bytecode would then run another source. Only `.git` still does that. |

Unused copies are evicted beyond 16 GiB, the disk's free space, 1,000 parts or 14 days. A copy that commands can do without must leave as much space as all of the
worker's copies take. The first rule looked at each copy alone, under which a mount for each sample could fill the disk.

## Large files

They are the one thing that trees do not settle, because they are hashed at their first open. One file may have several names in a job. The earlier code
derived those from each host's own links, so hosts with different links compared nothing. A tree's id now has its donor's device and path in each filesystem,
from which every worker computes the same names. Where the file is small in another tree, the worker compares it with that tree's digest.

## Limits

- The first job on a host waits for the hash. Running beside it would mean results on a tree without a digest. A worker starts the hash when it starts.
- If every equal host is upgraded before the donors' copies are complete, the job fails and names the file.
- A copy belongs to the worker's user, and has no hard links, set-user-ID bits or extended attributes. A command that archives those differs from one on a live directory.
- A copy that its disk damages later is like a damaged `/usr`: its host fails audits. It is hashed again only after a reboot.
- While a host's first copy is made, its other workers bind the live tree and get an event for each file that is read. With 16 workers on a new host, at a load of 94, jobs
  of one command took 3 to 10 s in that time.
- A link in `/usr` to an unmounted directory dangles, as in a container. Tracing could refuse its use.

## The rules in 0.5.0

### Pinned trees

The first scheduler with commands of a job pins its trees:

1. It asks every worker for the digests of its own. It waits for all answers, a majority for one version, 16 failure domains, or 30 s after two.
2. Without a majority, it fetches a **listing** of up to 16 versions, with two hashes per file, and counts the outvoted files (`placement/donors.py`).
3. The sink logs the first proposal for each tree in the job's record. It lasts until `retry --accept-changed-mounts` starts another run, which fences the earlier results.
4. Every worker is told to hold both donors' trees, and two to copy them. A worker is eligible for a command once it reports that it holds that command's trees.

On a worker (`worker/trees`), a tree consists of **parts**: subdirectories of about 512 MB, each with its own digests. A part is bound live if it is equal and shows nothing that the
tree omits, and otherwise from a copy. The system's copy is preferred wherever it exists. After an execution, inotify's events and the ctimes of the opened files tell
whether a live part has changed; only an event, or a filesystem without them, causes a scan. A query always scans, and counts once two scans are equal.

Each result and error names the trees that it saw, and is discarded unless they are the pins of its role. If the two trees differ, a repeated error
or a failed audit makes the two failure domains change roles, and an omission needs exit status 65 on both trees.

A large mounted file is hashed after any process on the host has opened it during an
execution, at most 100,000 for each execution. Large files that changed since the submission are hashed with it, and without
inotify all are. The result waits; the slot does not. The sink holds their pins in a table per job, and an attempt gets its verdict only once those that both executions opened are pinned.

An unfinished job of an earlier release accepts as donors only hosts that match its pinned mounts and files (`worker/earlier_pins.py`).
