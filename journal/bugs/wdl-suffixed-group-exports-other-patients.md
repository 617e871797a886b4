# A WDL sample's ledger named other patients

A model-run check of the clients found this. A shared call's command listed the affected samples, and a group's export did not redact it.

**Cause.** An export redacts the names of the job's groups. A scatter without calls had claimed the samples' names, so the groups were `NA12891+2`. And a sample whose calls an `if` skipped had no group.

**Fix.** A scatter without calls uses its items' names without claiming them. A named iteration without a call gets an empty task in `NAME/incomplete`, as a deferred one already did.
Rejected on paper: giving that task the plain name, which would release a sample that was never processed.

**Cost.** One empty task for each skipped sample. Not measured.

**Test.** `test_export_names_no_sample_after_a_scatter_without_calls` in `tests/wdl/test_groups.py`.

**A filtered sample was still named**, as a later model-run check found: a scatter without calls had removed it before any scatter with calls saw it. Every name of such a scatter's array now gets
the empty task if one of them names a group. Rejected on paper: doing so for every scatter without calls, which would redact ordinary words such as a list of options.
The test is `test_export_names_no_sample_that_a_scatter_without_calls_filters_out`.

**The empty task used the hosts' bash.** On two hosts with different ones, a run whose calls all had an image failed after 33 s. If every call has an image, the empty tasks now use the first.
The test is `test_skipped_sample_needs_no_host_program_in_a_run_with_images` in `tests/wdl/test_command.py`.
