# A memory retry fitted no worker that could run it

A model-run check of the fleet gave the job's mount only to the small workers. A task that ran out of memory once then failed
with a message about its tools.

**Cause.** The doubled memory was capped by what two domains of the whole cluster have.

**Fix.** The cap comes from the workers that are eligible for the job, the task's cpus and its mounts. It is computed again
whenever eligibility changes, and waiting executions then change their size class.

**Cost.** Not measured.

**Test.** `test_memory_of_a_retry_fits_the_workers_that_have_the_mount`.
