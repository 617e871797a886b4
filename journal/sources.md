# Sources: inputs that only workers read

## Problem

A real night reads 8 TB. The client hashed every `in_place` file before the job existed: 40 sparse files of 200 MB took 7.7 CPU seconds at 740fee73, so
40,000 take over two CPU hours before any storage is read, and then all of it crosses one machine's link. Objects in S3 could not be named at all.

The digest at submission had done five jobs, and each needed a replacement:

| It | Now |
| --- | --- |
| Identified the submitted content | The size and the mtime or ETag, checked before and after each read |
| Exposed a worker's misread | Both executions read the source, and the audit compares their digests |
| Kept two tasks from seeing two versions | A pin in the sink, for a source that the job names more than once |
| Went into the ledger | `CommandRecord.source_digests` |
| Decided reuse | A worker hashes the source again |

All times below are from a 32-core machine at a load of 35 to 80, one run each. Only the CPU seconds mean much.

## Who computes the digest

Only the last option was built. The others were rejected by reading the code.

| Option | For | Against |
| --- | --- | --- |
| A hidden task for each source | Audit, speculation, reuse by input digest and the swarm exist for tasks. | It must be hidden again from counts, ids, steps, groups, levels (which date the inputs), the ledger's `inputs` and `input_digest`, and cuts. Its consumer's audit would read the primary's copy, so 200 MB cross the network, or placement must pair each consumer with its own role's copy. The sample gets one more level and verdict. A prefix becomes an output of 100,000 files in messages and in the log. |
| Two hashing executions before the task | The task's spec has digests as before. | Each execution reads twice, or placement must keep the task on those two workers. The first command waits for both reads and a log write. |
| The pins of large mounted files, unchanged | No new state | They are part of the tool set, which equal tasks share in the log and in reuse plans: each sample would get its own. A dispute asks every worker to hash the file. |
| **Each execution reads and reports** | One read and one hash for each execution, on its own worker. No wait, and the graph is unchanged. | Sharing and reuse each need a mechanism of their own. |

On the worker, resolving is a function from a spec without digests to a spec with them. Staging and everything after it did not change,
and the unfinished jobs of earlier releases, whose specs have digests, simply skip it. One from 2a12099 was continued by hand: a touched file was accepted, and an edited one failed by name.

**Only shared sources are pinned.** A backup holds 90,000 pins, and a night has 80,000 files of reads. A source with one task is bound by that
task's row. If the row is revoked after an edit that kept size and mtime, the task runs on the new content and the ledger says so; nothing is mixed.
A pin is 8 bytes of the digest. It detects accidents, and the ledger has all 32.

**The price:** a file that is touched, or restored without its mtime, now fails its task. Nobody has read it, so nothing can show that it is the same.

## A reference that 5,000 tasks share

| Option | Result |
| --- | --- |
| Use the pin | It exists only after the first task's verdict. By then all 600 workers have read the source, or have waited for a whole task. |
| Hold the tasks in the scheduler until two reads agree | It needs a threshold: for two tasks that share their reads, the reads would be made on other workers than the tasks run on. |
| **Workers ask before they read** | The first two read, in their real executions. The rest wait, and then copy from them. |

The tracker is soft state in whichever scheduler the source's key selects, because schedulers know the failure domains. It offers a copy only after two
domains have read the same digest, so one misread cannot reach both executions of an attempt. Without an answer, a worker reads the source itself.
A directory's listing, whose SHA-256 is its digest in the ledger, is the blob from which a peer learns the files' digests.

With 40 tasks on 5 workers, the server saw 2 GETs for each object. A unit test with 600 workers admits 2 readers. No run had hundreds of real workers.

A worker with a damaged view of a shared file now never reads it, which ended an old test: it expected that worker to be blamed.

## Reuse

Hashing at submission, even on workers, would again take as long as the bytes do. So the plan is made from versions, and an execution with the role `HASH` precedes each match.

- With an equal version the task counts as certain. Treating it as conditional would make every task of a night conditional: the preview would say nothing, and every cut would need its bytes.
- With a new version and the same size it is conditional, so a touched file is still reused.
- One matching worker suffices, since it is not told the digest.

