# A full disk failed a healthy retry

A full worker [no longer evicts last copies](../disk-pressure.md#no-last-copy-is-evicted), and no task fails for their space. 2a12099 has the code that did.

**Found by** a model-run reading of the core, and reproduced in the simulator.

**How it showed.** Irreplaceable outputs fitted nowhere. A task with an inline output was in its second attempt, and failed with "does not fit".

**Cause.** Retries do not count as progress, because they may lack space. Once one task had failed for space, every attempt that lacked a result
failed too, running or not.

**Fix.** Only attempts without an execution fail together. One that is running succeeds or fails by its own reports.

**Cost.** The job fails only after those executions have ended. Not measured.

**Test.** `test_running_retry_outlasts_the_failure_of_tasks_that_do_not_fit`. Its first versions did not show the bug, because checkpoints took the outputs.
