# A WDL sample's export held another patient's commands

A model-run check of the WDL fixes found this. The ledger of a sample that the first job had released held the name and diagnosis
of a sample that needed a further job.

**Cause.** The [fix for early releases](wdl-sample-without-its-last-calls-is-released.md) removed the group from the lines of an
incomplete sample. An export takes a task without a group for a shared ancestor, and redacts only the names of the job's groups.

**Fix.** Such lines get the group `<sample>/incomplete`. Each segment of a group is redacted, and the sample's own group does not
exist yet. An incomplete sample without any call gets an empty task, so that a cohort command that names it is redacted too.
Rejected on paper: a suffix inside the segment, which makes another name; a failing task in the real group, which reports good
samples as failed; no group at all in such a job, which delays the complete samples.

**Cost.** `--print-groups` lists these groups too, and an export of such a job omits a command with the word "incomplete".

**Test.** `test_export_omits_a_sample_that_an_append_completes` in `tests/wdl/test_groups.py`.
