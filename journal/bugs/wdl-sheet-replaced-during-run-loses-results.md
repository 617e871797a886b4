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

**Tests.** `test_file_that_changes_after_the_only_submission_changes_no_output` and
`test_outputs_are_kept_if_a_call_changes_before_an_append` in `tests/wdl/test_continuation.py`.

## Two variants that this fix missed

A model-run review of the fix found both. A separate model-run check showed what the first one does: a sample got another patient's row, and one was
released from a file that failed its check.

**Mixed versions.** Letting a further job stage a changed file kept the old results, but the run succeeded with expressions that had read
Monday's sheet and a call that was given Tuesday's. `InputVersions` now compares the digests that the compiler has computed anyway with those of earlier
jobs and of the expressions' copies, and the names in each staged directory too. A difference fails the run after its export. Modification times would
have refused a sheet that is rewritten with equal content. Continuing with the first version would need a copy of every input, reads included.
So a run of several jobs now fails if a staged directory grows.

**A cancelled further job.** It was exported alone, although it may have reused nothing yet, and its predecessor was recorded as exported.
The predecessor now goes to `previous/`.

**Tests.** `tests/wdl/test_input_versions.py`.
