# A replaced store copied shared files once per job

A model-run check of the stores and the operator's tools found this. A replacement with an equal disk became full.

**Cause.** Concurrent pulls were merged by bucket and digest.

**Fix.** They are merged by digest, and the waiting bucket links the file. Publication and uploads use the same code. A job may
now wait for another's transfer of the same blob. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py`.

**Blobs below 1 MiB** were still copied for each job, as a second model-run check found with reused logs: 23 MB instead of 6 MB. A repair pulls
them into a pack, which cannot be linked. When it adopts one of over 16 KiB for a further job, it now makes a file of it, so there are at most
two copies (`test_replacement_stores_a_small_shared_blob_at_most_twice`).
