# A host's resource limit omitted a good sample

A model-run check of commands limited the hosts to 1,024 open files, or their processor time. The largest sample was omitted.

**Cause.** The lists of machine faults lacked EMFILE and SIGXCPU, among others.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.

**Tests.** `test_only_exit_status_65_is_a_data_error` and
`test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.
