# An export wrote `a\b` as `a/b`, and exited 0

**Found by.** A model-run check of buckets. Only `verify` noticed it.

**Cause.** SeaweedFS normalizes keys, also in a GET, so reading the object back shows nothing.

**Fix.** A key with a backslash, or an empty, `.` or `..` directory, must be listed as it was written. Otherwise the new object is deleted and the export exits 2. That is checked before the write too, so an existing `a/b` stays. A server that keeps such keys accepts them.

**Cost.** Up to four requests for each such key.

**Test.** `test_key_that_the_server_would_rename_is_refused` in `tests/unit/s3/test_prefix.py`.
