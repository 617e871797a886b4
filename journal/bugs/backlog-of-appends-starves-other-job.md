# An open job with a backlog of many appends kept a later job from starting

A model-run check of the schedulers found this. Beside 60 appends, a job of equal priority started nothing in 60 s.

**Cause.** Workers share their time among the jobs whose demands they know, and a scheduler sends 32. It ranked partitions by their running tasks and then by the job's age, so every waiting append came first.

**Fix.** Within a priority and a stage, the jobs take turns in the scheduler's order. That order also selects the partitions that a step examines.

**Cost.** One more sort for each step while several jobs wait. One job's order is unchanged.

**Tests.** `test_job_gets_its_share_beside_the_backlog_of_many_appends` in `tests/simulation/test_sharing.py`.
