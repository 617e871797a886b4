# A test assumed that a worker with late trees gets an execution

**Found by.** CI, once, in `test_worker_that_misreads_an_in_place_file_fails_no_task`. It waited 180 s for the misreading worker to be blamed.

**Cause.** `status` showed 40 executions on each of two workers, and none on the other two. Nothing in the test forced the use of the bad worker, and its 41 short tasks probably ended before the others had the job's trees. The product was right.

**Fix.** Every task waits at a barrier until the bad worker has an execution, or is named. The healthy workers have 12 slots, so that must happen. The assertions are unchanged, and a second, model-run reading found the test at least as strict.