**Wrong guess:** the first version ran the task after any error or mismatch, which seemed the safe side. But a certain task's inputs commit without their bytes. One flipped bit
then asked for a recomputation of a committed output, which a dated step cannot give. Now the hash is repeated until it matches or two domains agree on something else.
That leaves an edit with equal size and mtime, or a change after the submission. The simulator passed 400 seeds with 30% bad reads, 30% outages and crashes, and fails with the first version.

A WDL run's further jobs take over the previous job's digests and pins. Otherwise each would read the night again. The first attempt tied that to `keeps_programs`, which only one
special job sets; a count of GETs showed it.

Reusing 3,000 tasks with a source each took 5.3 s, against 51 s to run them.

## Submission

`python -m benchmarks.sources`, 40,000 tasks with one source each. The target is 30 s.

| Case | Wall | Client's CPU |
| --- | --- | --- |
| Sparse files of 200 MB in place | 3.9 to 5.2 s | 3.7 to 4.6 s |
| Objects, HEAD through botocore (from 3,000) | 120 s | 135 s |
| Objects, aiohttp with the signature in the query | 58 s | 36 s |
| Objects, aiohttp with the signature in headers, in a loop of its own | 21.5 s | 19.6 s |
| The same through the common client, as now, at a load of 80 | 35 s | 27 s |
| WDL in place, with the garbage collector | 33 s | 30 s |
| WDL in place, with it paused for the expansion and the compilation | 27 s; 41 s at a load of 80 | 26 s |
| WDL with objects, at a load of 80 | 68 s | |

WDL with objects missed the target: it paid for the HEADs and then for the expansion, which could overlap.

A listing costs 0.2 ms for each key against 0.5 ms for a HEAD, but has no version ids, needs another permission, and is unbounded if the named keys are sparse. It is used only for prefixes.

So the HEAD requests stay, and run in up to 8 of the processes that already parse job files (`process_pool.py`), from 2,000 URLs on. One process spends 0.5 ms on a request, 40% in botocore's signer and
45% in aiohttp, so neither a cheaper signer nor an overlap with the expansion, which needs the same GIL, could have gained half. With 20,000 objects at a load of 20 to 50, a URL took 0.11 to 0.14 ms
instead of 0.54 to 0.60. The server then uses 0.5 ms of CPU time for each.

WDL with 40,000 objects then took 53 s at a load of 90, which looked like a miss. On a dedicated machine it takes 21.8 s, and the plain job 6.8 s, in one run. At a load of 80 to 110 a sampled run took 35.4 s:
12 s for the HEADs, 13 s for the expansion, and 7 s to compile and submit. No line of the expansion has 3% of the time by itself. The largest item is 3.3 s of garbage collection, mostly
when it resumes after each pause. `gc.freeze` would avoid that, but a run's earlier expansions would then never be freed. So nothing was changed.

WDL also hashed every input of up to 64 MiB to recognise a repeated run, and listed each URL for each job. Both are gone for sources.

## Reading

| One task, one source | Submission | To the result | With `--reuse` |
| --- | --- | --- | --- |
| A directory of 100,000 files | 2.3 s | 151 s | 53 s |
| A prefix of 20,000 objects | 4.9 s | 75 s | 83 s |

A directory of 20,000 files took 17 s and 49 CPU seconds, against 14 s and 36 at 740fee73: small files are now read in four threads (eight in that run), which contend for the GIL but hide a file server's latency.
Each object takes a connection of its own, and a large one is a single stream that resumes where it broke. Ranges in parallel would help with real S3, and were not built.

A source with one task is not held for the job. It leaves the cache with the other spare copies, usually before the kernel has written it.

SeaweedFS 4.18 compares `If-Match` with the latest version even if the request names another, so a request has the version id or the ETag, never both. It answers 412 for a deleted key.
An outage moves an execution after 20 s and uses no retry, like an unavailable input; three failed attempts would have failed a night in a minute.

## The rules in 0.5.0

### Sources

A command's result has the digest of each source, and the audit compares them. A source that the job names more than once is
pinned like a large mounted file. An execution that contradicts the pin is repeated with the pin in its spec, so that the worker refuses the content.

A worker asks one scheduler, chosen by the source's key, before it reads a shared source (`scheduler/sources.py`). Two may read at a time,
and their copies are offered once two failure domains agree. For reuse, an execution with the role `HASH` precedes the match.
