# `restore` blamed a changed file for a read error of the backup

**Found by** a model-run check of disk faults during large transfers, which found nothing else. It ran `submit`, `backup` and `restore` three times each, with three files of 90 MiB,
and injected the fault once the first temporary file appeared. After each round, a new backup had to hold all three files, and the stores no temporary file.

| Fault | Outcome of the 9 commands | Longest time after the fault |
| --- | --- | --- |
| One store's ext4 is frozen | Exit 0 | 31 s |
| One store's ext4 is shut down, and returns EIO | Exit 0 | 3 s |
| One store's disk is filled | Exit 0 | 3 s |
| One store is paused | Exit 0 | 12 s |
| All stores are killed and restarted | Exit 0 | 6 s |
| The backup's ext4 is shut down | `backup` and `restore` exit 2, and succeed when repeated after a remount | Under 1 s for those |

A client chooses two of the three stores at random, so not every command used the faulty one.

**How it showed.** In the last row, `restore` said "an external file changed during the submission: Input/output error".

**Cause.** The upload reported every `OSError` that way.

**Fix.** Only a wrong digest or a missing file counts as a change. It costs nothing.

**Test.** `test_restore_names_a_read_error_of_the_backup_during_its_uploads` in `tests/cluster/test_store_restore.py`.
