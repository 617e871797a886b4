# Exporting results: ledger format, order, resumption and speed

Figures are single runs on a shared 32-core VM whose load average varied from 20 to 135, so only large ratios mean anything.
The job is `nightly --time-scale 0`: 2,000,417 records in 1,928 batches, a 792 MB ledger, and 40,000 files of 1 KiB.

## How `verify` notices a missing line

A missing inner task shows as an input without a line. A missing unpublished leaf shows nowhere. The options:

| Option | Outcome |
| --- | --- |
| A header or trailer line with the count | Rejected: the format is one line per commit record, and readers index `id` on every line. |
| A sidecar file | Rejected: `verify` takes only the ledger and the directory, and a sidecar gets separated from the ledger. |
| The export's line count, or a hash chain, on each line | Rejected: a record's line would differ between exports, and `--follow` does not know the count. |
| The job's `task_count` on each line | Chosen. It costs 21 of about 396 bytes per line. |

The cost is that the export of an unfinished job needs `--partial`, which cannot notice a missing unpublished leaf.

## Order

Each partition has its own log. Concatenating them puts consumers before their inputs, so a follower that is killed would
leave a ledger that is not closed under ancestry. Merging by `committed_at` trusts the clocks of different machines. The
merge instead takes the oldest log head whose inputs have all been delivered. One always exists, because a partition learns
of a remote input only after its commit. The test is one numpy lookup per batch: 0.4 s of an 11 s profile.

## Resuming `--follow`

A cursor file beside the ledger needs two writes to agree after a crash. So the ledger is its own cursor: the follower drops a
torn last line, hashes the others, reads the sink from the start and skips those lines. This works because a record's line
never changes, and it also detects a ledger from another job before anything is appended. A resumption reads the sink twice.
A cursor was not built, because resumption is rare.

## Ledger speed

Entries are built column by column with `map` and encoded with one msgspec call per batch. The export took 8.5 s (5.7 s of
CPU) and 9.9 s in two runs, with a peak of 471 MB. The profile is flat: building entries 33%, JSON encoding 13%, decoding 5%.
Encoding in several processes is the remaining option; it was not tried, because export is outside the main job's time.

## File speed

The first version gave each file to a thread pool, which wrote, fsynced and renamed it, and then fsynced each directory.
The guess was that 16 concurrent fsyncs would share journal commits and cost a few seconds. Ledger and files took 98.6 s, with
144 s of CPU. A separate test with 4,000 files, each in two new directories, compared the options:

| Durability | Wall | CPU |
| --- | --- | --- |
| None | 1.5 s | 1.3 s |
| fsync each file and directory, serially | 9.2 s | 3.6 s |
| The same on 16 threads | 6.4 s | 5.8 s |
| `syncfs` before and after the renames | 3.5 s | 2.5 s |

Dropping durability is not an option, because `run` deletes its cluster after the export. Files are now staged without a
thread switch and installed in groups. A group with more than 200 paths uses `syncfs`; a smaller one uses fsync, because
`syncfs` also waits for other programs' writes. The same export then took 34.9 s, with 19.8 s of CPU, under a higher load.
Only the table isolates the gain of `syncfs`; the full export changed both things at once.

## The benchmark's checker

Checking the ledger took 48 s, longer than the job. Typed decoding and a fast path for job files that are already in
topological order were in place, so the guess was the garbage collector; disabling it gave 46 s. A profile showed that the
fast path never ran: in `nightly`, each report precedes its panel's QC task. Sorting all 2M tasks made loading take 27 to 33 s,
against about 5 s for decoding and indexing alone. Now only the tasks that precede an ancestor are sorted, and the
expected digests are cached beside the job file. The check in each run takes 6.7 s.

## A second pass over the export

This run of the job had larger batches, and the export peaked at 980 MB. Versions were alternated or run side by side.

Reading the merge for its cost exposed a bug. It required every input of a log head to be delivered, including inputs in the
same batch. Such a batch was never eligible, so the fallback ordered it by `committed_at`, and one machine's single clock hid that. Only
inputs from other partitions are tested now, and a test with skewed clocks fails without the fix.

| Change | Its own gain |
| --- | --- |
| Build only the published entries when no ledger is written | `iterate_results`: 9.1-9.5 s to 3.9-5.0 s. 40,000 files: 21.2 s to 17.1 s |
| Hash files without `Path` objects or a read buffer | 2.5-2.8 s to 2.0-2.3 s of CPU in `verify` |

