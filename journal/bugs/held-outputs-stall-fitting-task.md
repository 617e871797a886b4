# Held outputs kept a task from the space that it needed

A full worker [no longer evicts last copies](../disk-pressure.md#no-last-copy-is-evicted), and no task fails for their space. 2a12099 has the code that did.

**Found by** a model-run test of the core, in 2 of 4 runs.

**How it showed.** Disks of 200 MiB held 56 MB of intermediates, all with checkpoints. A task that preallocated 165 MB was retried without end.

**Cause.** Schedulers release copies above 60% of a worker's budget. A command that writes shrinks the budget until they do, but a refused allocation takes no space.

**Failed attempt.** After an execution did not fit, a worker that held anything reported a full budget for 5 s. The case then passed in 4 of 4 runs. But the worker does not know the size
of a refused allocation. A model-run test showed that a task that fitted no disk made nearly empty workers release another job's outputs, which were then lost with
[one store's disk](submit-evicts-only-copy.md). That is worse than a wait, so the change was undone.

**Fix.** The worker reports the shortage apart from its usage, for 20 s, and not if the task exceeds the whole disk. Schedulers then take only the step that risks nothing: the stores
[retain](released-output-has-one-evictable-copy.md) the worker's committed outputs, and it releases them. If they cannot, and nothing else has run or committed for a minute, the task fails with that cause,
and `retry` continues. That is the one failure that a single domain's errors can cause, and it omits no sample.

**Its first version failed the job.** With both disks short, the task used its eight attempts before the first ping had told of the shortage. Such errors on a worker with holds are now repeated uncounted
for 7 s, or for up to 300 s while outputs are leaving.

**Cost.** A task that fits nowhere runs at least once more before it fails. All of a worker's outputs move, even if a few would do. Not measured.

**Tests.** `test_held_outputs_move_to_the_stores_for_a_task_that_preallocates` and `test_preallocating_task_fails_until_a_retry_if_the_stores_cannot_retain_the_held_outputs` in
`tests/simulation/test_durability.py`, and `test_disk_with_held_outputs_reports_a_shortage_after_a_command_did_not_fit`.
