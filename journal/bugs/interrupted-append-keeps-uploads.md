# The uploads of an interrupted append were never deleted

**Found by.** A model-run check of full disks. A later submission did not fit stores on which no job had a file.

**Cause.** They were [in the bucket of the live job](refused-append-fills-foreign-job.md).

**Fix.** The same. Their own bucket expires after 6 hours, or when its space is needed.

**Cost.** None beyond that.

**Test.** `test_job_holds_only_the_files_of_accepted_appends` in `tests/cluster/test_append_uploads.py`.
