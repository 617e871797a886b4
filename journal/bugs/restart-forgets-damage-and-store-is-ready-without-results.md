# A store was `ready` without results

A model-run check of the stores and the operator's tools found this. After a second restart, a store that had lost a job's files
was `ready`.

**Cause.** The loss left the index durably, but the job's fingerprint was cleared later, from memory.

**Fix.** The transaction that removes a blob clears the fingerprints of the jobs that depend on it, and none is written while
damage is pending or blobs are lost. The text of the damage report still does not survive a restart.

A store that returned from a pause or partition was `ready` too early as well. After more than 3 s without a majority it now
reports `catching up` until a later repair pass has ended, which adds up to the 2 s between passes. It serves meanwhile. A running
store that finds damage still reports `ready`, with `repairing damage`. The cost was not measured.

**Test.** In `tests/unit/store/test_blob_storage.py` and `tests/cluster/test_store_replacement.py`.

A reading of the code suggested that a store which had been full is `ready` too early as well. Four runs with a full disk and 32 to 40 MB of missed
results did not show it, so nothing was changed then. A slower link [did](ready-after-full-disk-without-results.md).
