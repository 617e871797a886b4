# A WDL sample's ledger named other patients

A model-run check of the clients found this. A shared call's command listed the affected samples, and a group's export did not redact it.

**Cause.** An export redacts the names of the job's groups. A scatter without calls had claimed the samples' names, so the groups were `NA12891+2`. And a sample whose calls an `if` skipped had no group.

**Fix.** A scatter without calls uses its items' names without claiming them. A named iteration without a call gets an empty task in `NAME/incomplete`, as a deferred one already did.
Rejected on paper: giving that task the plain name, which would release a sample that was never processed. A name that no scatter with calls iterates over is not known to be a sample's.

**Cost.** One empty task for each skipped sample. Not measured.

**Test.** `test_export_names_no_sample_after_a_scatter_without_calls` in `tests/wdl/test_groups.py`.
