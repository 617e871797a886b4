# A job with --reuse and a typo never ended

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

A model-run check of the core put a typo into one step and submitted the job again with `--reuse`. It never ended.

**Cause.** Three waits formed a cycle. A failed task waited for its step to end or the job to become idle. Its sibling held its
errors until a reused ancestor was verified, and counted as busy. That ancestor stayed deferred, because the failed task counted
as one that would make progress.

**Fix.** The waits have an order. A partition with deferred results is never idle, and the survey on behalf of an undecided task,
which reaches every partition, makes the next review of deferrals stop waiting for progress.

**Cost.** While a task is undecided, a reused result's bytes may be requested although no reader will need them. That was not
measured.

**Test.** `test_job_with_a_typo_in_one_step_ends`, with one partition and with two.
