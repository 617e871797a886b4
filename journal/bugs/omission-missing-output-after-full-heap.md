# A missing output after a full Java heap omitted a good sample

A model-run check of commands let a JVM thread exhaust its heap. The process exited with 0 and no output, and the sample was
omitted.

**Cause.** A missing output counted as the sample's own failure without any check.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.
Such a task fails its cohort step. It still gets no retry with more memory.

**Tests.** `test_only_exit_status_65_is_a_data_error` and
`test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.
