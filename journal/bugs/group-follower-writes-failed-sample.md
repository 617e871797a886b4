# A group's follower wrote a failed sample to a bucket

**Found by.** A model-run check of buckets. `results --group s1 --follow --output-dir s3://...` without a ledger wrote the BAM of a sample whose check had failed.

**Cause.** Only the export of a whole job had the rule that such files wait for their sample's release.

**Fix.** Both exports ask `needs_released_groups`.

**Cost.** None.

**Test.** `test_follower_of_a_failed_group_writes_files_only_with_a_ledger` in `tests/cluster/test_s3_checks.py`.
