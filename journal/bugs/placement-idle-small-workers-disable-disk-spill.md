# Workers that could not run a job prevented its spill

A model-run check of workers and placement found this. A job fitted only two large workers with small disks. It stopped at 40 of
103 tasks if two idle small workers were connected too, and finished without them.

**Cause.** Outputs left a full disk only if fewer than two workers of the whole cluster had space. Three related decisions counted
every worker too: whether anything was in progress, whether an execution was waiting, and the average use of disks that selects the
depth-first order. Another job on the small workers would have stopped this one for as long as it ran.

**Fix.** A move to the stores has [no such condition](placement-full-disks-never-spill.md) any more. For the other decisions, the
dispatcher records each subqueue for which it could only choose a full worker, and they look at that subqueue's candidates. They
count failure domains, because two workers with space in one domain cannot run an attempt.

**Remaining limit.** A scheduler knows only its own subqueues. It evicts for another scheduler's tasks only when the whole cluster
lacks space. That matters only if the stores are full too.

**Cost.** Not measured.

**Test.** `test_workers_that_cannot_run_the_job_do_not_count` in `tests/simulation/test_disk_pressure.py`.
