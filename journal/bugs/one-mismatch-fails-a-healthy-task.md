# One mismatch fails a healthy task (open)

Simulator seed 7321051 fails with "needless failure: t24 fails on the reports of {'host-69'} alone". It was one of 3,000 new seeds.

Two tasks of a step never agree with their audits, and no task of that step is verified. A third, healthy task has one corrupt execution.
`FailureAttribution._decide_disagreement` then fails it after its first attempt. That rule bounds the cost of a timestamp to one attempt per task,
but here one worker's report fails a task, which invariant 10 forbids. Nothing wrong is committed, and the job fails in any case through the other two tasks.

It needs every other task of the step that has run to fail too, because one verified task gives the waiting ones their attempts back.

| Option, not built | Cost |
| --- | --- |
| Fail such a task only once `is_explained_by_one_domain` is false for it. | At least two attempts for each task of a step with a timestamp, instead of one. |
| Report it as blocked by the two tasks, rather than failed. | A new kind of blocked task in the log, the status and the checker. |

`test_one_corrupt_execution_fails_no_task_of_a_disagreeing_step` is expected to fail.
