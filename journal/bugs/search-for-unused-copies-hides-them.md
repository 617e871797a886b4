# The search for unused copies hid them from other users

**Found by** a test that failed once in CI, and in 1 of 40 repetitions.

**How it showed.** "cannot copy mount … Resource temporarily unavailable". An existing copy could also count as missing.

**Cause.** Eviction tests each copy by locking it exclusively, and a new user's shared lock did not wait.

**Fix.** It waits, for up to 1 s. A deletion holds the exclusive lock only for its rename.

**Test.** `test_search_for_unused_copies_does_not_hide_one_from_another_worker`.
