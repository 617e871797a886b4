# Small workers chose a version with which no task could run

A model-run check of the workers gave two large workers one version of a program, and three small ones and a third large one another. The job pinned the second and failed.
With a mount, no third large worker was needed.

**Cause.** An earlier fix admitted every version that one large enough worker had, although a task needs two domains. Ballots on mounts open before any execution, and knew no sizes.

**Fix.** Each ballot knows the sizes of its tasks. Versions rank first by how many of those sizes fit their workers in two domains. A majority that cannot run them all
no longer decides before the other workers have had their 2 s to answer. No size fits a worker that drains, or that lacks the job's sandbox: during a rolling
upgrade, the draining majority would pin the version that is about to leave.

**Limit.** A ballot on a host program knows only the tasks that have used it, and one on a mount only the partitions of its scheduler. A later, larger task can still lack
the pinned version, and then fails naming the file.

**Cost.** Not measured.

**Tests.** `test_version_of_one_large_worker_does_not_win_with_the_votes_of_small_ones` and `test_draining_workers_do_not_outvote_those_that_run_the_job`.
