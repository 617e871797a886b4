# A short outage of a filesystem failed every task that read it

**Found by.** A model-run check of buckets and sources. A FUSE server died and was mounted again after 15 s. The tasks had used up their retries on `ENOTCONN`.

**Cause.** Every `OSError` counted as a changed file. Only S3 errors were classified.

**Fix.** Only an answer about the path, such as `ENOENT` or `EACCES`, is final. After any other error the read continues at its offset, in the loop that S3 reads use.

**Cost.** At first a file with a bad block then kept its job running for ever, as a second check showed. `EIO` now uses a retry once it has lasted 20 s while `statvfs` succeeds. A filesystem that answers `statvfs` in its outage thus still fails a task after three such attempts.

**Test.** `test_read_continues_after_an_outage_of_the_filesystem` and `test_persistent_io_error_uses_a_retry_only_if_the_filesystem_answers` in `tests/unit/worker/test_source_stalls.py`.
