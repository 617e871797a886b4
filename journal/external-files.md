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
- The two stores of the majority take turns to receive a file, and the other copies it. A file above 256 MiB goes to both at once,
  because a store serves only complete blobs. The third store copies once the job is submitted.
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

**Stored files remain far from the roofline**: 240 MB/s, or about an hour for the whole night. Hashing is not the limit. The client
and each store move all bytes through one event loop, and sending costs about 2.5 CPU-seconds per GB. A profile shows `send` and `recv`
calls of 64 KiB, and a wait for the GIL after each 16 KiB TLS record. Several processes for each store are the untried next step.
