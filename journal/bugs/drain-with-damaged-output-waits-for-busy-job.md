# A drain waited for the commits of other workers

**Found by** a model-run test of placement and workers.

**How it showed.** A draining worker had the last copy of a committed output, and that file was damaged. It had nothing left to hand over, but stayed for as long as the job kept committing.

**Cause.** After eight failed copies to workers, a drain turns to the stores. That path waited while the worker had any hold and the partition had any commit in progress, because a commit
makes an output eligible for a checkpoint. It was written for a cluster in which every worker drains, where commits soon end.

**Fix.** It waits for commits only while the worker itself holds an uncommitted output. No other fix was tried.

**Cost.** None is expected; not measured.

**Test.** `test_drain_does_not_wait_for_the_commits_of_other_workers` in `tests/simulation/test_turnover.py`.
