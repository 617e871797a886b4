# Unused copies blocked every new scan on a full disk

**Found by** a model's reading of `worker/trees`, and reproduced on a 20 MB tmpfs.

**How it showed.** Another program filled the cache's disk. Each new mount was then "unreadable: No space left on device", beside copies that no job used.

**Cause.** Eviction ran only after a successful scan or copy.

**Fix.** Saving a listing evicts first, and each worker applies the limits once a minute.

**Test.** `test_unused_copies_make_way_for_a_listing_on_a_full_disk`.
