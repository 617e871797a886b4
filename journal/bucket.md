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
a majority must each derive the same verdict, and every name has a checksum. Garbage stays garbage, so a deletion needs no lock and may arrive late.

| Case | Rule | Rejected |
| --- | --- | --- |
| A submission has no epoch. | A record closes the upload, and a closed upload cannot become a job. A live client's open request only postpones that. | Advancing the deletion counter would make every long upload start again. |
| A late upload can arrive after any sweep. | An owner is listed again after as long as it has been unchanged, at most a day. | Stopping once its URLs have expired trusts two clocks and the server. |
| A lost history may name an object of an earlier generation. | An unlogged one stays until its job is deleted. None goes while a store is absent or has a set-aside copy. | Deleting them once all stores answer fails for the disk that an operator mounts a day later. |
| No log names a checkpoint. | Its store vetoes, so all stores must answer. | Deleting at the drop would be a second path, and would still need the sweep after a crash. |

The price of the third rule: a power cut leaves the uploads that were in flight. Those of a submission have no job whose deletion would take them, so they are only logged.
A restored job's cuts are in its submission's list, and stay until it is deleted.

## Abandoned submissions and lost histories

The third rule leaked every upload of a submission that a power cut had interrupted: the stores could not tell it from the files of a job that only a lost history has.

| Option | Leak | Loss |
| --- | --- | --- |
| Log the upload before signing it, and delete a logged one that has no job | None | Disks from between that record and the job's, which for a restore can be hours apart, delete the files of an acknowledged job. |
| Mark the upload in the bucket before the job's record | A crash between the two | None |
| **Mark it after the record, and before the acknowledgement** | None | None that was acknowledged |

No record can say what another history did, but all histories share the bucket. An upload with a receipt has become a job somewhere, and one without has never been acknowledged. The sweeper adds the
receipt of a client that died in between. It costs a submission with large files one empty PUT.

## A store on the uploader's machine

A store's read-back counted whatever its machine. With a fault that flips the same bit in both directions, a damaged result committed (`test_store_on_the_uploaders_machine_does_not_read_back`).
Stores now answer the workers' request, with the same refusal, and the coordinator asks each in turn. If every store shares the uploader's domain, the copy counts as unavailable, and the task is recomputed.
Waiting instead could have been endless: a store knows only the workers that it has already used.

## Mistakes

| Mistake | Found by | Repair |
| --- | --- | --- |
| A store that read back alone took one mismatch of a copy, and one of its source, for a lost source. The reused cut was given up. | A test with three damaged downloads | Every verdict of damage needs two reads. |
| The copy inside the server used botocore's retries, so a late first request could replace the object that had been hashed. | Reading AWS's page on conditional writes | A copy that needed a retry is discarded. `If-None-Match` on a copy was not used, because servers gained it at different times. |
| Any error gave the whole blob a new name. If 1% of requests are throttled, 400 chunks pass once in 56 tries. | Arithmetic | A chunk that the server has refused for throttling is sent again. A dropped connection still costs the whole try; that needs a nonce for each chunk in the log. |
| Between its upload and its entry, no reader could find an object. A consumer whose holders had gone caused a recomputation. | Comparing with the stores' unlogged blobs | A store remembers its last 8,192 names. The first two tests of this passed without it, because the output had already committed. |
| Every worker read a shared reference from the bucket: 18 TB for 30 GB and 600 workers. | Comparing with the swarm | One store admits 8 readers, and sends the others to those that have finished. Serving an unfinished download was not built: the swarm introduces no peers through such a source. |
| A loss was noticed only under a listed prefix, and only for the job that wrote the object. A lifecycle rule empties whole prefixes, and reuse outlives that job. | A model's check of the manual's promises | The index supplies the owners that should exist, and the submissions' lists the shared names. |

A marker object would show that a store was started with another endpoint that has a bucket of the same name. It was left out, because a wiped prefix would then keep the stores from starting.

Twelve guards were each removed once, and a test failed for each: the read-back, the epoch's fence, the generation, the vote, the closed upload, sharing, the single copy request, recent names,
set-aside copies, absent stores for both reasons, and the limit on readers.

## Thirty nights

`python -m benchmarks.bucket_log --nights 30 --stored 30000`, once, on a machine with a load of 30 to 70 on 32 cores. The logs name 120,000 objects a night. Figures are those of the busiest store.

