# A failed task waited behind 64 other undecided steps

A model-run reading of the scheduler found this; only the simulator shows it. While 64 steps waited for a long task, a task of a
further step was neither retried nor failed, although its step had a verified task.

**Cause.** Each round of the survey asked about the first 64 undecided steps, and reviewed only those.

**Fix.** A round covers all of them, at a few bytes for each. Rotating through them was rejected on paper: a round concludes that the job is idle,
which is wrong if a step outside it is about to be retried.

**Wrong guesses.** Two tests passed without the fix. An error in only one execution is retried at once, and a data error never waits for its step.

**Cost.** Not measured.

**Test.** `tests/simulation/test_step_survey.py`.
