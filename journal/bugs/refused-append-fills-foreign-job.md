# A refused append left its files in another user's job

**Found by.** A model-run check of users' roles. The append exited 2, and the owner's results then waited for space until the job was deleted.

**Cause.** An append was uploaded into the job's own bucket of blobs before a store checked the owner, and no collector searches that bucket.

**Fix.** An append has its own held bucket, as a first submission has. A store links the blobs into the job after it has checked the owner and the state, and then deletes that bucket. Deleting the job's unlisted blobs instead would lose a result that equals one, because such a result is not stored again.

**Cost.** Each store hashes a new file once more when it links it. Files that the job has already are skipped.

**Test.** `test_job_holds_only_the_files_of_accepted_appends` in `tests/cluster/test_append_uploads.py`.