| Step | CPU | Memory afterwards | Disk |
| --- | --- | --- | --- |
| Start | | 86 MB | 13 MB |
| Night 1 | 7.1 s | 112 MB | 73 MB |
| Night 10 | 8.4 s | 128 MB | 546 MB |
| Night 30 | 9.3 s | 142 MB | 1,544 MB |
| Look up 120,000 digests | 4.6 s | | |
| Confirm 30,000 reused results | 7.8 s | | |
| List and delete 30,000 objects | 11.0 s | 145 MB | |

The first index had the name in its primary key, which SQLite repeats in every other index: 110 MB and 12 s a night. A row id and six bytes of the digest made that 50 MB and 8 s.
The slowest probe of a store took 0.1 to 0.6 s in a night, and 1.3 s during the deletion. How much of that was the machine's load is not known.

## Throughput

`python -m benchmarks.bucket --total-mb 6000 --compute-s 22`, six times on a dedicated 32-core machine: one SeaweedFS on loopback without TLS, everything on tmpfs, 6 workers, synthetic
results of 2 to 90 MB that are all verified at one moment. The plain client is botocore in 16 processes, and hashes nothing.

| MB/s | Plain client | forerun | The first run, of each |
| --- | --- | --- | --- |
| Write | 1,286 to 1,355 | | 328 |
| Write and read back | 1,085 to 1,119 | 872 to 960 | 313, 296 |
| Download into files | 5,652 to 6,489 | 1,583 to 1,863 | 2,589, 1,531 |

Above their idle use, the three stores together took 0.3 CPU seconds for each published GB, which is 14 ms a file, the workers 1.8 and the server 13. So the server limits publication.
A partition copies 32 batches at once instead of 2, because one connection to a real bucket may be slow; that gain was not measured by itself. Nor were several servers, or TLS.

The export reaches under a third of the plain download, and the cause was not found. Two guesses failed on a busy machine. The GIL changes hands only about twice for each MB, and a trace showed 11
downloads in progress on average, of 16. Receiving, hashing and writing cost 2.3 CPU seconds a GB, so the one process used about 4 cores. Several processes are the next thing to try.

The 47 fault tests of crashes, disks, clients, changed histories and lost or dated outputs also pass with `--with-bucket`, which makes the larger outputs of their load objects.

## Why the export ends near 2 GB/s

Single runs of 6 GB on a dedicated machine, unless stated.

| Guess | Test | MB/s |
| --- | --- | --- |
| Batches wait for their largest file. | 4, 8 and 16 batches at once | 1,707 to 1,763; 1,759 and 1,788; 1,922 |
| The server is slower with `Range`. | Bare transfers that hash and write, with and without it | 1,942; 1,999 |
| Hashing and writing cost too much. | Bare transfers that do neither, against botocore's 5,768 to 6,504 in processes | 2,587, with 1.6 cores |
| Threads wait for the GIL. | 16 threads on plain sockets, on a busy machine: hashing used 0.6 CPU s/GB and took 4.9 s. Then one `recv` for each MiB. | 1,535; 2,463 |

