# A long task failed through the errors of its duplicates

**Found by** a model-run reading of loosened tests, in the simulator. It was not repeated on real processes. The reading asked
whether a job with a hanging execution ends, as a test had required before 527b0e0. It did, after 12 attempts of an hour each,
but a task that only needed 5,000 s was stopped 12 times too.

**How it showed.** Two of five hosts lack a library, and a good task runs far longer than the timeout for a duplicate. Its
duplicates go to the two broken hosts and fail at once. Errors from two domains end the attempt, which stops the healthy
executions. After 12 such attempts the task failed, although three hosts could run it.

**Cause.** Each slow duplicate multiplies the next timeout by 4, but only the duplicates of the present attempt were counted. So
every attempt was duplicated, and ended, after the same time.

**Fix.** The task's history keeps the attempts that had a slow duplicate, and each earlier one multiplies the timeout by 4.

**Wrong guess.** The first suspect was the restart of hung executions, because it has the same timeout. A list of the executions
showed that none was restarted.

**Rejected on paper.** Ignoring a duplicate's error while its original runs would waste nothing. But if both originals hang, the
attempt would never end, and another duplicate would need a delay of its own.

**Cost.** The stopped executions are still lost. A task that hangs on every healthy host, beside two broken ones, used to fail
after 12 timeouts. Now only `timeout_s` ends it in a useful time, as on a cluster without broken hosts.

**Test.** `test_long_task_succeeds_although_its_duplicates_fail` in `tests/simulation/test_hung_executions.py`.
