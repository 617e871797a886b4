# A backup to a bucket copies 5 to 130 small blobs a second

A night has 150,000 blobs. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** Each small blob takes its own requests to the stores and its own object.

**Test.** `backup_copies_small_blobs_one_by_one` in `tests/known_issues`, an expected failure.
