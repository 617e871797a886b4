# Each store keeps its own copy of the records

## The problem

Until db27b0b, etcd held the only copy of the jobs and their logs. Three ways to lose committed results were reproduced on it:

| Fault | Cause |
| --- | --- |
| One flipped bit in the leader's `snap/db` made a job unknown on every store, and its blobs were deleted | etcd's database has no checksums on keys or values, and each restarting member received the leader's database |
| One old disk beat two current ones | Each interrupted recovery raised the term in that disk's WAL |
| Two of five stores acknowledged writes | Stores that crashed while rejoining had left three voters, and the stores trusted etcd's quorum |

All three have one root: a store could not check what etcd told it.

## Options

| Option | Result |
| --- | --- |
| Checksums inside etcd's values, and etcd's `hashkv` between members | Not built. It finds an altered record but not a missing one until two members compare, and it leaves the cold start reading etcd's files. |
| Keep the fenced transactions in etcd, and mirror the keys into SQLite through a watch | The first design; not built. A member with a damaged database evaluates fences differently, so the mirror would also have to check each outcome. A cold start must load every key into the new cluster, which adds a half-loaded state. Job keys were etcd's create revisions, which a reload changes. |
| Use etcd only to order commands, and execute them on each store | Chosen. etcd holds one key. A new cluster starts empty, so a generation is complete as soon as its proposer has renamed one file. The fences are plain Python without I/O. |
| Replace etcd with a consensus protocol of our own | Not built. Elections and log repair are the part that etcd does well. |

The copy is an append-only file and not SQLite. All records fit in memory, so the file needs no index. Scrubbing it is one hash of
its bytes, a damaged file still yields its intact prefix as an older copy, and its first frame is what stores send one another.
It reserves 12 MiB, because etcd's preallocated WAL had been what let `delete` work on full disks.

## What it costs

`python -m benchmarks.store --only small-job appends failover` on a dedicated 32-core machine, three alternating runs of
50d6231 and e560fdc. Each cell is the range of the three medians.

| | etcd holds the records | Own copy | Own copy, `--unsafe-no-fsync` |
| --- | --- | --- | --- |
| The sink's share of a small job | 50-54 ms | 49-52 ms | 44-49 ms |
| Appends of 16 writers | 306-345/s | 250-278/s | 252-270/s |
| Each etcd meanwhile, share of a core | 60-67% | 48-49% | 39-42% |
| Commits resume after the leader is killed | 0.84-0.88 s | not measured | 0.92-0.99 s |
| After it is paused | 0.75-0.86 s | not measured | 0.92-1.30 s |
| `cluster up`: first, second | 1.7-2.1 s, 2.4-2.8 s | not measured | 1.9-2.4 s, 1.9-2.4 s |

We guessed that the second flush would dominate, and first ran etcd without its own, which is safe because nothing reads its files
after a crash. That saved about 3 ms, so etcd flushes again. On a disk with slow flushes it would be worth more, and [it later stopped](bulk-writes.md).

Peak throughput fell by a fifth. The stores are CPU-bound there, and each now executes every command and answers two position polls
for each flush. A profile shows no hot spot: appending to the file takes 3.6% of the samples, applying commands 3.5% and the polls 2.9%.
Schedulers batch their commits, so a slower append makes batches larger and does not queue them.

A profile of the time under the GIL then showed what the first had hidden: 18% went to writing each commit's blobs in a thread of its own,
and 11% to handing work to threads. Small writes to one group now share a thread, a flush and an index transaction. Five alternating runs of
`--only appends`, on a shared machine with a load average of 45 to 80:

| | db27b0b | Own copy | With shared flushes |
| --- | --- | --- | --- |
| Appends/s: median, range | 341, 42-434 | 279, 166-311 | 423, 266-571 |

It does nothing for `benchmarks/run.py nightly --time-scale 0 --workers 16 --slots 64`, where the stores took 6.5 us for each task before and
6.4 us after, in one run each.

### On the main job

The stores' CPU follows the number of log entries, not of tasks: about 12 ms for each entry in the three stores and 8 ms in the three etcd members.
Eight schedulers append about 35 entries a second, so the sink uses one core or less in all. A profile under the GIL has no hot spot; the largest item is handing
work to threads, at 15%. We tried etcd's settings with 600 appends of 40 kB at that rate, all variants at once, twice, at a load average above 130:

| Setting | CPU of the three members, s | Adopted |
| --- | --- | --- |
| `GOMAXPROCS=2` | 5.15, 4.67 | |
| `GOMAXPROCS=1` | 4.38, 3.98 | Yes |
| `GOGC=400` | 5.06, 4.82 | No gain |
| `--backend-batch-interval=2s` | 5.17, 4.29 | No clear gain |
| `--unsafe-no-fsync` | 3.77, 3.91 | No: 8% of the sink's CPU is too little to give up a flush |

