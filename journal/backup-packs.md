# A backup keeps each job's small blobs in packs

## Problem

A night has 150,000 blobs, of which 113,000 are small. [Each took its own requests](bugs/backup-copies-small-blobs-singly.md) to the stores and to the bucket, and every later backup looked for each again.
10,000 blobs took 65 s, and 23 s when nothing had changed.

## Where a blob is

| Option | Verdict |
| --- | --- |
| More concurrent requests | By arithmetic: 2 ms of the client's CPU for each blob are still 5 minutes, and the 30th night has 4.5 million blobs. |
| Packs for the whole series, with one table | Jobs would share small blobs, but each backup and restore would load 40 million entries after a year. |
| A list of packs in the saved job | The packs of a killed backup would be garbage, and a repair would not reach the earlier backups. |
| The stores' format, with a header before each blob | A reader needs the table without the pack anyway. |
| **A directory of packs for each job** (chosen) | One listing finds every pack, also those of a killed backup and of a repair. |

A pack is named by its digest, and is only ever added. Its table is a file beside it, with a second copy at the pack's end, so no single damaged byte costs more than one blob. A repair writes the blob to a new pack,
and a reader tries the newest first and then the blob's own file. So earlier backups need no conversion, and a job may have both kinds. Large blobs keep their own files, and jobs still share them.

A blob counts once its pack has been read back. One of a killed backup's packs is hashed first. The first draft marked a blob as saved when it entered the buffer, so a write that a concurrent error had cancelled
would have dropped it. Blobs now leave the buffer only after their write.

## What a backup asks

- The stores get one `FindObjects` for 1,024 digests, and send 1 MiB for each request. The batches take turns among the stores, in the order of the log.
- An ended job whose records equal the saved ones is skipped. Comparing only the index's record would save a read, but the stores add to a job's history after its end, and an index may pair a newer record with an older state.
- The blobs of a job's previous backup count as present. [The rotating check](hashed-objects.md#backups) finds missing ones too. A missing file uses none of its budget, so one backup finds a wholesale deletion.
- Directories follow the same rule. Hashing all of one would take 120 TB in the 30th night.

## Measurements

`python -m benchmarks.backup`, with results of 4,097 bytes. One 32-core machine that others kept busy (load 35 to 80), with SeaweedFS and three stores on tmpfs. The limit is a plain client's PUT and GET of the same bytes,
measured once just before. It varied from 4.1 to 7.0 s for the same bytes, so the ratios are rough. The versions were not alternated, and "before" is one run of 8c98e6bd.

| | Before | Now | Limit |
| --- | --- | --- | --- |
| 10,000 blobs to a bucket | 64.8 s | 1.4 s | 0.3-0.7 s |
| Again, unchanged | 22.6 s | 0.4 s | |
| Their restore | 27.5 s | 1.8 s | |
| 150,000 blobs to a bucket, two clusters with three runs each | Not run; 16 minutes in proportion | 11.5-13.4 s and 13.4-16.9 s | 4.1 s and 7.0 s |
| Again, with all of them read back | | 4.0 s | |
| The second and third night, which reread as much as they add | | 22.3 and 22.8 s | |
| Their restore | | 47-54 s | |
| 150,000 blobs to a directory | 43.9 s | 3.2 s | |
| Again, with all of them read back | 8.1 s | 0.9 s | |
| Their restore | 41.1 s | 27.5 s | |
| 1,000 objects of 2 MiB and 3,000 small blobs, two clusters | Not run | 54-61 s and 30-45 s | 28 s and 17 s |
| 30 nights of 10,000 small blobs and 20 objects: the first; the last five | Not run | 1.0-1.7 s; 2.2-2.9 s | 0.3 s |

| Change | Gain |
| --- | --- |
| Packs, read from one store in the order of a set | 150,000 blobs in 17.8-19.6 s |
| All stores in turn, in the order of the log | 11.5-13.4 s, although the limit fell as much, so this is not established. |
| Comparing ended jobs concurrently | 30 unchanged jobs in 0.5 s instead of 0.6, which is within the noise. It is meant for thousands. |

The first night takes 2 to 3 times its limit, and took 1.3 to 1.9 times in a quieter minute with 100,000 blobs. The client then used 31 µs of CPU for each blob and was busy throughout, so its one event loop is the next limit.
It hashes each byte five times, and once more for `Content-MD5`.

A later night reads back as many bytes as it adds, which alone makes 1.5 times the limit. The second took 1.6 times the first. The 30th of the small series took 2.2 times, at 1.3 times the CPU time. The 29 skipped jobs explain at most 0.5 s of that,
and the rest was not traced. These runs set the least reread to 0, because their nights are far below 8 GiB. With the default, such nights would reread up to 8 GiB each. No run had 37,000 objects or 30 full nights.
Rereading during the copy was not tried. A restore uses a fifth to a third of a core in the client, and its wait for the stores was not profiled.

These restores sent small blobs [to two stores](bugs/restore-sends-packed-blobs-twice.md), which has been fixed since.

Backups that 903259a, 9f95422, 2a12099 and 9b454f4a wrote with their own code, the last also in a bucket, were restored, extended and restored again with equal results. db27b0b had no backups.
