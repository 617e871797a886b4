# A crate held a deleted job's findings

A model-run check of the clients found this. A job was deleted and corrected under the same id. Its crate then had the results of both.

**Cause.** An existing directory counted as the same crate if its ledger's first line had the job's id and the group.

**Fix.** Every line of the existing ledger must be a commit of this job, by digest and commit time. Comparing the files byte for byte would
refuse a ledger that has merely grown. The check reads one group's ledger once more.

**Test.** `test_crate_and_followed_ledger_of_a_deleted_job_with_the_same_id_are_not_continued` in `tests/cluster/test_provenance.py`.
