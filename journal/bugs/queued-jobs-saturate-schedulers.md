# 2,000 queued jobs saturated the schedulers

A model-run check on a busy machine saw 294 of 2,000 jobs end in 400 s, while `status --all` exited 3 for seven minutes. It had no control.

The slowness was reproduced with jobs of two instant tasks. The exit status was not: `status --all` took up to 10 s, but always succeeded. Each figure is one run on a busy machine.

| | Before | After |
| --- | --- | --- |
| 2,000 submissions behind a blocking job; CPU seconds of a scheduler and of a store | 210 s; 131 and 155 | 80 s; 32 and 72 |
| They end after its cancellation; a scheduler's CPU seconds | In 110 s; 96 | In about 37 s; 27, without the last fix below |
| Stores and schedulers run for a quarter of the time | 1,899 ended in 198 s | All in 142 s |
| The control: 50 jobs, throttled likewise | All within 12 s | Not run |

**Causes and fixes.**

- Each change of a job sent all jobs to every scheduler, which then recomputed every claim and share. Stores observed every job each second. [Each is now incremental or bounded](../many-appends.md#a-backlog-and-queued-jobs).
- `status --all` sent two requests for every job at once, which can keep a store from answering its probes, and searched all partitions for each job. It now has 64 in flight.
- After instant tasks, a partition's first launch was presumed instant, and so needed no grant. Its placement did need one, because the step was unknown. Every queued job thus got an open attempt,
  and every step searched for a worker for each of them. A first launch now waits for a grant.

The last cause was hidden by the slow loads, which had kept most jobs out of the dispatcher. With only the first two fixes, the throttled run collapsed: 689 jobs ended in 203 s, and over 300 attempts waited in each scheduler.
Instant tasks of one job are as fast as before: 26,500 and 27,000 a second on 2 workers, against 26,200 and 26,700.

**Cost.** With over 200 running jobs, the timeline of one without a running task has fewer points.

**Tests.** `tests/cluster/test_many_jobs.py`, `test_job_launches_no_attempt_of_an_unknown_step_without_a_grant` in `tests/unit/scheduler/test_many_partitions.py`, and
`test_waiting_jobs_are_observed_in_turn_and_at_each_fault` in `tests/unit/store/test_many_partitions.py`.
