# Restored jobs counted as the newest

A model-run check of the stores and the operator's tools found this. `status --find` listed ten restored jobs and hid the latest.

**Cause.** A restored job has a new key, and keys were taken for the order of submission.

**Fix.** The search sorts by the time of submission. Sorting in `list_jobs` itself failed a test, because concurrent submissions
get their times and keys in different orders. The choice of an earlier job for estimates still goes by key. The cost was not
measured.

**Test.** In `tests/cluster/test_store_restore.py`.

**The fix caused a bug.** A second model-run check set one store's clock 30 s ahead. Each submission is dated by the store that coordinates it,
so sorting by that time reversed jobs that were close together. A submission is now dated after the last job, if that is at most the assumed
60 s ahead; without the bound, one wrong clock would date every later job. It costs one read for each submission
(`tests/unit/store/test_coordinator.py`).

The same check found that only the search had been sorted. `status` and the dashboard now get their jobs from the same method.
