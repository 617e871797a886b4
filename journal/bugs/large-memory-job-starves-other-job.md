# A job that filled the workers' memory kept another from starting

A model-run check of the schedulers found this. Beside tasks of 16 GB, a job of equal priority with tasks of 4 GB started nothing in 45 s.

**Cause.** Workers ranked demands by the scarcity of their size before the jobs' service times, so fair queueing applied only within one size.

**Fix.** Scarcity now orders the demands of one job, and of jobs with equal service.

**Cost.** A job whose tasks fit only a few workers shares those with other jobs, and may end later.

**Tests.** `test_job_gets_its_share_beside_one_that_fills_the_memory` in `tests/simulation/test_sharing.py`.
