# A repeated append failed once the job that it had reused was deleted

A model-run check of the clients found this. The repetition exited 2, although the append was recorded.

**Cause.** The jobs to reuse were looked up before the append was compared with the recorded ones.

**Fix.** They are looked up when the plan is made, also for `--dry-run`.

**Cost.** A wrong id in `--reuse` is reported after the compilation instead of before it.

**Tests.** `test_append_with_reuse_can_be_repeated_after_the_earlier_job_is_deleted` in `tests/cluster/test_open_jobs.py`.
