# An open job fails once the last worker with its trees has left

A model-run check of autoscaling found this. The one worker that stays for an idle open job reaches its Slurm time limit, the next hosts differ, and the next append's commands fail. It is open.

**Cause.** Only workers keep copies of pinned trees. A draining worker hands them on only if another worker is connected.

The job names the cause, no result is wrong, and `retry --accept-changed-mounts` continues it on the new hosts' tools. No fix was built.

| Option | Problem |
| --- | --- |
| The autoscaler starts a successor before the limit | The queue may take longer than the remaining time, and a killed worker gives no notice. |
| Keep the trees in the stores or the bucket | About 6 GB for the system alone, and a new kind of blob to hold, free and back up. |

**Test.** `test_open_job_outlives_the_last_worker_with_its_trees` in `tests/simulation/test_changed_pins.py` is expected to fail.
