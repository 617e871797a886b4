# Independent check of the sink

This check covers [forked histories](forked-histories.md), [full disks](full-disks.md), [restore](restore.md), [slow links](slow-links.md)
and [certificate renewal](certificate-renewal.md). It was made without having written that code. Every run used real processes on one shared 32-core
machine with a load average of 35 to 170, so the times are noisy.

## What is promised

Besides [P1 to P5](../docs/guarantees.md):

1. A store replaces its records only with a history that contains them. Otherwise it sets them aside with its blobs, and `status` names the copy.
2. An empty majority waits for `recover`, which says what may be lost. A common ancestor votes for neither branch.
3. A crashed or hanging minority needs no operator.
4. A store is `ready` only with every referenced blob.
5. Reading, cancelling, saving, deleting and restarting need no free space. A submission that does not fit leaves nothing.
6. A restore never removes a result, and its uploads stay while it runs.
7. Certificates warn before they expire, and can be renewed afterwards.

## What reading found

The stores' own protocol held. The faults were in everything that remembers a history which the stores have since left. Each has a test that failed first.

| Window | Result | Rule |
| --- | --- | --- |
| After `recover`, a job that had ended is running again, at a lower revision | The schedulers' long poll never returns it. After 180 s nobody had loaded it. | A scheduler's incarnation lasts for one generation. |
| The lost history had reached epoch 3, and the new owner claims epoch 2 | Every worker fences it. The job showed 4 running tasks for 180 s. | Workers order owners by generation, then epoch. |
| A client follows a job, and its log is replaced | It resumed at its old index, skipped a result and ended without an error. | A reader rereads its last entry. A follower then fails, and the index behind `explain` starts again. |
| Both branches finish one job, with fewer than four log entries | Their fingerprints are equal, so a store that changed branches was `ready` without the results. | A job that a set-aside copy holds is checked again. |
| `recover --without` the only intact store, while the empty ones have `--bootstrap` | No warning before an empty sink is created. | It warns. |

The manual had told operators to restart schedulers and workers. That could not be enough, because a majority changes the branch without any command.

### Options for the schedulers

| Option | Result |
| --- | --- |
| Restart only if the new history lacks a position that this scheduler saw | Not built. A scheduler also learns of commits from its peers, so its own positions prove nothing. |
| The first command of a generation releases every partition | Not built. After two changes of branch one process can hold the same epoch twice, and a delayed append would pass the fence. Workers would still fence the lower epoch. |
| Take epochs from the clock | Not built. An attempt's number is a million times its epoch, and is part of every tag. |
| A new incarnation after every cold start. Appends, envelopes, definitions and revocations carry the generation. | Chosen. It reuses the path of a crash, which is well tested. |

The cost is one takeover after each cold start. With all stores down for 35 s during a job of 4,000 sleeping tasks, the new incarnations adopted all 3,830 uncommitted
results, and the job ended 4.8 s after the stores were started (one run).

A generation is named by its first revision, which is at least the proposer's clock. If a whole generation is lost and the next proposer's clock is behind that
generation's start, the workers that knew it refused its jobs until [a later fix](bugs/lost-generation-with-slow-clock-fences-workers.md). Job keys rely on the clock in the same case.

## What the faults found

| Observation | Cause | Rule |
| --- | --- | --- |
| 88 s without a sink after a partition had healed | A cut-off proposer still ran its generation alone. The others had promised a later one and lost their quorum, so they waited for its 90 s timeout. | A member stops once a majority has promised a later generation. The model with two faults and `--stall` has 818,794 states and no violation. |
| One `backup` took 55 s instead of 1 s | `os.sync()` waited while another experiment had frozen a file system. | `syncfs`, which also reports write errors. |

## Runs under load

No history has a violation.

| Command, after `python -m experiments.` | Faults | Jobs | Commits checked |
| --- | --- | --- | --- |
| `promise_check --seed 1901 --stores 5 --damage-files`, before the fixes | 23 random ones | 20 | 11,018 |
| `promise_check --seed 1902 --damage-files`, after them | 20 random ones | 9 | 34,222 |
| `sink_faults minority` with `3 1 14`, `5 2 12` and `3 5 12` | 38 cold starts with stalls, pauses, partitions, and old or unmounted disks | 257 | 10,313 |
| `sink_faults rollback` with `3 1 12`, `5 2 8` and `3 7 20` | 40 restarts with any earlier disks, or none | 218 | 6,342 |
| `sink_power_loss 1 15` | 45 power losses on every store: under load, around a set-aside, and during start-up | 180 | 7,083 |

The power losses shut ext4 down without flushing its journal. That tests `fsync` on files and directories, but not a disk's own cache. The set-aside job was salvaged whole in all 15 rounds.

In the rollback runs, every acknowledged job was in the sink, in a set-aside copy or on an unmounted disk. Of the 164 in the sink, 13 lacked blobs at some time and were not
checked: a store flushes a record before it has copied the blobs, and the disks that had those were unmounted. That needs a bad majority, and `status` reports it.

One fault aims at a store that returns to a generation which it had promised to leave: a proposer is cut off, the others continue, and one of them restarts with an
old disk and reaches only that proposer. A log shows it waiting, as it should. For a supporter that withdraws between two collections of reports, reading found no
counterexample: it cannot support the same proposal twice, so two equal collections do prove simultaneous support. No run forced that order.

## Replays from the command line

| Mishap | Variation | Result |
| --- | --- | --- |
| Backup 1 with 48 results, then backup 2 with 160 | Five stores in use, two of them down; then the other three lose their disks in turn | 160 results, whole on every store |
| Full disks | ext4, a program that takes every freed block, and a restart before each trial | `results`, `backup` and `delete` worked in 5 of 5, and each freed space on every store. An oversized `submit` exited with 3 in 1 s. |
| A fork on such a disk | | The store has no room for the directories of its copy, so it waits and erases nothing. The others serve, and it joins once it has space. The manual now says so. |
| Stalled disks | `fsfreeze` on all three for 30 s, then one crash | The job ended 2 s later. |
| A disk that keeps hanging | etcd's leader, then a follower; the other two restart | `recover --without` took 3 s. |
| Eight 6 MB files at 10 Mbit/s | `tc`, and a cold start during the restore | `submit` took 42 s. `restore` took 82 s, because it sends each byte twice. |
| Expired certificates | Under load, with three nodes restarted while they were expired; also expired CAs and five stores | Jobs finished 4 s and 13 s after `cluster renew`. |

## Replaced tests

| Test | Judgement |
| --- | --- |
| `test_two_of_five_stores_are_no_majority_whatever_etcd_counts` needs `recover` | Its safety assertions are unchanged. It no longer promises to resume alone, and must not: the three stores that were down could have started a generation, which the returning disk may have forgotten. |
| The start-up model checks only the newest generation for lost writes at its start | As strict. An outdated generation can serve nobody until a majority flushes it, which a new assertion forbids. Every earlier seeded bug is still found. |
| The model accepts waiting for an operator as final | Weaker, by design, and only for an empty majority or a fork in which no branch has a majority. It decides that from the write logs, not from the code under test. |
| `test_backup.py`, `test_store_upgrade.py`, `test_store_commits.py`, `test_replication.py`, `test_record_file.py` | Only additions and renamed arguments. |
