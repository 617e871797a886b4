# The worker that keeps an open job's trees exits while the scheduler is down

The scheduler was down for longer than `--idle-timeout`. A model-run check of autoscaling found it. It is open, and no fix has been tried.

**Cause.** `wait_until_idle` counts an interval without a reply as idle, also if nobody could have replied.

**Test.** `idle_worker_of_open_job_exits_while_scheduler_restarts` in `tests/known_issues`, an expected failure.
