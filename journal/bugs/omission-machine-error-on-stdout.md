# A machine's error on stdout omitted a good sample

A model-run check of commands filled the disk under `sort 2>&1`, and the cohort committed without that sample.

**Cause.** The worker looked for a full disk, an I/O error or a missing library only in stderr.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.

A model-run check of this fix added `|| exit 65` to the script, and the sample was omitted again: the signs that override that
status were still sought in stderr alone. Both streams are now one text (`test_machine_fault_on_stdout_overrides_exit_status_65`).

**Tests.** `test_only_exit_status_65_is_a_data_error` and
`test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.
