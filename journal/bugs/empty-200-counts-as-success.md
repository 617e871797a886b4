# An empty reply with status 200 counted as a success

**Found by.** A model-run check of buckets. After such a reply to CompleteMultipartUpload, an export wrote its ledger without the file. After one to a listing, a job succeeded on 1,000 of its 1,200 inputs.

**Cause.** botocore parses an empty body as an empty result, and each call site chose which fields to read.

**Fix.** `S3Client._call` takes a parser for the reply, and repeats a request whose reply lacks a mandatory field. That covers listings, uploads, copies and deletions, which are no longer quiet.

**Cost.** The reply to a deletion lists its keys.

**Test.** `test_reply_without_its_mandatory_field_is_no_success` and `test_write_that_the_server_drops_is_repeated` in `tests/unit/s3/test_prefix.py`.
