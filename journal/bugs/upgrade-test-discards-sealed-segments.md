# A test of the upgrade discarded blobs that its records named

**Found by** one failure of `test_job_of_the_old_release_is_set_aside_if_the_new_release_has_written_too` on a loaded machine: no store held two log segments.

**Cause.** The test, not the stores. It combines the records of an upgraded cluster with the original directories. If that cluster ran for over a second, it had sealed its logs into blobs, which the test dropped.

**Fix.** The test waits for the sealing, which alone made it fail in the same way, and now carries those blobs over with the records.
