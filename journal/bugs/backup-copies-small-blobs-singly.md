# A backup to a bucket copied 5 to 130 small blobs a second

**Found by.** A model-run check of the system's limits. A night has 150,000 blobs, so its backup took 20 minutes by estimate, and the 30th took 90.

**Cause.** Each small blob took its own requests to the stores and its own object. Every later backup sent a HEAD for each earlier blob, and a directory was hashed whole.

**Fix.** Small blobs are read in bulk from all stores, and written in packs. A job that has ended and is unchanged is skipped. [The decision](../backup-packs.md) has the options and measurements.

**Cost.** Jobs no longer share small blobs. A missing file, like a damaged one, is found when its turn comes to be read back, now also in a directory of over 8 GiB.

**Tests.** `tests/cluster/test_backup_packs.py`.
