# Held outputs kept a task from the space that it needed

**Found by** a model-run test of the core, in 2 of 4 runs.

**How it showed.** Disks of 200 MiB held 56 MB of intermediates, all with checkpoints. A task that preallocated 165 MB was retried without end.

**Cause.** Schedulers release copies above 60% of a worker's budget. A command that writes shrinks the budget until they do, but a refused allocation takes no space.

**Fix.** After an execution did not fit, a worker that holds anything reports a full budget for 5 s. No other fix was tried.

**Cost.** A task that fits no disk also makes its workers release their copies, so that [only checkpoints remain](submit-evicts-only-copy.md), and delays their new attempts. Not measured.

**Test.** `test_disk_with_held_outputs_is_reported_as_full_after_a_command_did_not_fit` in `tests/unit/executor/test_budget.py`.
