# Signed requests used AWS's global endpoint

**Found by.** A model that read the S3 client. It was not run against AWS.

**Cause.** Without `AWS_ENDPOINT_URL`, botocore presigns for `s3.amazonaws.com`, which does not serve newer regions.

**Fix.** That host is replaced by the endpoint of the bucket's region. KMS throttling, which has status 400, is now transient too.

**Cost.** None.

**Test.** `test_global_host_of_a_signed_url_is_replaced` and `test_throttled_key_service_is_transient` in `tests/unit/s3/test_prefix.py`. They check only the URL and the classification.
