# Commits waited for a hanging disk

A model-run check of the stores and the operator's tools found this. One frozen disk and a 2 s error on another store stopped all
commits.

**Cause.** The call to a majority waited for the hanging store.

**Fix.** That store now [fails the request](submit-hangs-while-one-store-disk-hangs.md), and the retry asks every store again. The
cost was not measured.

**Test.** In `tests/cluster/test_store_stalls.py`.
