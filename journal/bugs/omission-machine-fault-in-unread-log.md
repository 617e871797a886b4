# A machine's fault in an unread log omitted a good sample

A model-run check of the known limits removed a Python module from every host for a while. A script that logs to `2> "$LOG"`
lost its sample for good.

**Cause.** The worker finds a redirected stderr only if it can read the path from the script's text.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.

**Tests.** `test_only_exit_status_65_is_a_data_error` and
`test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.
