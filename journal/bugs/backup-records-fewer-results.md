# After a loss of writes, `backup` recorded a job with fewer results

**Found by.** A model-run review suspected it, and a test reproduced it with disks that were rolled back. The next backup exited 0. `restore` takes the last backup, so it no longer brought the lost results back. Only `--number` did.

**Cause.** `backup` refused a cluster that lacked a whole job, but never compared the states of one.

**Fix.** A job with fewer results than its previous backup, or as many and fewer appends, keeps that backup. The command names it and exits 3. It records the smaller state once a user has deleted or replaced the job, which is a choice.
Requiring the logs to extend the saved ones was rejected on paper: a job that computes its lost results again would never be backed up again.

**Cost.** Until such a job has caught up, or is restored, its new results are in no backup.

**Test.** `test_backup_keeps_the_results_that_the_stores_have_lost` in `tests/faults/test_recovered_backups.py`.
