# `restore` called an idle open job "continued differently"

**Found by.** A model-run check saw it once, and a test reproduced it. A running job was restored from an earlier backup, and committed nothing. `restore` refused the later backup, and advised deleting the job.
The same advice was given for a job that had more results than the backup.

**Cause.** One state extended another only if each of its logs had the other's as a prefix. A partition's new owner writes an entry even if nothing commits.

**Fix.** If neither state extends the other, `restore` reads the entries after the common prefix, ignores a log's tail without a result or a failure, and compares again. The remaining refusal says what a deletion gives up.

**Cost.** The replaced job loses its revocable rows, which are computed again. A client that follows it exits with 2, and must be run again.

**Test.** `test_entries_without_results_are_no_different_continuation` in `tests/faults/test_recovered_backups.py`.
