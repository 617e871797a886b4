# A sample's ledger named another sample in `links`

**Found by.** A model-run check of the clients. `forerun wdl` writes such links when a BAM and its index come from two calls.

**Cause.** `links` was redacted only for tasks without a group.

**Fix.** A link of the sample's own task is left out if it may name another group or leads into a hidden input. An image's entry point is checked too.

**Cost.** Such a line lacks those links, and says so in `redacted`.

**Test.** `test_group_export_names_no_sample_in_a_link_an_ancestor_or_the_name_of_the_job` in `tests/cluster/test_provenance.py`.
