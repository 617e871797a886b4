# Workers that follow the demand

## Problem

The Slurm recipe holds a fixed array of workers, whether or not a job runs. HyperQueue's `hq alloc` submits allocations as tasks wait. Two things differ here: a worker is useless
without one in another failure domain, and no scheduler loads a partition until two workers respond, so an empty cluster does not know what its jobs need.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the state is | A file; records on the stores; Slurm's queue | The queue. A job name that hashes the cluster and the options finds the allocations, and a worker's name holds its allocation's id. A kill between `sbatch` and a write of a file would have leaked one. |
| Who ends a running allocation | The autoscaler; the worker | The worker, so a dead autoscaler leaks nothing. |
| The size of an allocation | Parse the `sbatch` options; learn it | Learnt from the first pair. `--exclusive` and a partition's defaults are not in the options. It costs one more wait in the queue, which an empty cluster needs anyway to load the job. |
| The demand | Remaining slot-seconds; waiting executions | Executions. Nothing is known of durations before a step has run. So many very short tasks can start workers that then time out. |
| What failed | Slurm's exit states; the outcome | An allocation that ended without an execution while work waited. That needs no accounting database, and also covers a worker that cannot connect or has no sandbox. |

The size classes of the waiting queue could not serve as the demand. They are rounded to the present workers, so without any, all tasks fall into one class, and one oversized task would
have kept every small one from starting a worker.

## Traps

**The first worker times out before the second starts.** On a busy queue, each would then start alone for ever. The first design kept a worker while a job ran and only one domain was present. But
the last worker of a job that fits no worker is in that state too, and would never exit. Now an idle worker asks, and stays if an execution waits that it could run. That also covers the minute in which a new host hashes its trees.

**Slurm fills one node first.** Two small allocations land in one domain. Excluding that node once is not enough: the rest then fill the second node, and a domain can run only half of the executions. The rule is
therefore about any domain that has more slots than the others together. The excluded nodes are remembered by domain. With the nodes of the present workers only, two allocations would alternate between two nodes of one rack.

The first version used one bound both to end a worker and to exclude nodes. On two nodes it reached three workers against one, ended one, saw no excess any more, and submitted the next
without an exclusion, which started on the first node again: 15 times in two minutes. Nodes are now excluded as soon as one more worker there would be an excess.

**Waiting executions are not all of the demand.** A job that had lost every worker, and a submission with reuse, reported none. [The promise check](promise-check-combinations.md#findings) has the rules that followed.

A later `--exclude` replaces an earlier one in `sbatch`, so the user's own is parsed and repeated.

## Measurement

`python -m benchmarks.slurm --autoscale --workers 4 --slots 2 --samples 40 --time-limit 10` on Slurm 22.05, whose two nodes were one loaded machine. One run each, with correct ledgers.

| | Allocations | `lab`, from an empty queue | The queue is empty, with an idle timeout of 10 s |
| --- | --- | --- | --- |
| One bound | 19, of which one on the second node | 123 s | 10 s later |
| **Now** | 4, two on each node, all submitted within 10 s | 76 s | 11 s later |

## The rules in 0.5.0

### Sizing

- It starts with two allocations, whose workers show how large one is. Tasks that fit no such worker start none.
- An audit needs a second [failure domain](../docs/deployment.md#failure-domains). While one domain has a worker more than the others together, the
  next allocation excludes its nodes. If it is alone or has more than that, one allocation is ended for this at `--max-workers`.
- If `sbatch` fails, or an allocation ends without an execution while work waits, nothing is submitted for 10 s. That doubles up to 15 minutes, with two
  allocations at a time, until a new worker executes something. The cause is in the allocation's `slurm-*.out`.
