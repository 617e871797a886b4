# Short tasks that each fitted a small disk failed for space, or never ended

**Found by** a model-run search of random simulated cohorts without faults, on disks that hold 10 to 16 outputs. Of the first 347, 9 failed for space and 4 had not ended after 3,000 s.
All 13 had tasks of 10 ms. It was not tried on real workers, which also admit executions by the size of their inputs.

**Cause.** Short tasks are launched faster than a worker reports its usage, so dozens failed on the full disk. At the end of the worker's backoff all their retries arrived together.
Their inputs filled the disk before any could write, all failed, the scheduler released the inputs, and 16 s later the same happened again.

**Fix.** While a worker reports a shortage, a scheduler gives it one retry at a time. Limiting all its executions would have let one task that fits nowhere slow down every other job.

**That was incomplete.** All 13 then finished, but 3 of 900 cohorts failed, each with two schedulers. A task fails for space after a minute without a commit. One scheduler's partition had committed
everything, and only recomputed outputs for the other, whose progress it could not see. The first guess, to count the results of the scheduler's own live attempts, therefore changed nothing.
A worker now reports how many primaries and audits it has completed for anyone, and each change restarts its minute. Only first attempts count, so that a cycle of evictions and rollbacks still ends in the failure.
Restarting every worker's minute was wrong, as an existing test showed: primaries whose audits fitted nowhere postponed a due failure from 120 s to more than 400 s.

**Cost.** For 20 s after a full disk, retries may leave a worker's slots idle, which was not measured. That test's due failure comes after 168 simulated seconds instead of 120.
The 13 cohorts took 87 to 717 simulated seconds after the first fix.

**Tests.** `test_short_tasks_that_each_fit_a_small_disk_finish` and `test_recomputation_does_not_fail_for_space_while_another_schedulers_partition_advances`.
