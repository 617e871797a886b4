# A sample that had succeeded was omitted

A model-run check of the core broke the hosts one at a time. A task succeeded on the last good one while its input awaited
its audit, and was omitted later.

**Cause.** Rolling back the speculative attempt discarded the result, and with it the fact of the success.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.
Every rollback also records the input digest of each command that had a result, and no failure on those inputs is omissible.
A plain flag would not do, because a success on a corrupt input says nothing of the true one. The first version kept the
digests in memory and lost them in a failover. The second logged them only with the supersession, but a result is kept while its
audit is retried, so a restart of the whole cluster during those retries lost it. They are now logged at the first error too, at
about 40 bytes each. That missed `cancel`, which discards unaudited results without a rollback, so that the task could be omitted
after `retry`. Nothing can be logged once a job is cancelled. So a job with `max_failed_inputs` logs every result of a command with the
next entry, unless that entry commits it. This cost was not measured. That still lost a success if the job was cancelled before that entry, which
normally follows within a second; the simulator showed the omission. A last entry before `cancel` would race with the next result. So a worker remembers the task and input digest of the results
that the end of a run discards, and reports them to the next owner. A success is now lost only if it is unlogged and its worker has restarted or rolled it back. No log or result shows such a success.

**Tests.** `test_status_65_after_a_success_on_unverified_inputs_is_not_omitted`,
`test_success_beside_failing_audits_outlasts_its_worker_and_scheduler`, `test_success_before_a_cancellation_prevents_an_omission_after_retry` and
`test_unlogged_success_at_a_cancellation_prevents_an_omission_after_retry`.

**The original case holds, but no longer reaches this fix.** It breaks a host by changing a file in `/usr/local/share`, which tracing now pins, so the task waits
for its tools instead of failing. A copy that differs only in naming that file `site.jsa`, which is not pinned, kept the sample with exit status 1
and with 65. A model-run second reading found it as strict: both variants show the bug at 9f95422. Only the one with 65 reaches this fix.
The original's set-up failed until [`explain` showed void executions](explain-hides-void-executions.md).
