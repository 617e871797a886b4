# A sample's ledger named another sample in an ancestor's id

**Found by.** A model-run check of the clients. `pair/NA12878vsNA12891` kept its line, and the crate had the job's name.

**Cause.** Ids were matched by whole words, and every other field also inside words. The name was not checked.

**Fix.** One test applies to all of them, and the weaker one is deleted. A crate has the job's id instead of such a name.

**Cost.** An ancestor whose id merely contains the name of a group appears only as its digest.

**Test.** `test_group_export_names_no_sample_in_a_link_an_ancestor_or_the_name_of_the_job` in `tests/cluster/test_provenance.py`.
