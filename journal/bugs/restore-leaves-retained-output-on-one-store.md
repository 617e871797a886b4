# `restore` left a retained output on one store

**Found by** a model's reading of the code, and then shown on real stores.

**How it showed.** An interrupted restore had sent a retained output to one store. Its repetition recorded the job and succeeded without a second copy. Until the stores' next repair,
the loss of one disk would have lost bytes that cannot be computed again.

**Causes.**
1. The client uploaded only what *every* store of a majority lacked. That is the test for "lost", not for "durable".
2. Retained outputs were uploaded beside the request that records the job, and not named in it. The stores' acknowledgements therefore did not cover them, and a store that was replaced in between went unnoticed.

**Fix.** The request names them, so a store acknowledges the job only with its retained outputs, under the same incarnation as its other blobs. A repair from a backup uploads whatever
any store of the majority lacks. Each store takes only what it lacks itself: a second bucket would otherwise duplicate its small blobs.

The collector also ignored a hold that began between its search and its deletion of a staging bucket, as a model-run test of the operator's tools suspected. It now checks the parent's hold
(`test_hold_that_begins_during_a_collection_keeps_the_staging_bucket`). With the acknowledgements, that race cost only a second upload.

**Wrong guess.** Replacing both holders during the restore was expected to lose the output for good, but that test passed without the fix: `restore` checks the job again after recording it.
The job did exist without the output until then, so both tests count the copies at that moment.

**Cost.** One more request for each 1,024 retained blobs and store. Not measured.

**Tests.** `test_repeated_restore_brings_a_retained_output_from_one_store_to_a_majority` and `test_restore_uploads_a_retained_output_again_after_the_replacement_of_its_stores`
in `tests/cluster/test_store_restore.py`.
