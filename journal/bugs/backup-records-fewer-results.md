# After a loss of writes, `backup` recorded a job with fewer results

**Found by.** A model-run review suspected it, and a test reproduced it with disks that were rolled back. The next backup exited 0. `restore` takes the last backup, so it no longer brought the lost results back. Only `--number` did.

**Cause.** `backup` refused a cluster that lacked a whole job, but never compared the states of one.

**Fix.** A job with fewer results than its previous backup, or with fewer appends, keeps that backup. The command names it and exits 3. It records the smaller state once a user has deleted or replaced the job, which is a choice.
The first fix compared the two counts as a pair, so more results hid a lost append. A model-run check of the fix found that.
Requiring the logs to extend the saved ones was rejected on paper: a job that computes its lost results again would never be backed up again.

**Cost.** Until such a job has caught up, or is restored, its new results are in no backup.

**Test.** `test_backup_keeps_the_results_that_the_stores_have_lost` and `test_backup_keeps_a_lost_append_although_the_job_has_more_results` in `tests/faults/test_recovered_backups.py`.
