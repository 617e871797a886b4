# Starting a job before its acknowledgement

## Problem

Nothing ran until a job was compiled, uploaded, claimed and loaded. On a quiet machine the main job was acknowledged 2.9 to 3.7 s
after its file was opened, and filled its slots 0.7 s later (`benchmarks/start.py nightly`). Nothing may commit before the
acknowledgement, and a file with an error in its last line must leave no trace.

## Options

| Design | What it hides | Why not |
| --- | --- | --- |
| Stream partitions as the file is read | Everything, for any job | A partition's exports, heights, hubs and published tasks depend on later lines, and the cut would have to follow the order of lines. |
| Run the file's head as a provisional partition, which the real owner adopts | As much as the head holds | The stores must reserve a job key, the partition has no log for its supersessions, and task indices are fixed before partitioning. |
| **Run the source tasks on workers, and let the real dispatch claim them** | Everything, if the first tasks or their audits outlast the submission | |

Only the third was built. Real tasks take minutes, so a job never gets beyond its sources during a submission anyway. It involves no
store and no partition, which makes its safety short to argue:

- An early execution has no owner, so a worker reports it to nobody.
- A claim is an ordinary `Dispatch`. The worker continues the early execution only if spec, settings, role, attempt number and
  resources are equal, and otherwise runs the dispatch anew. To the partition it is a fast worker.
- A lease of 5 s, which the client renews, is the only clean-up. It covers an invalid file, a killed client and a lost scheduler alike.

## Gain

`start.py nightly`, 600 slots, quiet, three alternated runs. Seconds from opening the file:

| | Before | After |
| --- | --- | --- |
| Acknowledged | 2.9-3.7 | 2.2-2.9 |
| Slots filled | 3.6-4.3 | 2.8-3.3 |
| First commit | 16.1-16.8 | 12.5-12.7 |
| 5% committed | 16.8-17.6 | 13.4-13.6 |

The first two rows are the compiler's gain (job-compiler.md). The first commit needs two audits of the reference, 12.2 s, so the
submission has left the critical path.

The main job gains that much because its only source is the reference whose first audit fails, and the 6 s until then are lost
either way. The slots are still idle during the submission, and that rollback now undoes fewer attempts. A job of instant tasks
gains nothing: throughput with submission needs the first design.

## What went wrong

- The sources were first taken from the parser pool, which reads 48 chunks and starts its processes before it yields one. On a loaded
  machine the reference started 0.8 s late. The first chunk is now parsed in the calling thread.
- The inline limit of an output depends on the job's size, which is unknown at that time, and the audit compares which files are inline.
  The first 1,024 sources therefore carry a flag that gives them the full limit.
- The simulator found two bugs, each in one of several thousand seeds. An execution that was claimed while queued and then cancelled
  stayed in the worker's table. A replaced first owner that had read a later epoch's log claimed a task that had already run.

## The rules in 0.5.0

### Early start

While a client compiles a job of more than 4 MiB, a scheduler with no running job starts up to 1,024 synthetic source tasks of its
first MiB on pairs of workers. Such an **early execution** belongs to no partition and is reported to nobody. Workers offer
theirs to every scheduler, and the partition's first owner claims one with an ordinary dispatch, which the worker matches
against it field by field. An unclaimed one is dropped 5 s after the client last renewed its lease.

A command does not start early, because its trees are not pinned yet. Nor does any task of a job with `--reuse`, which may not need it, or of
`forerun run`, which compiles before its cluster starts.

### Early start

On an idle cluster, the first synthetic tasks of a large job start during its submission. If that fails,
the workers discard them within 5 s.
