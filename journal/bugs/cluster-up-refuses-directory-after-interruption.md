# `cluster up` refused its own directory

A model-run check of the stores and the operator's tools found this. It followed an early Ctrl-C.

**Cause.** The files before `cluster.json` made the directory non-empty.

**Fix.** A marker file precedes them and allows overwriting. Renaming a complete directory was rejected, because the lock is
inside and the directory may be a mount point. `cluster init` still refuses its interrupted output. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py`.
