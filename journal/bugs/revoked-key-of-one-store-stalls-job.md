# One store's revoked S3 key stalled a job

**Found by.** A model-run check of buckets and sources. Workers that preferred that store failed every read of a source with 403, and a third of all exports exited 3.

**Cause.** Signing is local, so the store never failed a request and was never demoted. Only uploads of results moved to another store.

**Fix.** After a refused signature, a reader of a source or an object, and `submit` or `restore` with an upload, demote its store and try as many signatures as there are stores. A submission needs only a majority of stores to reach its sources.

**Cost.** A forbidden object takes three requests to fail.

**Test.** `test_other_stores_sign_if_one_key_is_refused` in `tests/faults/test_bucket_access.py`.
