# Bulk writes and the quorum

All figures are from one shared 32-core machine with a load average of 25 to 110, and are single runs unless stated. Slow disks are ext4 on a loop device whose backing file is throttled.

## The problem

One result of 2 GB, on disks of 100 MB/s that held nothing else, caused 8 losses of the quorum, 3 restarts of etcd and a refused submission. Three things combined:

1. A pull filled the page cache and flushed once, at its end. Every other flush then queued behind that writeback.
2. etcd's leader sends no heartbeat while it flushes, so a flush of 500 ms started an election.
3. A store called one probe of over 0.4 s a loss of its quorum, and 15 s of that restarted etcd, which needs several more flushes.

The third also fires without any disk: 200 small jobs on 4 cores caused 12 losses and 3 restarts.

## Bounding the unflushed bytes

| Option | Result |
| --- | --- |
| Flush each file every 4 MiB | Enough for one file. 24 pulls and any number of uploads can run at once, so it bounds nothing. |
| `sync_file_range` | Not built. It leaves the bytes in the cache of the device or the hypervisor, where the next real flush waits for them, and FUSE and ZFS ignore it. |
| One thread that flushes for all writers | Not built. A failed writeback is reported once, so that thread would consume the error of a file that is then installed as durable. |
| A window that adapts to the flush latency | Not built. On a disk that another program keeps slow, it would shrink until bulk data stops. |
| One window of 8 MiB for the store; a writer flushes its segment before it leaves | Chosen. That is 0.3 s of a 30 MB/s disk. |

First-come order would put a commit behind 24 segments, or 3 s. Smallest-first would starve large files behind an upload. Fair queueing by bytes does neither, and needs only a counter.
A segment is buffered before it enters, because a slow source would otherwise hold the window. That costs up to 4 MiB for each pull.

Pulls, repairs, uploads, checkpoints and packs all pass the window. Receivers are separate processes, so they share a file lock instead. Two writers stay outside, each bounded by itself:
the compaction of a pack, in segments, and the index's checkpoint of at most 32 MB. Deleting a partial file of gigabytes ran on the event loop, and now runs in a thread.

## Tolerating a slow flush

Nothing reads etcd's files after a crash, so it now runs with `--unsafe-no-fsync`. An election timeout of several seconds would have had the same effect, and would have delayed every real failover by as much.

A slow store and a lost quorum are now two things. A late probe only makes callers try another store as well, which is what a failover needs. The quorum counts as lost when etcd itself knows no leader
for longer than an election takes, or orders nothing. Our first version stopped there, and a client then gave up after 10 s on three stores that were late but working: 33 of 200 submissions failed.
A client now waits for as long as a store says that it serves.

## Results

A one-task job is submitted every 0.5 s beside each load, on disks of 30 MB/s. Old and new ran at the same time.

| Load | Quorum losses | Refused submissions | Slowest submission | Duration |
| --- | --- | --- | --- | --- |
| One result of 4 GB | 7 -> 0 | 12 -> 0 | 14.6 -> 0.3 s | 182 -> 183 s |
| 24 results, 1.5 GB in all | 30 -> 0 | 0 -> 0 | 8.0 -> 1.5 s | 70 -> 62 s |
| A submission of 8 files, 1.5 GB in all | 40 -> 0 | 4 -> 0 | 16.3 -> 1.5 s | 109 -> 95 s |
| An empty store catches up on 1 GB beside a backup, and the job is deleted | 0 (new only) | 0 | 0.2 s | 56 s |
| No load, but each flush takes 0.7 s | The old stores did not start; 0 | 0 | 12.1 s | |

The changes were measured only together. The median submission beside many files rose from 0.1 s to 0.5 or 0.9 s: it used to be fast until the writeback began.

Failover did not change. Commits resumed 0.8 to 2.6 s after the leader was killed, against 0.8 to 1.5 s before, and 0.6 to 2.4 s after it was paused, against 0.7 to 2.0 s. Those are the ranges of 15 faults each
(`-m benchmarks.store --only failover`, alternating); the medians of the three runs were 1.0 to 1.4 s against 0.9 to 1.2 s, and 0.9 to 1.5 s against 1.3 to 1.4 s.

The flushes cost nothing on a fast disk. Publishing one blob of 600 MB ran at 71 to 103 MB/s against 50 to 71, and twenty of 30 MB at 83 to 92 MB/s against 68 to 81, in four alternating runs.
Those rates are limited by the busy machine, and include [the source's fix](bugs/served-chunks-held-by-reference-cycle.md). A quiet machine was not measured.

## A burst of small jobs

With all of that, 200 small jobs on 3 cores, which other programs kept busy too, still cost 1 to 3 losses in each of three runs. etcd drops a request that it forwarded to a failed leader, so a store sends
a late one again, up to six times and each on a new TLS connection. Under overload every request is late, and the copies multiplied etcd's queue.

Now only one late request at a time is sent again, and the others follow once a later request has been answered, which shows that they were dropped. Three runs at a load average of 104 then had no loss of etcd's quorum;
in one, a store got no reply from a majority for 3 s. Commits resumed 0.7 to 1.1 s after 20 kills and pauses of the leader.

On all cores, the 200 jobs took 13 s alone, and lengthened a night of commands from 84.6 s to 89.9 s, with no loss and no refusal.

## A host that withholds CPU

We stopped each store and scheduler for 40% of the time, in pauses of 0.3 s on average, during a night of 155 s. Losses of the quorum fell from 81 to 11, and the stores' incidents from 6 to 2. With all nodes paused together for 0.6 s
on average, losses fell from 9 to 0. The rest were elections, and status requests whose replies came late twice in a row, so neither counts any more. One loss and no incident remained.

A scheduler that is silent for 1.75 s still loses its partitions, since a paused one must be replaced within 3 s. Its timeout doubles each time that it turns out to be alive.

## What remains

Another program that fills the page cache of a slow store disk still delays everything on it. With 0.7 or 1 GB of that at 30 MB/s, there was one loss of the quorum instead of five, and no restart instead of three. We infer that etcd's plain writes
wait for ext4's journal. Keeping etcd's files in `/dev/shm` would avoid that, at 128 MB of memory for each store; it was not built, because the records' own flush would wait just the same.

## The rules in 0.5.0

### Bulk writes

A flush of the records can queue behind every unflushed byte. So each writer of blobs flushes every 4 MiB, and at most 8 MiB are in progress (`store/disk/window.py`).
Writers share that window by bytes, so a commit passes large files. Receivers together write one block of 2 MiB at a time.
