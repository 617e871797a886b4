# `restore` could not replace an earlier state whose `append-list` was lost

**Found by.** A model-run check of the operator's tools. After `recover` it exited 2, although the backup was intact.

**Cause.** It read that blob to compare the two states, and a backup has only the last one.

**Fix.** It builds the list from the backup's first manifests, and compares the digest.

**Cost.** None.

**Test.** `test_restore_replaces_an_earlier_state_whose_append_list_is_lost` in `tests/faults/test_bucket_access.py`.
