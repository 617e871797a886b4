# A slow scan of the host counted as a hung one

A test of unconfined commands failed once on an overloaded machine, and its log was lost. It passed 1,141 further iterations with the scan of `/usr` stubbed out. A model-run
reading of that scan found this bug. Whether it caused that failure is unknown.

**Cause.** A read of the host's tools fails after 30 s without progress, but the scan reported progress only when a whole `find` had ended. A slower listing gave no
fingerprint, which an unconfined result needs.

**Fix.** Each block of a program's output counts as progress, also in the scan's other threads.

**Cost.** Not measured.

**Test.** `test_listing_that_outlasts_the_stall_timeout_yields_a_fingerprint`. Its first version passed without the fix, because its tree was too shallow for the concurrent listings.
