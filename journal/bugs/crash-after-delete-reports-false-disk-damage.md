# A crash was reported as disk damage

A model-run check of the stores and the operator's tools found this. A store was killed just after a `delete`.

**Cause.** The other two can flush its new incarnation before it does.

**Fix.** An incarnation now only shows that the disk should not be empty. An old disk is found from the revisions that peers saw
it flush. The cost was not measured.

**Test.** In `tests/cluster/test_store_replacement.py`.
