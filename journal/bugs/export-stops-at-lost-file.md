# One lost file prevented the export of all others

A model-run check of `recover` lost two store disks and one file of the third. The manual says to export what remains, but `results` wrote none of seven intact files.

**Cause.** The first blob that no store supplied aborted the export, and its staging directory was removed with everything downloaded so far.

**Fix.** If every store has answered that it lacks a blob, the export continues, and fails at the end with the names of the lost files. It writes no ledger line after the first
loss, because a line promises its files. If a store does not answer, or under `--follow`, it still fails as before: the file may exist.

**Cost.** None without a loss.

**Test.** `test_files_that_every_store_has_lost_do_not_prevent_the_export_of_the_others`.