`cp -r` and `sync -f` of the same 40,000 files in 80,000 directories take 11.3 s, so most of what remains is the filesystem's.
The ledger export and the ledger check are no faster, because nothing below helped:

- Building and encoding entries 512 at a time, which had helped the parser: 7.5-8.7 s of user time against 6.9-9.5 s.
- A higher threshold for the garbage collector. Its time fell from 1.4 s to 0.1 s, but user time was 8.2-8.9 s against 8.6-9.1 s.
- Reading 4 batches at a time instead of 32. It halves the peak memory, but was slower in three of five comparisons.
- Creating directories on 4 threads: 0.85-0.87 s per 10,000 against 0.57-0.84 s.
- In `verify`, decoding 256 lines before checking them took 15.4 s against 13.8 s. A column-wise prototype with no diagnostics took
  12.3 s, and 11% does not justify a second code path in the checker.

A substantial gain in either needs several processes, which remains untried.

## Concurrent exports

A follower locked the ledger's inode, and a snapshot took no lock and renamed a new inode over it. The follower then appended to
a deleted file and exited 0. The output directory was locked with `flock` on the directory, which NFS keeps local to a client.

| Option | Outcome |
| --- | --- |
| Lock the existing ledger in a snapshot too | Rejected: an absent ledger has no inode, and creating one shows readers an empty ledger. |
| `O_EXCL` lock files | Rejected: a killed export blocks the next, and no process can tell whether a holder on another host lives. |
| POSIX record locks | Rejected: they do not exclude two threads of one client. |
| `flock` on a writable file beside the ledger, and in the staging directory | Chosen. Linux sends it to the NFS server. |

A snapshot is written into its lock file and renamed, so a kill leaves one file that the next export reuses. Locks do not stop
`mv` or `>`, so a follower also compares the path's inode and size with its own around every append. Each export stages under a
random name, so on a mount without locks one cannot install the other's file. No NFS server was used in testing: the test
checks only that each lock is of the kind that NFS forwards.

## Modification times

A small index is complete before its BAM, so it was older, and htslib warns about that.

| Option | Outcome |
| --- | --- |
| Write known index suffixes last | Rejected: it needs a list, and fails when a later export repairs only the BAM. |
| One time for each task, not earlier than its inputs' | Rejected: a repair must touch all descendants, and a BAM and its index may come from sibling tasks. |
| The commit time | Rejected: two schedulers have two clocks. |
| The job's submission time for every file | Chosen. It needs no state, and holds for any order of exports. |

The cost is that the modification time no longer says when a file arrived. The ledger and the change time do.

## Linked and setgid directories

One staging directory cannot serve all destinations: a rename fails across mounts, and keeps the group and ACL of the directory
in which the file was created. Copying after `EXDEV` would write every BAM twice. There is now one staging directory for each
combination of mount, setgid group and default ACL. `verify` follows a link only where the ledger expects a directory.

Two links to one directory, or a filesystem that ignores case, let one result overwrite another. An export remembers the inodes
that it has written or kept, and stops before it replaces one of them with other content.

## Many small blobs

4,000 published files of 16 KiB from three local stores, in three alternating runs at a load average of about 25:

| Download | Wall | CPU |
| --- | --- | --- |
| One request for each file, 8 at a time | 7.9-8.9 s | 10.4-15.9 s |
| `download_blobs`: batches on 4 streams, each file written by a thread and renamed | 4.1-6.2 s | 8.6-11.7 s |
| Batches read into memory and written by one thread (efd8507) | 2.9-3.6 s | 2.5-2.8 s |

The export uses `download_blobs`, so that batching exists once. The last row shows what its threads and renames cost.

## The rules in 0.5.0

### The differences that verify reports

| Difference | Meaning |
| --- | --- |
| committed twice, published twice | A task has two lines, or two tasks claim one path. |
| missing lines, extra lines | The number of tasks is not `task_count`. `--partial` allows fewer, for a job that has not succeeded. |
| missing input, wrong input digest | An input has no line, or a task did not read its committed output. |
| audited on the same worker or in the same failure domain, missing failure domain | Version 1 lines have no domains; stderr counts them. |
| wrong digest | The file listing does not hash to `digest`. |
| altered record | A field of a line with a `record_digest` was changed, added or removed. Spacing and the order of keys do not matter. An unknown or repeated field makes a malformed line. |
| wrong omission | An omitted input has a line, or is not among `inputs`. |
| malformed line, different job | A line is not a commit record of this job. |
| missing file, missing directory, extra file, altered file | The directory does not hold exactly the published files' contents, or an executable has lost its mode. The ledger itself may be inside it. |
