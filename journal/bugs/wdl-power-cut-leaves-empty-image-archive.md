# A power cut left an empty image archive in the cache

A model-run check of WDL found this. Every later run that named the image exited 2.

**Cause.** The archive was renamed without fsync, and afterwards only checked for existence.

**Fix.** It is flushed before the rename. Caches of earlier releases may already hold such a file, so an archive that does not
list up to its last member is pulled again.

**Cost.** One fsync for each pull, and a read of the tar headers for each run. Not measured.

**Test.** `test_truncated_archive_is_pulled_again` in `tests/wdl/test_command.py`.
