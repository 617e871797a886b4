# External files: directory manifests and the upload

Figures come from `benchmarks/external_files.py` on a shared 32-core virtual machine with a load average of 30 to 120, one run
each unless stated. CPU times are more reliable than wall times.

## A directory is one manifest

Every task's spec listed every file. 5,000 tasks that named a directory of 5,000 files took 34 s and 4.7 GB to validate, and the
scheduler held and sent the same lists. A spec now has the digest of a manifest, which the stores keep like any external file.
Schedulers never read it. A worker fetches it, and keeps up to 250,000 entries decoded.

| `directory --until compiled`, 5,000 files | Time | Client's peak memory | Compiled job |
| --- | --- | --- | --- |
| 1 task | 0.17 s | 51 MB | 390 KiB |
| 5,000 tasks | 0.29 s | 54 MB | 473 KiB |
| 50,000 tasks | 0.53 s | 102 MB | 778 KiB |

| One task with 100,000 small files | Submission | To the checked result |
| --- | --- | --- |
| A stored directory | 9.5 s | 45 s |
| Each file named separately | 13.3 s | 52 s |
| A directory in place | 5.6 s | 13 s |

Directories of up to 16 entries stay in the spec, which saves a fetch. A threshold of 256 was considered, but would have left
30 GB of specs for 2M tasks. One that depends on how many tasks name the directory would change a task's spec when another task
is added, and so prevent its reuse.

### The order of modification times

Superseded by [real times](input-times.md).

`make` and `ls -t` need the order of a task's files by age, across all of its sources. That order belongs to the task, and the
manifest is shared. These were considered, and only the last was built:

| Option | Problem |
| --- | --- |
| An order within each directory only | Wrong for `src/` and `obj/`, the case that needs it |
| Absolute times | Writing an equal script again would prevent reuse |
| A manifest with the task's ranks | One for each sample as soon as each sample has a file of its own |
| Ranks in the manifest, and offsets in the spec | Needs another manifest only if two directories alternate more than 32 times |

Single files take ranks between those of the directories, so they never change a manifest. A test compares the expanded spec with
one that lists every file, on random times with ties.

### The content digest

Repeating a submission must find the same content, also if the first release stored the job. Its digest covers the expanded specs,
over 1 GB in the example. So a job with manifests has a new digest, and the client streams the old one only when it meets an
existing job whose digest differs.

## A night that starts with files

40,000 samples of 20 MB are 800 GB. The roofline, computed for 10 Gbit/s links:

| Step | Limit | Time |
| --- | --- | --- |
| Hashing, 16 threads of 1.2 GB/s | CPU | 42 s |
| Hashing a reference of 3 GB | One core: SHA-256 is serial | 2.5 s |
| Reading once, stored or in place | The file server's link | 640 s |
| Sending once | The client's link | 640 s |
| Receiving and writing, on each store | Its link, and a disk as fast | 640 s |

The first release read everything to hash it, then read and sent it once for each of two stores: 1,920 s by this table. The steps
can overlap, which gives 640 s.

- A thread uploads a file when it has hashed it, and waits for that, so the upload reads from the page cache.
- The two stores of the majority take turns to receive a file, and the other copies it. The third store copies once the job is submitted.
- A store hashes an upload while it arrives, not afterwards. The gain of this was not measured separately.

A store's group of blobs was named after the manifest's digest, which is unknown until the last file is hashed. Uploading to a
temporary group would make each store read and hash everything again when the real group adopts it. So the job's record has a
random key that names its group. The early upload is only an optimization: the submission then asks a majority what is missing, as before.

| 800 MB in 40 files, on tmpfs, 3 alternated runs | Submission | Client's CPU |
| --- | --- | --- |
| Hash, then send twice | 4.7-8.0 s | 5.5-6.0 s |
| Overlapped | 6.5-7.4 s | 5.4-6.3 s |
| Overlapped, and sent once (chosen) | 5.3-5.9 s | 3.6-3.8 s |
| The same, with higher malloc thresholds in the stores (not adopted) | 4.8-6.8 s | 3.4-3.5 s |

Overlap gains nothing here, where reading costs nothing. Its gain with a file server follows from the roofline and was not measured.

| `samples --cold` | Submission | To the checked results |
| --- | --- | --- |
| Stored, a 1 GB reference and 70 samples, before | 12.9 s | 33.3 s |
| The same, after | 10.1 s | 20.6 s |
| The same files in a second job | 2.7 s | 3.7 s |
| The same in place | 1.3 s | 4.1 s |
| In place, a 3 GB reference and 200 samples | 10.9 s | 17.2 s |

The first three rows are from a separate machine, and are the one run in three of each version in which its host was idle. The
others took 16-21 s before and 19-20 s after, with two to four times as much steal time in the latter.

## Upload streams

That left stored files at 240 MB/s, or about an hour for the whole night. The client and each store moved all bytes through one event loop.
On this CPU, OpenSSL encrypts 1.9 GB/s and hashes 1.16 GB/s on one core. With its system calls and copies, an event loop needs 1.4 s for each GB
that it sends or receives, and a store did both. We tried these with 1 GB between two processes, at a raised priority and a load average of 60 to 100:

| Option | Time | Receiver's event loop, CPU |
| --- | --- | --- |
| RPCs of 1 MiB | 1.6-2.1 s | 1.2-1.5 s |
| A thread takes over the connection for each large frame | 2.3-2.9 s | 0.4-0.5 s |
| Blocking TLS sockets in 1, 2, 4 and 8 threads | 1.6, 1.5, 1.9 and 2.4 s | |

We had expected threads to scale, because OpenSSL runs without the GIL. But a read returns one record of 16 KiB, so receiving threads spend their time
passing the GIL around. Sending has no such limit: one call encrypts any number of records. Segments of 256 KiB instead of 64 KiB changed nothing.

So the client sends from threads, and a store receives in one child process for each stream. A receiver decrypts in its main thread, and hashes, writes and forwards
blocks of 2 MiB in three others. Forwarding also lets the client send a large reference only once. Streams share the store's port: the first byte tells them from TLS, and a
token from an authenticated request keeps strangers from starting processes. The store installs each checked file, so it remains the only writer of its index.

`benchmarks/external_files.py samples` stores a 1 GB reference and 70 samples. Three alternating runs on a dedicated 32-core machine, whose disk writes 1.5-2.9 GB/s:

| | a244b26, RPC | fb7ef22, streams |
| --- | --- | --- |
| Submission | 8.5-10.3 s | 2.78-2.80 s |
| To the checked results | 15.7-23.4 s | 10.5-11.2 s |
| CPU of the stores' event loops | 11.3-11.7 s | 0.9-1.0 s |
| CPU of the stores in all | 19.6-32.5 s | 15.5-16.1 s |
| CPU of the client | 9.7-10.1 s | 5.4-5.5 s |

That is 860 MB/s. Two copies on that one disk allow 750 to 1,450 MB/s, and the reference alone needs 1.7 s, because the client and then the stores each hash it on one core.
The third store and the workers still read through the stores' event loops, at up to about 700 MB/s from each.

## The rules in 0.5.0

### Submitted files

The client hashes files in up to 32 threads, and sends each large one once, as soon as it is hashed. After the first 64 MiB, files above 1 MiB travel on up to four
*upload streams*. For each, a store starts one of at most 16 *receivers*: a child process that checks the digests, writes with direct I/O and passes
the bytes to the next store of a majority. The other stores copy the files later. After a stream fails, the client uses ordinary requests for 30 s.
