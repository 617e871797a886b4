# `restore` could not supply a job's lost `object-list`

**Found by.** A model-run check of the operator's tools. It exited 0, but `status` kept reporting the loss, no deleted job left the bucket, and replacing the stores lost the job again.

**Cause.** No backup had that blob, because a new job gets its own.

**Fix.** A backup copies it. If an earlier backup lacks it, `restore` creates the job again, or fails if the job has continued since. The lists are restored before the files, which would otherwise [all go to the stores](restored-object-is-lost-with-earlier-job.md).

**Cost.** One more blob for each job with objects.

**Test.** `test_restore_supplies_a_lost_list_of_objects` in `tests/faults/test_bucket_access.py`.
