# Packs, groups and their index

Figures are from `python -m benchmarks.store --only small-job small-files` on a shared 32-core VM with a load average of
17 to 30. The two versions were not alternated, so only large differences count.

## The problem

db27b0b kept one file for each blob in one directory. Every blob cost a create, a flush and a rename. Start-up listed the
references of every retained job. Collection deleted whatever no record named, so one lost record deleted a job's results.

| | db27b0b | Packs |
| --- | --- | --- |
| Submit 40,000 files of 1 kB | 42-79 s | 4.6 s (one run) |
| An empty store is ready, 200,000 blobs | 170-190 s | 6.8-7.7 s |
| A store with its own disk is ready | 7.6-13.9 s | 2.2-2.3 s |

## The unit of deletion

| Option | Consequence |
| --- | --- |
| Shared packs, with reference counts in an index | Needs compaction, and a flipped bit in a count deletes live data. Not built. |
| Blobs inside SQLite | One damaged page can take unrelated jobs with it. Not built. |
| Packs hard-linked between jobs | A deleted patient's report stays while another job shares any blob of its pack. Not built. |
| A directory for each job; small blobs copied, large ones hard-linked | Chosen. A tombstone deletes a directory, no reference is read, and the file system counts the links. Jobs that share a blob of up to 1 MiB each pay for a copy. |

A submission is uploaded before its job has a key, so it has a directory of its own. Deleting a job and submitting the
same one again reuses that directory, which is where the incarnation fence is still needed.

Each concurrent writer appends to its own pack. With one shared pack and concurrent flushes, the index could record a
later record before an earlier one, and the scan after a power loss would skip the earlier one.

## The index is a cache

Packs describe themselves, so the SQLite index is not flushed with each write, and is rebuilt when it is corrupt. The mark
that an ended job is complete lives in the index too, so an old index cannot vouch for blobs that it does not list.

We assumed that a flipped bit in the index would cause an SQLite error or a digest mismatch, and that removing the row would
then cure it. Seed 330 of the test that flips 1 to 8 bits showed otherwise: with a damaged secondary index, a wrong row could
not be deleted and hid the right one for ever. The first guess, that inserted rows were not found again, was wrong for this
seed. The index now checks both after writing, and resets itself.

## Packs alone did not speed up a submission

| Change | Submit 40,000 files |
| --- | --- |
| Packs | 27-51 s; 42 s in the profiled run, of which each store used at most 3.3 s of CPU |
| One thread at a time reads the files for the upload, with fewer system calls | 18.8 s |
| The compiler hashes files under 256 KiB in its own thread, and resolves only links | 4.6 s |

The time was in the client. Threads that make short system calls pass the GIL on at each one.

## Reads that hang

A timeout in the client cannot tell a queue from a dead disk, so the server times the disk read. After 1 s it answers that
the read is slow; the client tries the other sources, and returns with a timeout of 120 s only if they fail. No second
thread blocks on a file that hangs. After 10 s a store replaces the file. Damaged bytes are never deleted for being damaged,
and a store scans its packs again before it calls a blob lost, since EIO can be temporary.

## The rules in 0.5.0

### Repair

| Activity | When |
| --- | --- |
| Copy the blobs of new commits that this store missed, and replace damaged ones | Every 2 s |
| Test that the disk accepts writes, and that reads can start | Every 10 s |
| Look for deleted files and truncated packs | At start-up and every 10 s; with over 100 jobs, every 0.1 s per job |
| Hash every referenced blob, newest job first | After start-up and daily, using at most 10% of the time. 10,000 jobs take at least 3 hours. |
| Look again for blobs that no store holds | Every 10 minutes |

A copy that is corrupt, returns an error or blocks a read for 10 s is replaced, or read again if no other store has one. A reader turns to another store after 1 s.

At start-up a store checks the references of running jobs, and of ended jobs that it has not yet found complete or that a
set-aside copy holds too.
