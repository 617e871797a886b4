# Transfers ignored `ca_bundle` in the AWS config file

**Found by.** A model-run check of the clients. The check of access passed, and the first upload failed.

**Cause.** Only botocore's own requests read the file.

**Fix.** `create_tls_context` asks botocore for it, if that file exists.

**Cost.** Such a process imports botocore.

**Test.** `test_https_needs_a_trusted_certificate` in `tests/unit/s3/test_faults.py`.
