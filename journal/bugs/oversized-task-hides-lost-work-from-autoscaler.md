# One oversized task keeps the autoscaler from replacing lost workers

Both workers fell silent together, and no allocation followed, although another task fitted. A model-run check of autoscaling found it. It is open, and no fix has been tried.

**Cause.** `needs_any_workers` skips a partition that has a ready task of any size, and the policy drops that size because it fits no worker.

**Test.** `autoscaler_starts_no_worker_beside_oversized_task` in `tests/known_issues`, an expected failure.
