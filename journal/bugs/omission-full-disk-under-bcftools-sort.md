# A full disk under bcftools sort omitted a good sample

A model-run check of commands gave the workers disks too small for `bcftools sort`, and the cohort committed without that
sample.

**Cause.** A full disk was recognized by the text of ENOSPC or by the free space afterwards. bcftools prints no such text and
deletes its temporary files.

**Fix.** Now [only exit status 65 omits](omission-signal-inside-pipeline.md); that file has the cost and the related cases.

**Tests.** `test_only_exit_status_65_is_a_data_error` and
`test_failure_without_status_65_is_not_omitted_although_its_step_works_on_every_host`.
