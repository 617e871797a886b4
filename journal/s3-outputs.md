# Exports and backups in a bucket

## Problem

A night publishes 4 TB in 120,000 files. The export fetched them through one client, 1 GiB at a time, and waited for each flush before the next download.
With a bucket they need not pass through a client at all. But a file that has its name must be complete and checked, and bytes are checked when they leave the sink.

## Which copy is sound

This choice was wrong, and [every object is now read back](hashed-objects.md).

| Option | Through the client | Verdict |
| --- | --- | --- |
| Download, hash and upload | 8 TB | Needed for blobs on the stores, and for another endpoint. |
| Copy to the final key, and read it back | 4 TB | A reader can see the object before its check. |
| Hash the source, and copy it with `If-Match` | 4 TB | Sound, but nearly an hour at 10 Gbit/s. |
| Have the server compute the SHA-256 of the copy | None | SeaweedFS ignores the request. For a multipart object it is composite, and it comes too late as well. |
| Log the ETags that the read-back saw | None | Sound, but the log names an object before it has an ETag, so each would need a second record. |
| Copy whatever is under the object's key | None | An object that someone has replaced would be exported, and backed up, under the right digest. A local export notices that. |
| **Copy only what still has the mark of its one write** | None | Chosen. |

An object's key has a nonce, receives one conditional PUT, and is hashed by another failure domain before the log names it. That PUT also signs a metadata
header, which an ordinary write by another program drops. The export reads the mark and the ETag, and copies with `If-Match`. So the check at the exit is that
this is the very object that was hashed. What is trusted is what the fault model trusts already: the bucket keeps what it has served, and here also copies it
faithfully within itself. Any permanent error, such as a missing mark, another endpoint or no permission, leads to the first row, which hashes. `verify` always reads every byte.

An upload sends `Content-MD5` with each part, computed from the same buffer as a second SHA-256, and is completed only if that digest matches. A late or damaged
PUT is therefore refused, and any accepted write of a key has the same content. That is why a prefix needs no lock. Two kinds of key can have several
contents: a backup's index is written with `If-None-Match`, and [a ledger](promise-check-objects.md#findings) as a multipart upload.

A repeated export or backup skips an object by its `sha256` metadata. Hashing, as for a directory, would read 120 TB for each nightly backup of thirty nights.
The price is that damage which keeps the metadata is found only by `verify` or `restore`.

## One exporter

`FileExporter` forms batches of 256 MiB or 10,000 files, runs four at once, and deals with lost files. A `Destination` writes a batch. Following, groups and
RO-Crates use only that interface. An object cannot be appended to, so a followed ledger is local, and its reader waits for lines as it does with a directory.
Without a ledger a reader has only the bucket, so `--follow` then holds a sample's files back until the sample is released. With a ledger it does not: a line follows its files
and its inputs' lines, so one unreleased sample would hold back every sample that reads from it.

Blobs from the stores pass through temporary files. Streaming them into parts would save one hash and the space, but needs a second path through the failover
between stores and objects. It was not built. A killed command leaves those files in `TMPDIR`.

A restore used to open all files of a job at once. From a bucket it downloads 2 GiB, stages them, and names them in the final write. It first asks which blobs
an existing job lacks, so a repeated restore downloads no file.

## Measurements

All are from one busy 32-core machine (load 30 to 70), on tmpfs, with three stores and TLS. Each includes about a second of start-up, so trust the ratios.

| 30 files of 33 MB, six runs each, alternating | 740fee73 | Now |
| --- | --- | --- |
| `results` from the stores to a directory | 5.4-9.8 s, 5.3-7.8 CPU s | 2.3-3.7 s, 5.2-6.5 CPU s |
| `verify` | 1.5-2.0 s | 1.4-1.7 s |

The export's gain includes the faster streams from the stores, which were built at the same time; the two were not separated. Those streams decrypt in child
processes, and hashing and writing run in threads, so the exporter got no processes of its own. With 20,000 files of 8 KB, `results` took 8.6-9.4 s against 8.0-8.9 s.
Their `verify` first went from 1.8 to 2.8 CPU s, through `Path` objects and buffered reads, and is now at 1.9-2.2 against 1.8-2.1.

`python -m benchmarks.outputs --files 24 --megabytes 33`, one run each:

| 792 MB | From the stores | From the cluster's bucket |
| --- | --- | --- |
| `results` to a bucket | 10.9 s, 10.5 CPU s | 4.8 s, 1.7 CPU s |
| `backup` to a bucket | 9.9 s, 9.4 CPU s | 4.4 s, 2.9 CPU s |
| The same copies by botocore in 16 threads, without start-up or checks | | 2.8 s |

SeaweedFS copies by reading and writing the bytes, at about 280 MB/s there, so it is the limit. The client's time no longer grows with the bytes.

From the cluster's bucket to a directory, 1.5 GB cost 2.4 CPU s/GB, of which the event loop had 0.07 and writing to tmpfs 0.75. Eight batches at once were no faster than four, at a
load of 96, which says little. On a dedicated 32-core machine, `benchmarks/bucket.py` exported 1.6 to 1.9 GB/s, where 16 plain processes download 6.0. That gap is not explained.