Only fewer entries would change the total much; [commit-batching.md](commit-batching.md) has that trade-off.

## Details that were not obvious

- **Which copy a joining store takes.** Not another store's latest: if that is wrong, copying it makes a majority of two. It takes the
  durable one, and replays the rest from etcd. That may be older than its own file, so it keeps the file until it has applied an entry
  that it wrote itself after loading.
- **A member can number entries wrongly** after it receives a damaged database, with no gap to show it. Each watch therefore starts at
  the last applied entry, which must match.
- **The longest copy may be the wrong one.** A store with bad memory can misapply a command and run ahead. Each copy carries its last
  256 digests, and a cold start ignores a copy that conflicts with more copies than its opponent does. With only two copies that
  disagree, either may win; the command was then never acknowledged.
- **The position needs a checksum of its own.** The first version had none, and reading it again showed that a flipped revision would
  reach the disk, win the next cold start, and stall the other stores' reads.
- **A damaged leader fails every join**, because learners receive its database. A store whose join fails asks the leader to hand over.
- **A disk that is rolled back during a full stop looks like a store that was behind.** Only its peers know better, and they knew it in memory.
  Each frame now holds the revisions that the store saw the others flush. A command would have needed a further one to record its own flush.
- **Stopping a member is safe, but not always useful.** With one of three stores paused, a member whose probes timed out for 15 s stopped in order to
  rejoin through the third, whose quorum was that very vote. Both then waited for the paused store. We found this by reading the code after one
  unexplained 60 s stall with a paused store. See [Paused stores](#paused-stores).
- **Reads do not use etcd.** They ask a majority of stores for their revisions, which also removed the workaround for etcd 3.4's blocked reads.
- **The scrub interval followed the last scrub's duration** at first. Under a load average of about 100, one slow scrub delayed the next
  by 34 s, and a paused process would have delayed it for hours. It now follows the file's size.

## Paused stores

A test once stalled for 60 s while a store was paused. It has not recurred, so its cause is unknown. 30 runs of that test
without the fix above passed, at load averages up to 220.

We then paused stores 2,280 times under load averages of 30 to 170, one directly after another, for up to 22 s and sometimes two at once, and dumped every
coroutine's stack when an operation was late. `python -m benchmarks.store_pauses` is that load. The longest delay was 7.2 s. It and a second reading gave two findings:

- **A read waited 5 s for the paused store** in 2% of the pauses, often in several in a row. We first blamed the order of the other sources, and changing it gained nothing.
  The blob client ranks a source last for 30 s after a failure. With both healthy stores ranked last from earlier pauses, every attempt to fail over began at the paused one.
  Ranking that one last too did not help either (11 of 240 pauses above 4.5 s): a read also turns to it when the first store lacks a new blob. A second read now starts on the
  unsuspected stores whenever a suspicion begins or ends. That left 1 of 520 pauses above 4.5 s, at 7.4 s; we did not trace it.
- **A blob could stay unavailable for as long as the pause lasted.** A copy that fails one read leaves the index, and the store read it again only after every other store had
  confirmed that it lacked the blob. If the second copy was on the paused store, that never happened. A read that spans a 10 s pause of the store itself can count as such a failure.
  The store now reads its copy again first. `test_copy_that_was_misread_once_is_served_while_a_store_is_paused` hung before that.

## Sealing

Records in memory cannot grow with the logs, so entries move into blobs of 1,024. We planned to seal ended jobs whole as well, and
did not: `status` and `retry` would then depend on blobs, and a partition's remaining records are small.

`python -m benchmarks.store_history` retains 365 jobs of 32 partitions, 14.6 million entries in all. On a shared machine with a load
average above 30, the records took 16 MiB and a store 115 MiB. One store was ready after 8.4, 3.0 and 2.5 s, the first time directly
after the last job was written, and all three after 3.2, 4.3 and 3.8 s.

The first version sealed entries before blob repair knew about segments. The fault test that replaces each disk in turn lost them within seconds.

## Backup

Restoring through the cold start would have reused code, but it needs files placed on a store's machine, and it brings back old job
keys and revisions under running schedulers. A backup is instead made of ordinary reads, and a restored job is a submission that
already has logs. It gets a new key, works across store counts, and can be repeated job by job.

A mirror that dropped deleted jobs was rejected: one backup of a new, empty cluster would have emptied it.

## Upgrading old data directories

The records had to come out of etcd through its API. `--force-new-cluster` on a copy of one directory is simple, and immune to an old
disk elsewhere, but it drops entries after the commit index on disk. In the committed fixture, whose stores were killed just after they
acknowledged a submission, all three directories read this way lacked that job.

| Option | Result |
| --- | --- |
| Also run the old members together once, on copies | The first version. It needs their old addresses and a quorum. A db27b0b cluster that was killed after a `submit`, copied and given new ports came up `ready` without that job. An old disk and a lagging one could also have elected each other and cut off the only current log. |
| Wait until the old addresses are back | Not built. db27b0b itself could start on new ones, and a copy's old addresses may belong to its running original. |
| Append one record to the copy's log that commits all of it | Chosen. The same cluster opened whole in 8.5 s on new ports and 8.0 s in place, at a load average above 100. The joint run and its two phases are gone. No original is written. |

A whole log can end in entries that were never committed, so the longest is not the newest: a deposed leader's may be longer. Logs are ranked by
their last term, as Raft does. That alone would bring back the old disk with a raised term, so a log that is shorter than another's committed part
is ignored. The committed part comes from a first run on the unchanged copy, which also leaves it to etcd to tell a torn log from a corrupt one.

Within a term, readings are ranked by their greatest revision, which the old database does not protect. One flipped bit in it made an incomplete reading
the newest, and lost the fixture's last job. A reading is now refused if a revision exceeds etcd's own or the length of its Raft log.

A directory with 104,000 log entries, far above the old 4 MiB limit, was upgraded and ready in 17 s with the first version.

## The rules in 0.5.0

### Records

Each store runs one etcd member. etcd only puts commands in order: every store executes them on its own copy of the records,
and appends the changes to its record file. No store depends on etcd's files after a restart, so etcd does not flush them.

A copy's *position* has three parts:

| Part | Meaning |
| --- | --- |
| Generation | Grows with each cold start, which creates a new etcd cluster. |
| Revision | Grows with each command, also across generations. A job's key is the revision that created it. |
| Digest | A running hash of every command, its result and all records. |

Stores tell one another each position that they flush. A position is durable once a majority has flushed that same one, so a
store that executed a command wrongly is outvoted. A read asks a majority for its revisions, waits until the greatest is
durable, and is served from the store's own copy, so no vote detects a memory error during a read. Reads are linearizable, and long ones come in pages.

A copy also has an *ancestry*: for each of the last 64 generations that changed the records, a random id and the revision of the
last change. One copy *contains* another if its ancestry has the other's last change. A store replaces its records only with a
copy that contains them, and otherwise sets them aside first.

Every record has a checksum over its key and value, which each read verifies. A store also compares its memory and its record
file with its position every 2 s, plus 5 s for each MB of the file. It rewrites a damaged file from
memory, and reloads damaged memory from another store.

Within 0.25 s, each store also flushes the revisions that it saw the others flush, so that an old disk is reported as damage even after a full stop.

Log entries are *sealed* into blobs of 1,024 entries, and when their job ends, so the records grow only by 1 to 2 KB for each partition.

### Upgrade

Without `records`, each store runs etcd alone on a copy of its old directory, and applies the whole log, including entries not known to be committed.
A cold start from the newest log follows, and once a majority has flushed it the old directory is renamed. A repeated upgrade includes what the earlier
release has written meanwhile; if both have written, one history is set aside.

### Tables

| Table | One record for each | Content |
| --- | --- | --- |
| `jobs` | Job | State, run, manifest digest, pinned trees, and each partition's owner and epoch |
| `job-pin-sets`, `pin-set-*` | Job; pin set | The pins of its large mounted files, and an earlier release's of its hosts' files |
| `job-keys`, `running-jobs`, `resumable-jobs` | Job | Indexes by id and by state |
| `tombstones` | Deleted job | Its last state |
| `closed-uploads` | Upload with garbage | That no submission may name it |
| `actions` | Revision | What a [user](users.md) did then |
| `recoveries` | Request of `recover` | That it is in `actions` |
| `job-histories` | Job | A `job-history` |
| `job-fragments` | Job id | The parts so far of a submission or restore that exceeds one command |
| `log-states` | Partition | The log's length, its sealed length, and the counts as of its last entry |
| `segments`, `sealable-logs` | Partition | Digests of `log-segment` blobs; whether another is due |
| `log-entries` | Unsealed entry | Digests of a `commit-batch` and, if needed, of a `published-list`, a `commit-batch` with only its failures, `command-logs` and a `log-index` |
| `incarnations` | Store | The revision at which it last registered |
| `worker-records` | Worker | Up to 512 bytes from the schedulers, for at most 4,096 workers |
| `counters` | | The revisions of the last changes and deletions |
