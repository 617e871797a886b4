# Held outputs kept a task from the space that it needed

**Found by** a model-run test of the core, in 2 of 4 runs.

**How it showed.** Disks of 200 MiB held 56 MB of intermediates, all with checkpoints. A task that preallocated 165 MB was retried without end.

**Cause.** Schedulers release copies above 60% of a worker's budget. A command that writes shrinks the budget until they do, but a refused allocation takes no space.

**Failed attempt.** After an execution did not fit, a worker that held anything reported a full budget for 5 s. The case then passed in 4 of 4 runs. But the worker does not know the size
of a refused allocation. A model-run test showed that a task that fitted no disk made nearly empty workers release another job's outputs, which were then lost with
[one store's disk](submit-evicts-only-copy.md). That is worse than a wait, so the change was undone.

**Still open.** A fix needs the outputs on a majority of stores before they are released. Until then, the task waits for a worker with more space.

**Test.** `test_disk_with_held_outputs_is_reported_as_full_after_a_command_did_not_fit` in `tests/unit/executor/test_budget.py` is expected to fail.
