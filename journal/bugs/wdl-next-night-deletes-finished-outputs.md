# The next night's WDL run deleted a failed run's outputs

A model-run check of WDL found this. After a night with one failed sample, the same command with a new sheet at the same path
deleted `calls/`, the ledger and the local sink.

**Cause.** A run was identified by its inputs' paths, and each invocation deleted the earlier export before writing its own.

**Fix.** Other input content starts a new directory, which reuses the earlier run's jobs and its local cluster. That alone is not
enough: a sheet may be named in the source or by a string, and the workflow may be edited. So an export is moved to `previous/`,
and deleted only if the new one has all of its ledger lines and files. An interrupted local job is exported too before its cluster
is deleted.

The first version kept the cluster whenever a job was unexported. That left a whole cluster behind after every Ctrl-C and edit,
and its results where no user would look. It also let the list of reused jobs grow with every failed night; now a run inherits
only its predecessor's.

**Cost.** Each invocation hashes its inputs of at most 64 MiB once more, and a repetition holds both exports on disk for a moment.
Not measured.

**Test.** `tests/wdl/test_continuation.py`: `test_other_sheet_or_edit_keeps_finished_outputs`,
`test_interrupted_local_run_is_exported_before_its_cluster_is_deleted`, `test_state_file_of_version_1_is_continued`.
