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

## Speed

The target for `panel` in 200 appends, 1.1 times its time in one file, is missed. On the dedicated machine, alternating:

| Submission | Total | CPU seconds of schedulers; stores | Transferred |
| --- | --- | --- | --- |
| One file, three runs | 167.7, 165.7, 159.6 s | 178 to 189; 133 to 143 | 6.6 to 6.9 GB |
| 200 `submit --append` processes, one after another | 225.4 s, of which the appends took 186 s | 398; 364 | 17.8 GB |
| 200 appends from one Python client, two runs | An append or the close raised `ClusterUnavailableError`: two stores' disks had stalled for 10 s | | |

An append now [outlasts such a stall](bugs/append-fails-while-stores-stall.md). These are single runs of `run.py panel --seed 5201 --workers 6 --slots 16 --appends 200` on the dedicated machine, with correct ledgers
and without a one-file run beside them. One file [last took 158 to 167 s](panel-tail.md).

| Interface | Total | Until the last append | CPU seconds of schedulers; stores | Written to the disk | No majority of stores |
| --- | --- | --- | --- | --- | --- |
| Command line | 215.4 s | 176 s | 380; 310 | 45 GB | Once |
| Python | 262.3 s | 35 s | 651; 322 | 106 GB | Twice; the first began during the appends |
| Python, with an experiment that serves the oldest append first | 227.4 s | 16 s | 549; 317 | 69 GB | At least once |

One file staggers its samples, so that their large early steps are spread over the night. Appends advance in step, so all 400 samples run those steps first. Their files then live long enough for the kernel to write
them, to the disk that the stores share: one file [wrote 29 to 47 GB](panel-night.md). With `--compression 100` on a busy machine, the cluster's directory held 17.1 GB after 20 s and 4,529 executions, against 6.5 GB after
5,288 executions of one file. Small runs had hidden the problem: 56 samples in 100 appends took 67 and 77 s, and 68 s in one file.

The experiment ranked subqueues by partition number in `Dispatcher._rank_subqueue`, and made that number the `lead` of a demand. It released a tenth of the samples after 150 s instead of 230 s, and ended 35 s sooner.
It ran in another sandbox, after a run that had been killed. We expected it to end the stalls, and it did not. It was not kept, because a late append would wait for the whole backlog. It needs an exemption for each append's
first tasks, and is the next thing to try. The simulator could not judge it: `panel` in 200 appends did not finish there in 10 minutes on a busy machine.

The command line is bound by its processes. Of about 1 s of CPU on a busy machine, with 100 earlier appends:

| Part | ms | Change |
| --- | --- | --- |
| Python and typer; typer's pydantic | 100; 190 | None. A parser without pydantic is the largest gain left. |
| forerun's imports, with numpy | 380 | No garbage collection during them |
| The exit | About 200 | `gc.freeze` first. Both changes together: 0.90 s became 0.65 s (medians of 9, alternating), and every command has them. |
| The certificate's expiry, which imports cryptography | 45 | An append leaves the warning to the first submission. |
| Reading the earlier manifests; compiling | 55; 22 | None |

We expected that to bring an append to the 0.7 s that the target needs. During the night it went from 0.93 s only to 0.88 s, a mean that includes the stall. On the idle machine the imports take 0.32 s.
The remainder was not traced. The last append is followed by 40 s of tail, so the appends must end by 140 s.

Each append also costs time in proportion to the partitions before it. For appends 751 to 1,000 of two tasks each, a scheduler used 26.6 CPU seconds, and 15.5 once a changed assignment no longer woke
the settled partitions (one run each, on a busy machine). With 500 settled partitions an idle scheduler used a fifth of a core. [Most of that work is gone](many-appends.md).

## A second attempt at `panel` in appends

The full size was not timed, and the target stays open. These are single runs on a busy machine.

At a tenth of the size, appends cost no time but much CPU. `run.py panel --samples 40 --seed 5201 --workers 3 --slots 4 --schedulers 2`, from Python:

| Submission | Total | CPU seconds of schedulers; stores | Written by workers |
| --- | --- | --- | --- |
| One file | 140.6 s | 17; 29 | 12.9 GB |
| `--appends 40` | 140.8 s | 60; 77 | 18.8 GB |
| The same, with rounds of at most 4 writes for a job | 141.9 s | 60; 70 | 19.4 GB |

So the order is not what makes the full night longer. We think that it is the machine, whose cores and disk the nodes share. The simulator agrees on the order, and now finishes:
`-m experiments.slot_trace.simulate panel --samples 100 --workers 3 --slots 8 --schedulers 4 --appends 50`. A changed schedule draws other failures, which moves a night by several seconds.

| Variant | Night | Log entries | Mean GB on workers |
| --- | --- | --- | --- |
| One file | 141.8 s | 1,092 | 1.8 |
| Appends, before writes had rounds | 142.8 s | 7,194 | 2.3 |
| With rounds | 147.5 s | 5,911 | 2.3 |
| At most 2 writes of a job in a round; at most 1 | 139.0 s; 147.5 s | 4,165; 2,495 | 2.4; 2.3 |
| 2, and the oldest append weighs 2 times the newest; 5 times | 141.8 s; 143.0 s | 4,074; 3,988 | 2.3; 2.5 |

We expected those weights to stagger the appends like the groups of one file. They did nothing for the held bytes, and were not kept. A likely reason is that most appends have no running task, so their shares tie.

Each running append logs its launches within a second, so the entries grow with the appends. A round now takes a job's 4 oldest deferred writes, which bounds them at 64 a second for the cluster.
A tenth of the night hardly reaches that, and 200 appends would ask for 200 or more. A lower bound would delay the commits of thousands of running appends by minutes.

One append of one task, on a cluster with 2 schedulers. The versions ran one after the other, with medians of 30 and 7 appends:

| Earlier appends | Python before; after | Its CPU | Command line before; after | Its CPU |
| --- | --- | --- | --- | --- |
| 0 | 37; 40 ms | 10; 11 ms | 550; 506 ms | 456; 454 ms |
| 400 | 51; 35 ms | 17; 11 ms | 694; 533 ms | 490; 479 ms |

The command line is still bound by its start: numpy takes 58 ms of the imports, and typer with pydantic about 90. No module of forerun stands out. 200 processes in sequence cannot meet the target
while each takes over 0.7 s beside a night. Several clients may append at once.
