# A scheduler's loss beside 1,000 appends stalls every job

Another job waited for over a minute, and for over 8 with 4,096 appends. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** Settled partitions are claimed and loaded too. Each claim rewrites all owners, and each load reads all summaries.

**Test.** `failover_of_open_job_stalls_all_jobs` in `tests/known_issues`, an expected failure.
