# One owner for each piece of scheduler state

## The problem

At db27b0b `scheduler/` was one mutable object in 30 files. Seven modules assigned to `Attempt`, five to
`Worker.running`, and eligibility was written five times. Three of those five allowed an audit on the primary's own host
when no other was usable, which committed wrong results. An execution was two fields of its attempt, so an attempt could
not have two executions of one role, and duplicates and adoption had nowhere to live.

## The design

Tasks, attempts, executions and replicas each got one table. The decisions that were not obvious:

| Question | Options | Choice |
| --- | --- | --- |
| Does `TaskTable` hold `Attempt` objects? | Yes, as before; or flat arrays only | Arrays. `AUDITED` and `SUPERSEDED` became task states, so release and rollback read one byte per task and the module knows no attempt. |
| How does a partition act? | Return lists of instruction objects; or call a narrow outbound interface | The interface (`Instructions`). A revocation must leave before the walk over 200,000 descendants, and a returned list would leave after it. |
| Pull or push? | Workers with room take batches, and special tasks are pushed (two paths, as before); or everything is pushed | Pushed. A waiting group has one set of candidates, and a batch is a run of attempts that share one `Requirements` object. Ordinary tasks share the default object, so they still move hundreds at a time. |
| What is the key of a waiting group? | The exact `cpus` and `memory_mb`; or those rounded up to sizes that workers have | Rounded. 4,000 distinct `memory_mb` values had made 4,000 queues, each of which scanned every worker at every step. They now make one. |
| How is a waiting execution removed? | Find it at rollback; or validate it when it is taken | Validated. A request is then idempotent, so every recovery path may simply request the execution again. |

The restructuring was meant to go in small steps. It went in as one, because the first step (taking the worker out of
`Attempt`) already changed every caller. The simulator made that safe: its checks read production state through one file,
and the first run on the new code failed 16 of 600 seeds, 13 of them in the checker's own model of a takeover.

## What it cost

The first version took 38 to 46 µs of scheduler CPU per task on `run.py nightly --time-scale 0`, against 32 to 33 µs
(dedicated machine, three alternating runs, dc389d3 against db27b0b). That includes what adoption adds: an `Execution`
object, an acknowledgement of each result, and more log entries. The profile was flat; no new line had more than 2%.
Two changes took some of it back: an audit is sent the entry that its primary was sent, and an audit's output is
compared with the primary's bytes instead of hashed. docs/performance.md has the present figure.

## The ownership test

`tests/unit/test_state_ownership.py` parses each module. An assignment, deletion or mutating call on an attribute fails
unless that module declares the attribute; local aliases such as `states = self._tasks.states` are followed. It goes by
names, not types, so it misses a foreign attribute that has the name of an own one and is reached through a local variable.

## Memory on 600 workers

With instant tasks memory rose from 283-293 to 300-310 B per task, but the main job on 600 workers took 426 to 453 B. The first
guess was 60 kB for each of the 4,800 connections. It was wrong: a thread that sampled one scheduler's resident set and
`mallinfo2` showed 70 MB of growth with 40 workers and 71 MB with 600, which is 282 B per task. The heap, where TLS buffers
live, grew by 7 MB.

The rest was handovers. One run had seven, all in its last 15 s, and one added 72 MB to the sampled scheduler's peak: a third
partition, and its whole log decoded. None could help. A scheduler with small frames is busy 80% of the time without being the
limit, because its batches grow as it falls behind. A handover now also requires that the scheduler's slots idle for 30% of
the time. On a machine with a load average of 120 that still left four, one of them 3 s after the start. So the scheduler must
also have a backlog, and all three must hold for 1.5 s.

| Change | Effect |
| --- | --- |
| No handover while the slots are busy | 36 B per task less for each one avoided |
| Constant arrays in their smallest item type, and tags' hubs in a dict | Arrays after loading: 140 to 105 B per task |
| Task ids hashed in chunks when steps are assigned | Removes 37 MB of temporary arrays per load, which had become the peak |
| A new owner drops workers, auditors, input digests and command records as it reads the log | Not measured by itself |

The main job on 600 workers now takes 288 and 291 B per task (loaded machine, seed 2). About 125 B of that are arrays and specs,
32 B digests, 100 B live attempts and outputs, and the rest buffers. roofline.md has the CPU time.

## Splitting the commit pipeline

`CommitPipeline` had 393 lines and four jobs. It now decides when an entry is due, assembles it and applies its confirmation (288 lines). `RowQueue` has the attempts that wait for an entry,
`RowEncoder` their stored form, and `SummaryBuilder` the counts that clients read. The split adds 97 lines, mostly imports and constructors. The simulator's frame checksum is a cheap test of
such a change: seeds 0 to 199 gave the same checksums and end times before and after.

## Looking for dead and repeated code

We expected to delete hundreds of the 86,500 lines, and found two unused fields, two unused parameters and two repeated pieces of logic. `vulture` listed 62 names, nearly all of them entry points, overrides, stored fields or interfaces that tests and benchmarks use. A comparison of all function
bodies by shared runs of five tokens, with local names ignored, gave 16 pairs that share over half. Two cases were the same logic: holding a key while a request is open (three times, now `store/holds.py`), and
installing the copies of a download (twice). What exists for earlier releases reads their stored data. So a smaller `src/` needs fewer mechanisms, not a clean-up.

## The rules in 0.5.0

### Partitions and failover

A partition **subscribes** to each partition that produces its inputs. It gets a snapshot and then every change, in
order. It subscribes again whenever the connection or the producer's epoch changes, and the snapshot supersedes every
uncommitted attempt that it omits.

Schedulers exchange heartbeats through a majority of stores four times a second. Timeouts count the observer's own
successful heartbeats, so an outage of the stores expires nobody.

| The owner | Is replaced after |
| --- | --- |
| Has closed its connections | 3 missed heartbeats |
| Is silent (paused or cut off) | 7 missed heartbeats |
| Talks to its peers but reaches no majority of stores, workers in fewer than two failure domains, or under half as many as a peer | 20 missed heartbeats |
| Cannot reach another owner of the same job whose name sorts first | 20 heartbeats without contact |

The first three timeouts double, up to a factor of 16, for a replaced scheduler that was alive. A silent owner's
successor loads the partition after 3 missed heartbeats, and uses that state if the log has not grown by the time that
its claim succeeds.
