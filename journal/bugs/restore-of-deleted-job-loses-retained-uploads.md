# The stores deleted retained outputs while `restore` uploaded them

**Found by** a model-run test of the operator's tools. It was never released.

**How it showed.** A deleted job was restored without 8 of its blobs, and ran so until the restore's second pass had uploaded them again.

**Cause.** Retained outputs were uploaded before the client held the job's uploads, and a tombstone makes unheld uploads garbage at once. That upload also skipped the check for space.

**Fix.** One hold covers both uploads and the creation of the job. The lost blobs are listed first, and their space is checked once. The cost was not measured.

**Test.** `test_stores_keep_the_retained_outputs_of_a_deleted_job_during_its_restore` in `tests/cluster/test_store_restore.py`. No test covers the check for space.
