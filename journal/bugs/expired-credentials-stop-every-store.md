# Expired credentials stopped every store

**Found by.** A model-run check of buckets. After `AWS_CREDENTIAL_EXPIRATION`, the sweeper of each leader ended its process in turn, until the quorum was lost. A damaged `<Size>` in a listing did the same.

**Cause.** botocore raises `RuntimeError` and `ValueError` there. The client converted only botocore's own types, and the maintenance caught only the converted ones.

**Fix.** `S3Client._translate_errors` turns every exception into an `S3Error`, which is transient unless the server or the configuration refuses the request. `ErrorLog.record_errors` logs any other exception and goes on.

**Cost.** None.

**Test.** `test_expired_credentials_fail_only_their_requests` and `test_unforeseen_exception_does_not_end_the_maintenance` in `tests/unit/s3/test_prefix.py`.
