# One store's wrong S3 endpoint stalled a job

**Found by.** A model-run check of the fixes to buckets. The submission passed, because [a majority now suffices](revoked-key-of-one-store-stalls-job.md), and workers that preferred that store never read their source.

**Cause.** Only a refused signature changed the store.

**Fix.** So does any transient error, and `NoSuchBucket`.

**Cost.** None.

**Test.** `tests/unit/s3/test_signer.py`.