So the last guess, which the first measurements had dismissed, is the likely one: two handovers for each MB matter if each waits for a virtual CPU to wake. Two attempts followed.
[Receiving in processes](s3-client.md#tls-needs-processes) took an export over TLS from 266 to 1,409 and 1,449 MB/s; 16 processes were no faster than 8. With chunks of 4 MiB too, it took 1,666 MB/s.
Without TLS, both together gave 1,424 to 2,013 MB/s in the runs of the next section, so no clear gain. Hashing and writing in those processes was the untried step.

## Hashing in the receivers

The roofline is a plain client that does an export's work. On a dedicated machine, 6 GB in files of 2 to 90 MB were published once and then downloaded to tmpfs by each variant in turn: one run that starts
the receivers, and one that finds them running. The last two rows are prototypes without retries.

| MB/s | Without TLS | With TLS |
| --- | --- | --- |
| botocore in 16 running processes writes files | 6,394, 6,717; 5,177 at first | 3,687, 3,936; 2,354 at first |
| It also hashes | 6,073, 6,345 | 3,744, 3,871 |
| Receivers pass the bytes on, and the client hashes and writes (before) | 2,552, 2,813 | 2,074, 2,369 |
| Receivers write, and the client follows each file and hashes it | 2,476, 2,668 | 2,242, 2,308 |
| **Receivers hash and write** | 4,101, 4,393 | 2,750, 3,299 |

We expected the hash to take a fifth off the plain client, and so to excuse the miss. It took 5% at most. We also expected too few downloads at once to be the limit, but 8 or 16 batches instead of 4 left
the client's two variants at 1,923 to 2,775. They gave the last one 4,011 to 4,785 and 2,810 to 3,431, too little for twice the staged files.

The second variant would have suited every caller, because the hash's state stays in one place. It gained nothing, although the client then only reads and hashes. So the limit is in the one process, and is
not its copies or its CPU time. We still suspect the handovers of the GIL, and have not shown it.

A hash's state cannot leave a process, so a receiver gets the whole object, with the requests of all its chunks, and returns only the digest. After any transient error the client hashes what the file has, and continues
in the old loop. That needs no second retry loop, reads a prefix again at most once, and reports a full disk as before, because the client's own write then fails too. Workers keep the old way:
they report progress, and none needs 2 GB/s.

In three alternating runs on a machine with a load of 60 to 80, an export of 4 GB over TLS took 4.4 to 4.9 CPU s/GB before, and 3.5 to 3.9 afterwards; botocore with a hash takes 3.5. Starting the receivers adds 0.8 to both.

Two ideas were left out. Parallel ranges of one file would have to be hashed in order by one process, and a night's 120,000 files already give enough streams; one huge file thus still moves at one connection's rate.
Merging the receivers with the decryptors and `process_pool.py` would not touch the bottleneck, and their calls differ: many streams in a process, one segment in shared memory, and one pickled result.

## Several servers

`experiments.bucket_servers.measure` gives each SeaweedFS gateway and volume server 4 of the 32 cores, and publishes 800 MB for each. One run each, without TLS.

| Servers | 1 | 2 | 4 | 6 |
| --- | --- | --- | --- | --- |
| forerun publishes, MB/s | 334 | 632 | 945 | 1,304 |
| botocore writes and reads back | 290 | 560 | 943 | 1,189 |
| The stores' CPU time for each file, ms | 25 | 18 | 22 | 21 |

Publication follows the servers, which use 11 to 13 CPU s/GB; on this machine they and the workers could reach 1.9 GB/s at most.

We expected the stores' cost to depend on the number of files alone. But 100 files of 60 MB cost them 1.94 CPU s and 4.5 MB, and 100 of 2 MB only 0.32 s and 0.3 MB, both over TLS. A batch has at most 64 MiB,
so small files share a commit. Beyond that nothing grows: 10 files of 66 and of 200 MB cost 0.21 and 0.23 s, and 0.4 MB each, on a busy machine. At 20 ms a file, a real night costs each store 0.1 cores.

## The night from a bucket to a bucket

It had taken 203 s, once, against 169 s with local reads and three stores. After [one store's saturation](bugs/first-signing-requests-saturate-a-store.md) was repaired, we traced one run of each with
`experiments/slot_trace/analyze.py panel --seed 5201 --workers 6 --slots 16`, on two dedicated machines and at commits half an hour apart. Both ledgers were correct, and neither run had an incident.
No thread of a store waited for the disk for more than 2 s.

| Seconds of every slot | Local reads and stores | `--bucket /dev/shm` |
| --- | --- | --- |
| Executions that were kept; rolled back | 121.7; 13.7 | 122.9; 12.7 |
| Idle while inputs are fetched; staged | 1.1; 0.8 | 2.4; 1.7 |
| Idle without work | 31.1 | 33.3 |
| The night | 168.9 | 174.3 |
| The partitions' last executions | 136 to 156 | 134 to 161 |
| The median sample's release | 146 | 145 |
| CPU seconds of the machine; of those, the stores'; withheld by the host | 2,217; 113; 4 | 2,422; 118; 109 |

So the bucket costs about 3 s of each slot, on a machine that also runs its server. The rest of the difference is within the tail, whose standard deviation is 3 s. The other 29 s are gone, but one
run cannot divide them between the store and the host.

## The rules in 0.5.0

### Uploads and reads

A store signs each try, has a holder upload it and another domain hash it, and returns its name. The entry's `published-list`, or the submission's `object-list`,
then has that name, and the stores acknowledge only the list. Readers look names up in an index that each store derives from the logs.
At most 8 workers read one large object at once; the others fetch it from those.

### Garbage

etcd's leader lists each owner, at growing intervals after its last change. It deletes what every store that answers, and at least a majority, derives as garbage:

| Objects | Garbage once |
| --- | --- |
| Of a deleted or expired job, or of a closed upload | No job's `object-list` has them. A submission that shares one is refused if any job was deleted meanwhile. An upload is closed 10 s after its client has gone. |
| A logged cut | Its partition has freed it, or the job has succeeded. Cuts are copied, never shared. |
| Of a closed upload that no job or tombstone has | It has no receipt. |
| An unlogged result or cut | Its epoch is fenced, in the present generation. |
| A checkpoint | No store lists it. |

### Downloads

A node or client receives large objects in up to 16 child
processes, which end after 30 idle seconds. For a client's downloads they also hash and write.
