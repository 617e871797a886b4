# A short outage of a filesystem failed every task that read it

**Found by.** A model-run check of buckets and sources. A FUSE server died and was mounted again after 15 s. The tasks had used up their retries on `ENOTCONN`.

**Cause.** Every `OSError` counted as a changed file. Only S3 errors were classified.

**Fix.** Only an answer about the path, such as `ENOENT` or `EACCES`, is final. After any other error the read continues at its offset, in the loop that S3 reads use.

**Cost.** A file with a bad sector makes its task wait instead of fail. `status` names it.

**Test.** `test_read_continues_after_an_outage_of_the_filesystem` in `tests/unit/worker/test_source_stalls.py`.
