# An object counts only once it has been hashed where it is

## Problem

Five tests stood for "the bucket has these bytes": the index, a HEAD, the `sha256` metadata, the mark of a single write, and a hash. A model-run check broke the first four:
[a copy from an encrypted bucket](bugs/encrypted-bucket-exports-wrong-bytes.md) was wrong without any fault, and [exports](bugs/bucket-export-releases-damaged-object.md),
[backups](bugs/bucket-backup-keeps-damaged-blob.md), [`restore`](bugs/restore-skips-unreadable-object.md), [`--reuse`](bugs/reuse-commits-lost-object.md) and
[`submit`](bugs/submit-shares-damaged-object.md) each accepted a damaged or lost object. [The earlier decision](s3-outputs.md) had guessed that a server copies faithfully within itself.

## Exports

| Option | Through the client, for 4 TB | Verdict |
| --- | --- | --- |
| Hash the source, then copy | 4 TB | Misses the wrong copy from an encrypted bucket. |
| Copy to a temporary key, hash it, and copy it again | 4 TB | The second copy is unchecked. |
| Download, upload with `Content-MD5`, and read back | 12 TB | Never shows a wrong object. It is the fallback, and the path of files on the stores. |
| **Copy to the final key, read it back, and delete it if it is wrong** | 4 TB | Chosen. |

A wrong copy is visible until its check ends, and after a kill until the next export. No ledger line, announcement or backup index precedes the check.
The first version also deleted a copy whose check was interrupted, which could remove a file that a concurrent backup had counted.
A copy is written only to an absent key, because it could otherwise replace the last intact blob of a backup.

Uploads are read back too. `Content-MD5` was an assumption about the server, and does not notice a write that was acknowledged and dropped.

## Backups

Thirty nights are 120 TB, so a backup cannot hash everything. It hashes each blob that a job's previous backup did not have, even if an object exists: a killed backup may have left that unchecked.
The others are read in turn. A time for each blob would be a record of 3.6 million entries, and whole jobs as units would make an hourly backup read 4 TB. So each job has a time and a
position in its sorted digests. The budget is what the backup adds, and at least 8 GiB. A series that adds a night each night thus reads all of thirty nights within about thirty.

[Packs](backup-packs.md) later became the unit of this check, which then also replaced the search for missing blobs, and the hashing of a whole directory.

## The cluster's own objects

- A submission has each object of another job hashed by workers, or by a store if it knows none. Doing that in the client would send a reused night through one machine.
- The commit of a reused result does not hash it again. Nor does an append, if a store has just hashed that object for the same job's previous one.
- `restore` [rewrites the object under its name](bugs/restored-object-is-lost-with-earlier-job.md).

## Measurements

`results --output-dir s3://...` from the cluster's bucket, as a new process, alternating with 9b454f4a. One busy 32-core machine (load 41 to 66), SeaweedFS on tmpfs without TLS, three stores.

| Three runs each | 9b454f4a | Now |
| --- | --- | --- |
| 60 files of 33 MB | 10.2, 6.6, 6.3 s; 1.9 CPU s | 13.5, 8.2, 7.4 s; 10.5-11.2 CPU s |
| 3,000 files of 8 KB | 14.9, 9.5, 11.1 s; 7.4-8.2 CPU s | 13.7, 13.9, 16.5 s; 9.2-10.6 CPU s |
| The 60 copies by botocore alone, without start-up | | 3.7, 2.8, 3.9 s |
| Their download by botocore alone | | 1.5, 1.5, 1.8 s |

The check adds 17% to 32% for large files, and 4.5 CPU s for each GB, so 600 MB/s needs about 3 cores of the client. Neither version reached that rate here, where the server's copies alone
ran at 510 to 710 MB/s. It has not been measured on an idle machine. Nor has the time that hashing adds to `submit --reuse`.
