# A result that waited for space kept a store from repairing its disk

**Found by** a model-run test of the stores' fixes. It was no regression.

**How it showed.** A result waited for space on all stores, and one restarted with an empty disk. That store took the waiting result, stayed `full`,
and never got a committed result of the same size. Nothing was lost, but that result had only two copies.

**Cause.** A store that was catching up refused commits, but accepted publications. Nothing evicts a published blob.

**Fix.** It refuses a publication too, so the scheduler treats it like a store that is down.

**Cost.** A publication waits until a majority has caught up, as its commit did already. Uploads of submissions are still accepted, and were not tested.

**Test.** `test_store_repairs_a_committed_result_before_it_takes_a_waiting_one`. Its first version failed on the missing copy in three of three runs without the fix.
With the fix, a second version failed once in 19 runs, and its error was not recorded. It searched the data directories while etcd replaced its own, which is the
suspected cause. The test now asks the store, and passed 20 of 20 runs.
