# In an open job, a step that never agrees used 12 attempts in every sample

A model-run check of open jobs found this. Ten appended samples had 120 failed audits, against 32 in one file.

**Cause.** Each partition retried the first two of its own tasks, and each append is a partition.

**Fix.** The survey of steps also reports how many tasks disagree, and which two never agreed. An append retries a task only while fewer than two are being retried, or have failed so, in earlier partitions. The two ids are passed on, so they outlast the survey's window of 16 partitions.

**Cost.** The first failed audit of a step in an append waits for one round of the survey, about 0.25 s.

**Tests.** `test_step_that_never_agrees_is_established_by_two_tasks_of_an_open_job` in `tests/simulation/test_step_survey.py`.
