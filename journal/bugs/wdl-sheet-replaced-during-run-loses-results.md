# A sample sheet that was replaced during a WDL run lost that night's reports

A model-run check of the clients found this. The next batch's sheet was written to the same path while the job ran. The run exited 0
with only the new samples, and deleted its local cluster, which had the only copy of the first ones. Moving one sample's reads away
likewise dropped its committed report.

**Cause.** The workflow is expanded again after each job, and each expansion read and checked the host's files anew. Only the last job
was exported, on the assumption that it holds every earlier result.

**Fix.** An invocation keeps the first content, size and existence that it saw of each file. That alone does not make the assumption
true, because a further job stages the calls' files again. So a job is exported to `previous/` if its successor got another result for one of
its tasks and lacks one of its published files. If the successor is refused, the job is exported before the run ends.

Rejected on paper: archiving whenever a published file is missing later, which would export the reports of calls that a failed expression
has withdrawn.

**Cost.** A copy in `files/` of each file that an expression reads. Not measured.

**Tests.** `test_file_that_changes_during_the_only_job_changes_no_output` and
`test_outputs_are_kept_if_a_staged_file_changes_before_a_further_job` in `tests/wdl/test_continuation.py`.
