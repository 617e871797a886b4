# A refused `restore` left the stores full

**Found by** a model-run test of the operator's tools.

**How it showed.** The restore of a later state of an existing job did not fit and exited 3. Its 160 MB of copies stayed, and the next job waited for space.

**Cause.** The replacement was uploaded into the submission directory of the existing job, which is never garbage.

**Fix.** A replacement has its own directory, named after the digest of the saved job, so a repeated restore finds its earlier uploads. The stores collect it like any abandoned upload.

**Cost.** The job's small inputs are copied once more; not measured. Replacing a job still needs space for two copies of its small results.

**Test.** `test_uploads_of_an_abandoned_replacement_are_deleted_when_their_space_is_needed` in `tests/cluster/test_store_restore.py`.
