# Repeating a WDL run needed space for every output twice

A model-run check of the operator's tools found this regression. On a disk that was over half full, each repetition failed and left the finished outputs in `previous/`.

**Cause.** The [fix for deleted outputs](wdl-next-night-deletes-finished-outputs.md) moved the old export aside, downloaded everything, and compared afterwards.

**Fix.** The comparison comes first, against the new job's ledger. If that has every result and publishes every existing file unchanged, the export only adds files.
A repetition that replaces a result still keeps the whole earlier export, and needs that space. Rejected on paper: hard links between the two. An export dates its files,
which would make an archived file newer than its index, and an edit of one copy would change the other.

**Cost.** A repetition reads the ledger and the existing files twice, instead of downloading them. Not measured.

**Test.** `test_repetition_that_only_adds_results_keeps_the_exported_files` in `tests/wdl/test_continuation.py`.

**The comparison missed symlinks**, as a later model-run check found. It did not enter a linked sample directory, and the export then overwrote an edited file through the link.
An export with a symlink is now archived, and that archive is kept. The test is `test_repetition_does_not_write_through_a_symlink`.

**A truncated ledger** ended each repetition with a traceback. A damaged line now counts as a result that the new job lacks, so that export is archived too.
The test is `test_repetition_replaces_a_truncated_ledger`. Both cases need the space of two exports.
