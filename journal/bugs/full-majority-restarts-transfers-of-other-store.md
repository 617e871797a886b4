# Beside two full stores, the third never finished a transfer

**Found by** `test_job_that_fills_every_store_leaves_the_reserve_and_continues_after_a_deletion`, which hung in about one of ten runs on a loaded machine.

**How it showed.** Two stores logged a full disk. The third, with an equal disk, never did, so the test never saw three `full` stores.

**Cause,** from the logs and the code. Two refusals end a publication, which cancelled the third store's pull. Each repetition, 0.1 s later, began the same 9 MB again.

**Fix.** The other stores continue after a refusal for space, as they do after a success, within the same limit of operations. The cost was not measured.

**Test.** `test_store_with_space_finishes_its_transfer_although_a_majority_is_full` in `tests/unit/store/test_replication.py`.
