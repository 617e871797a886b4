# A follower was told that a restored job was deleted

A model-run check of the operator's tools restored a later state of a running job. `results --follow` exited with 2 and "was deleted", at 3 of 16 lines.

**Cause.** A restore gives the job a new key, and the follower took any other key for a deletion.

**Fix.** A follower identifies the job as backups do, by id and time of submission, and reads the logs under the current key. It still checks that each log continues
what it has read. The restore can also fall between the two requests of one poll, so a refused read is repeated if the key has changed.

Rejected on paper: adopting the new key in `JobCatalog`, for every reader. `wait --group` compares only the logs that it still searches, so after a deletion and the
restore of an earlier state it could release a group from cached commits. The first fix left it with an error, and a model-run check found that `results --group --follow`
therefore still ended. It now continues with an empty index.

**Cost.** None measured. **Test.** `test_follower_continues_with_a_job_that_a_restore_replaces`. Its first version hung, because it waited for a task that was not published.
