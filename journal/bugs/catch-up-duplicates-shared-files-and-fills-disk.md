# A replaced store copied shared files once per job

A model-run check of the stores and the operator's tools found this. A replacement with an equal disk became full.

**Cause.** Concurrent pulls were merged by bucket and digest.

**Fix.** They are merged by digest, and the waiting bucket links the file. Publication and uploads use the same code. A job may
now wait for another's transfer of the same blob. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py`.
