# The dry run of an append had another outcome than the append

**Cause.** `submit --append --dry-run` compiled the file against the job, but skipped the append's own checks. It exited 2 for a repeated append, which succeeds, and 0 for a closed or cancelled job.

**Fix.** Both call `Appender.link_tasks`. A repeated append previews 0 tasks. `validate` cannot know the earlier submissions, so for an unknown input it names the dry run.

**Test.** `test_dry_run_of_append_has_the_outcome_of_the_append_and_changes_nothing` in `tests/cluster/test_open_jobs.py`.
