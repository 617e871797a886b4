# A follower to a bucket ended in an outage of 90 s

**Found by.** A model-run check of buckets and sources. It should outlast 5 minutes, as it did with a directory.

**Cause.** Its search for objects to copy inside the server had the plain timeout of 10 s. Only its downloads were repeated.

**Fix.** That copy is only a first try, so a failed search leads to the downloads. A confirmed loss, which they also repeated for 5 minutes, now ends a follower at once.

**Cost.** The batches that meet an outage pass through the client.

**Test.** `test_damage_at_rest_is_repaired_or_reported` in `tests/cluster/test_s3_checks.py`.
