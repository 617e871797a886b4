# `restore` said that an unreadable object needed no change

**Found by.** A model-run check of buckets. The server had lost a volume, so HEAD succeeded and every GET failed. A flipped bit had the same effect.

**Cause.** A store accepted an object if its HEAD had the right size.

**Fix.** The client hashes each object of the job, and [writes again](restored-object-is-lost-with-earlier-job.md) each one that differs or is not served for 10 s.

**Cost.** One download of the job.

**Test.** `test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones` in `tests/cluster/test_damaged_objects.py`.
