# A store refused a submission just after evicting for it

`test_pin_repairs_a_blob_that_a_majority_has_evicted` failed once in three runs under load. A store evicted 20 MB, 80 ms after becoming ready, and then reported the same free space.

**Cause,** inferred from that timing and not confirmed: the scrub starts when a store is ready, and a file that it has open keeps its space after the deletion.

**Fix.** A deletion waits for the reads of its files, for at most the 1 s after which a read counts as slow. The cost was not measured.

Afterwards, the test passed in 30 of 30 runs at a load average of 35 to 44 on 32 cores. It was not repeated without the fix.

**Test.** `test_deletion_returns_after_a_concurrent_read_has_closed_the_file`.
