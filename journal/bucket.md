# Large blobs in a bucket

## Problem

Every store pulled every result. The real night publishes 4 TB in 120,000 files of 2 to 90 MB, so each store needed over four hours for
it at the measured 120 to 270 MB/s, and 120 TB for thirty nights. Sharding the stores was rejected earlier: it would not survive any minority.

So the bytes go to an S3-compatible bucket, which is trusted to keep what it has served once, and nothing else. It may accept damaged bytes, apply a
request minutes late, or be down. There is one copy and nothing to repair from, so the difficult part is deletion.

## Who knows where a blob is

| Option | For | Against |
| --- | --- | --- |
| The key is the digest. | No lookup | A late or damaged upload replaces a good object, and a late deletion removes a new one. |
| A store keeps a small pointer in its packs, under the blob's digest. | Replication, repair, adoption and set-aside copies work unchanged. | Stores can point to different tries. An old disk or a rescanned pack brings back a pointer to a deleted object, and a later job adopts it. Deleting needs a promise from every store, and a request to the bucket in every acknowledgement. |
| **The log names the object.** | One authority, already ordered and fenced. Garbage is a function of the log, so it stays garbage, and any store can compute it. | Readers need an index by digest. A restored log names another cluster's objects. |

The pointers looked much smaller, and were worked out on paper first. Three fences in a row each left a race between a pointer that moves from one store
to another and the question "does any store point to this object?".

An entry's `published-list` now has the names of its objects, and the key of the job that wrote it. A restored job has a new key, so its old names do not count.
Its objects are in the list of its submission, like submitted and reused files. The commit protocol is unchanged: the stores acknowledge the list, and are not asked for the blobs in it.

The index is an SQLite file that each store derives from the logs. Only readers and sharing use it. Deletion reads the logs.

## Who does what

A store coordinates each upload, because only stores have credentials, and workers already answer them. It signs the requests, asks a holder to upload, and asks a worker in another failure
domain to read the object back. The scheduler only keeps the name until the entry. It needs no domains: the uploader names its own, and a reader in that domain refuses.

If no other domain answers, the store reads the object itself. Without that, a job whose last results were verified would wait for a second worker that it no longer needs.
A mismatch gets a second reader, because otherwise a pair with one bad member never succeeds: its uploads are damaged, and so are its reads.

## Sharing between jobs

A copy inside the server would give each object one owner, but `--reuse` of a night would then copy and read back 4 TB. So a submission may name the results and submitted files
of existing jobs. Only a job's deletion frees those, and a submission is already refused if any job was deleted since it began, so that fence was free.

Cuts and checkpoints are freed all the time, and a fence for them would stop every other job's commits. They are never shared. An entry that needs one gets a copy.

## Deletion

The sweeper lists keys first, and reads the records afterwards. A bit flip in one store's set of live names would delete the only copy of a result, so
a majority must each derive the same verdict, and every name has a checksum.
