# Full disks never spilled to the stores

A full worker [no longer evicts last copies](../disk-pressure.md#no-last-copy-is-evicted), and no task fails for their space. 2a12099 has the code that did.

A model-run check of workers and placement found this. Four workers with 64 MiB disks ran a cohort job with 80 outputs of 4 MB.
In some runs it stopped for ever, retrying executions that had no space, while the stores were empty.

**Cause.** A spill required that no execution was assigned at the instant of a check, once a second. The dispatcher used the
same condition to launch one more task, and nearly always saw it first. Once the disks were really full, the retries kept the
cluster busy. An output whose consumer had been launched was never spilled, although that consumer could not get space. For the
same reason, one long task anywhere in the cluster delayed every spill.

**Fix.** One condition had guarded two actions with very different costs. A move to the stores loses nothing, so a full worker
now makes it without any condition, and awaited outputs only go last. An eviction loses work, and still waits until nothing is in
progress; retries do not count. A full worker causes a launch only if the latest check found nothing that could leave it, so the
two no longer race. It also releases its copies of other partitions' outputs, whose producers keep one.

**The first attempt was incomplete.** With stores that had no space either, two simulated cohorts still stopped. A consumer of an
evicted output takes no slot at its launch, so all were launched in one step. Their recomputations outrank them, and filled the
disks with outputs that could not be evicted, because their consumers were live. Launches now wait while the outputs being restored
outnumber the slots and exceed the stores' free space. Three other limits were considered and not built:

| Option | Why not |
| --- | --- |
| Count only the outputs that this owner has evicted | A failover forgets them. |
| Limit all recomputations by the slots | A lost chain runs serially, and would idle the other slots after every departure of a worker. |
| Keep recomputations off full workers | The first level of many chains would fill the disks before any second level ran. |

**So was the second.** Both reproductions passed, but about 90 random simulated cohorts, with disks of 10 to 20 outputs, chains, tasks
of 10 ms and small stores, still had 13 that stopped. They showed five more causes:

| Cause | Fix |
| --- | --- |
| An execution that failed left a hold on its input that counted as no copy. If the stores had that output, it was neither released nor copied, and such holds filled the whole selection for a spill. | A hold is released if enough *other* copies exist. |
| Workers that failed for space went into a backoff. The job then fitted no two domains, which launches 1,024 tasks so that `status` can say why they wait. That kept all their inputs from eviction. | During a backoff, only one is launched. |
| Only a launch respected full disks, not the first execution of an attempt that was already open. | Both exclude the same workers. |
| After one batch of short tasks, each disk held only results that awaited their other execution on another full disk. | A stalled worker releases those. The other execution supplies the bytes. |
| A worker in a backoff was never seen to constrain a subqueue at a moment without executions. | The record stays until it has been acted on. |

Releasing every unaudited output caused needless rollbacks, because the other executions of its consumers lost their input. Only the
last of a chain is released now.

**Outputs for other partitions.** In the next search, of about 120 cohorts, none stopped beside stores with space. Eight stopped beside stores that held
ten outputs or none. Seven of those had several partitions, and an output that another partition reads was never evicted. The eighth had
chains of 10 ms tasks and repeated failovers, and was not examined further.

Such outputs are now evicted too, unless a consumer has reported them missing and its attempts have not ended. The consumer's launches wait for its
remote inputs as for its own. Two attempts failed:

- Protecting a requested output until all its consumers had committed filled the disks again, because each is also read after the cohort step.
  The message `RequestsEnded` replaced that.
- Evicting at the usual stall discarded outputs on disks that were only above their budget, which an existing test caught. An exported output
  now stays until an execution has failed on its worker.

**Awaited inputs.** Of 60 further random cohorts beside stores that held three outputs or none, 10 had not ended after 1,200 s before that change, and 3 after it. The inputs of outstanding audits
filled the slower worker's disk, and awaited inputs were never evicted. They now go last, and only after an execution did not fit. A task that still does not fit
[fails with the cause](held-outputs-stall-fitting-task.md).

Of 200 new random cohorts, 6 had not ended after 1,200 s without those two rules. With them 194 succeeded, and in 2 a task failed with the cause. In the other 4 the simulator stopped at a rollback
that its checker does not expect, probably of an unaudited attempt whose input had been evicted. Those six were not followed further.

**Cost.** A worker with a small disk now sends outputs to the stores even if other workers have space. That was not measured.

**Test.** `tests/simulation/test_disk_pressure.py`. `test_job_runs_on_disks_that_the_inputs_of_a_task_without_workers_have_filled`
had asserted that awaited outputs stay on full disks beside empty stores. It now expects that only with full stores.
