# Open jobs

Samples arrive all night, and a WDL run learns its calls from committed values. Both needed a series of jobs, in which a later job could not start on an
unverified reference, and nothing held an output whose consumer was in the next job.

## An append is a set of new partitions

| Option | Why not |
| --- | --- |
| Grow the partitions in place | Every table of a partition is an array that is sized at its load, and replay would need the graph as of each log entry. |
| A job for each append, with edges between jobs | Rollbacks, hubs, pins, groups and the ledger are all by job. |
| **New partitions** | Chosen. An edge across appends is an ordinary edge between partitions, so no new code propagates a rollback. |

Only the producer's side changed. A `keep` task is compiled as an export to its own partition, which never subscribes, so that reference is never dropped. The task is
therefore a root of its cut, and its output stays until the job succeeds. A later partition needs no reference, and becomes a consumer by asking. Freeing a kept output
after `close` would race with a partition that has not loaded yet.

## What the stores record

| Option | Why not |
| --- | --- |
| One manifest that grows | Each append would store the digests of all earlier files again. |
| The list of manifests in the job's record | That record is sent with every commit. |
| **A manifest for each submission, and one small blob that lists them** | Chosen. The append is a compare-and-swap on that blob's digest. |

A client that loses the swap links its compiled tasks to the longer job again, without reading its files. A repetition is recognized by its content digest, so an append needs no id of its own.

Validation reads one `submission-index` for each earlier submission: 4 bytes for each id and directory, and the kept tasks. The ids themselves are read only where a CRC-32 matches.

## What a closed job derived from the whole graph

| Property | Rule in an open job |
| --- | --- |
| `publish` | False for a kept task, which has future consumers |
| Hubs | Also the kept tasks of the first submission that have no group |
| The inline limit | From the task count up to the task's own submission, so it never changes |
| The time of input files | One for each submission, which never decreases |
| A released group | Takes no more tasks. Each open group has a counter of its partitions in the job's record, with a bit that is set while it is open. |
| The ledger's `task_count` | Up to the task's own submission, so a line never changes. `final_task_count` lies outside `record_digest`. |

`retry` of a running job starts a new run, which fences the owners as usual. Workers keep their executions, and the new owners adopt them.

## What the checks found

The simulator submits its random graphs in appends from seed 10^9 on, with retries and closes at random times, under the usual faults and checks, and checks that no group is released while it is open.
The history checker has appends and closes too.

| Found by | Bug | Rule |
| --- | --- | --- |
| Seed 1000000398 | After a `retry`, an owner adopted an attempt that had omitted a remote input, and gave that input the attempt number 0. | An execution that does not name every remote input is not adopted. |
| The fault test | A store's monitor got the status of a partition that its copy of the record lacked, and the store exited. | Statuses are limited to the record's partitions. |
| An append to 2 million tasks | It did not start. Workers serve the partition with the most remaining tasks, so 34 tasks would have waited for the end of the night. | In an open job, a partition's weight is the fraction of its tasks that remain. |
| 100 appends of `panel` | `status` showed 0 running tasks, because each partition rounded its own estimate. | The remainder passes to the next partition. |
| The same | There was no time left until every append had run a step. | Appends without a forecast are extrapolated, and the estimate is marked uncertain. |

We expected that a mutation which sends no supersessions to later appends would fail most seeds. It failed 1 of 40, as a stall: the next attempt's output supersedes the old one
anyway, and a consumer is verified only by its input's commit. A scripted scenario now checks that the rollback does not wait for that output.
