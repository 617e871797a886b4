# A job with thousands of mounts could not be restored

**Found by** arithmetic, and reproduced on real stores.

**How it showed.** A job with a mount for each of 20,000 samples could be backed up, but `restore` refused it. A pin takes about 370 bytes, and one command of the stores has at most 2 MiB.
A running job pins 256 trees with each command.

**Fix.** A creation that exceeds one command is sent in fragments, and the last one executes it. That replaces the earlier remedy for the same limit, which dropped the job's history and its counts of groups.
Compression would have moved the limit only to about 18,000 mounts, because digests do not compress. Pinning after the creation would let a scheduler pin other versions first.
A restore that is abandoned leaves its fragments until the next one under that id.

**Test.** `test_job_with_a_mount_for_each_of_20000_samples_is_restored`.
