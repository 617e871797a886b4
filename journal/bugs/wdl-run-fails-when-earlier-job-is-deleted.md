# Deleting an earlier job failed the repeated WDL run

A model-run check of WDL deleted a failed job while its repetition ran. Every open sample of the healthy job was withheld.

**Cause.** Each append named the jobs to reuse as they were at the start. The error for the deleted one was taken for a refusal of the calls.

**Fix.** If an append is refused and one of those jobs no longer exists, it is submitted again without that job. Asking before each append would cost a request for each job, and leave a race.

**Cost.** None while nothing is refused.

**Test.** `test_run_outlasts_the_deletion_of_a_job_that_it_reuses` in `tests/wdl/test_closing.py`.
