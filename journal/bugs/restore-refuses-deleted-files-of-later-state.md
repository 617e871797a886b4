# `restore` refused the deleted files of a job that had continued

**Found by.** A model-run check of the operator's tools. After a backup, `close` and `delete --files-only`, it said that the job had continued differently.

**Cause.** The deletion of files shared one order with the logs, so a later state without files and an earlier one with files were incomparable.

**Fix.** The cluster's state is copied to a temporary backup, and replaces itself with the files from the real one. If that lacks a file, the message says so.

**Cost.** `TMPDIR` needs room for the job's log.

**Test.** `tests/cluster/test_restore_deleted_files.py`.
