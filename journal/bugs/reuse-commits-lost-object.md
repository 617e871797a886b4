# `--reuse` committed a result whose object was gone

**Found by.** A model-run check of buckets. The job succeeded, `results` exited 3, and `retry` was refused.

**Cause.** The submission took the name from the index, and the commit returned any name that its job had.

**Fix.** A store has each object hashed before a submission shares it. Without an intact one the submission is refused, as it is without a bucket. A new result is uploaded unless its job's equal object has just been hashed.

**Cost.** `submit --reuse` has the workers or stores read every reused object once. [The decision](../hashed-objects.md) has the options and measurements.

**Test.** `test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones` in `tests/cluster/test_damaged_objects.py`.
