# Two workers without the shared filesystem made a job with reuse fail for good

A model-run check of reuse and retries found this. Of four workers, two lacked the filesystem. The job failed, `retry` too, while it succeeded without `--reuse`.

**Cause.** The plan takes a task with an unchanged source as certain, so its sibling commits without its bytes. But two errors in hashing the source made the task run. Its output had another date, its consumer had to run, and the sibling could not be recomputed.

**Fix.** An error in hashing goes through the retries of any execution, which prefer untried workers, and then fails the task. `retry` hashes again. Treating every task with a source as uncertain was rejected: in a real night all tasks descend from one, so every intermediate that crosses a segment would need its bytes.

**Cost.** After an error, each task that has the source hashes it by itself, so that their failures do not queue up behind each other.

**Tests.** `test_source_that_two_workers_cannot_read_is_hashed_by_another` and `test_source_that_no_worker_can_read_fails_its_task_until_a_retry` in `tests/simulation/test_outcomes.py`.
