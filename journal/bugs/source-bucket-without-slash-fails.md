# The source `s3://BUCKET` was accepted, and failed its task

**Found by.** A model-run check of buckets and sources. The stores answered that the job did not name the objects.

**Cause.** The client listed the URL as a prefix. The job kept it as typed, and a store takes only a URL with a final slash for a prefix.

**Fix.** A store adds the slash when it loads a job's URLs, which also lets a stored job be retried. Changing the URL in the job would have changed its content digest.

**Cost.** None.

**Test.** `test_other_stores_sign_if_one_key_is_refused` in `tests/faults/test_bucket_access.py`.
