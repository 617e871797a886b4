# An export from an encrypted bucket had other bytes

**Found by.** A model-run check of buckets. With default encryption and no fault, `results` and `backup` to `s3://` exited 0 with other content for each file above 256 MiB. Its size and `sha256` metadata were right.

**Cause.** Such a file is joined with UploadPartCopy, which SeaweedFS 4.18 gets wrong for encrypted objects. Nothing read the copy.

**Fix.** `S3Prefix.copy_parts` hashes the copy. A wrong one is deleted, and the file is uploaded through the client and read back.

**Cost.** Every exported byte is downloaded once. On that server, those files also pass through `TMPDIR`. [The decision](../hashed-objects.md) has the options and measurements.

**Test.** `test_wrong_copy_from_an_encrypted_bucket_is_deleted` in `tests/unit/s3/test_prefix.py`.
