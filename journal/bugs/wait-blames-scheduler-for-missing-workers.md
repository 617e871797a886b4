# `wait` blamed a healthy scheduler for missing workers

A model-run check of the clients found this. Every job of an autoscaled cluster said "No scheduler that answers has loaded partition 0" while its allocations were pending.

**Cause.** A scheduler claims nothing with fewer than two workers, and the report had one sentence for every partition without an owner.

**Fix.** If schedulers answer and none has two workers, the report says so.

**Cost.** None.

**Tests.** `test_job_that_no_scheduler_loads_for_lack_of_workers_says_so` in `tests/unit/client/test_report.py`.
