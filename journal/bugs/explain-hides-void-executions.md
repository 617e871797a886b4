# `explain` did not show executions that saw another version

The reproduction of [a sample that had succeeded](omission-of-sample-that-succeeded.md) showed this once tracing pinned the file by which it breaks its hosts. A task
had run and failed on two workers, and its history was empty.

**Cause.** Such an execution is void: it counts neither for nor against the task, so it never reached the history.

**Fix.** The history names the worker and the first file that differed. These notes are kept apart from `TaskHistory`, whose mere existence makes a task urgent and
keeps it off the worker after a repair.

**Cost.** Up to 128 lines of memory for each task with a void execution.

**Test.** `test_history_names_the_executions_that_saw_another_version`.
