# One version of everything, across appends, reuse and retries

Appends, reuse and `retry --accept-changed-mounts` each worked alone. Together they committed the result of a replaced tool, and mixed two references in one job.
In each case a partition or a client inferred a decision that nobody had recorded.

## A change of pins

The retry only deleted the pins. A partition then compared trees to guess whether its rows and its reuse plan were still valid.

| Option | Problem |
| --- | --- |
| Also compare the pins of large files | They are made when a command first opens a file, so the answer still depends on which partition loads first. |
| Keep each candidate whose own trees come out equal | It saves executions, but needs the large files pinned again, and a result that is certain could no longer commit without its bytes. |
| Record the run, and the partitions that existed (chosen) | Commands with unchanged tools run again. The manual had promised exactly that. |

A plan without trees, as for images without mounts, depends on no pin and stays.

A plan cannot be void while an uncommitted task would read a result that has committed without its bytes. That lasts for seconds after the start, or as long as a source is being hashed.

| Option | Problem |
| --- | --- |
| Keep the plan, as before | It is the wrong result. |
| Never commit without bytes | A result that crosses partitions commits before its consumers can be verified. An unchanged night would recompute every such input. |
| The stores refuse | They see only summaries, and a producer's does not say whether its consumers in other partitions have committed. |
| The client reads the logs and refuses | In a running job, such a commit can cross the check. This was built first, and [a job failed for good](bugs/changed-pins-cross-reused-commit.md). |
| The same, and the command names the count of reused commits that the check saw (chosen) | The client repeats the check while results are being reused. |

## What an append reads by name

Each submission's index has the hashes of the locations that it is the first to name, with their versions. `JobTail.link_tasks` checks them, also after a concurrent append.

| Kind | Location | Version |
| --- | --- | --- |
| A file of a source | Its real path or URL, and its path as declared | Real path, size, and modification time or ETag |
| A source that is a directory or a prefix | As declared, made absolute | The listing of its files, without the times of directories |
| An image file | Likewise | The image's id, or a SIF file's digest |

The first idea was to name a source's pin after its location, so that the first audited digest binds later appends too. It accepts a file that was only touched. But a changed one is then found only by
the tasks, and an append cannot be withdrawn, so the job could never succeed. A refusal comes before anything is recorded.

**Stored files are not bound.** A reference that is overwritten between two appends looks exactly like `parameters.json` that a script rewrites for each sample: same path, same name, other content.
Binding a path once two submissions agree on it would refuse the first sample whose parameters differ from two equal ones. A stored file is a copy, and the ledger has each task's digest.
A source must stay until the job has succeeded, so rewriting one is never ordinary. Submissions of earlier releases have no table, and bind nothing.

## Why random runs had missed all this

The simulator drew no source and no change of pins. Seeds from 10^12 on now draw both, with reuse, appends, lost disks and workers that lack the sources. Earlier seeds draw what they did.
Every log entry is checked for rows that rest on deleted pins, for tasks with two outcomes, and for an exact count of revocable rows.
On the unfixed code, 171 of the first 300 such seeds committed on deleted pins, and 3 ran a task whose input had no bytes. None reached a task with two outcomes; only a scripted scenario does.
