# `status` did not warn of the lost results of a running job

**Found by.** A model that read the sweeper. An open job can run for days.

**Cause.** The sweeper compared the listing with the log only after the job had ended, because the log can name objects that are newer than the listing.

**Fix.** For a running job, an object counts as lost if two consecutive listings lack it.

**Cost.** One comparison for each sweep, in a thread.

**Test.** `test_status_warns_of_a_lost_result_of_an_open_job` in `tests/cluster/test_damaged_objects.py`.
