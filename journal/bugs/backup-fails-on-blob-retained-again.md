# `backup` failed on a blob that was freed and retained again

**Found by** a model-run reading of the backup, and reproduced on real stores with entries around the download.

**How it showed.** "backup 1 could not copy 1 jobs; no source supplied blob", although all three stores had the blob.

**Cause.** After a failed download, the backup read the job again. A blob that the job still retained, and that had no eviction marker, counted as lost.
A new copy after an eviction, which deletes the marker, looks the same.

**Fix.** Missing blobs without markers are a loss only if a second download misses the same ones.

**Cost.** A real loss is reported one download later. A blob that is freed and retained again around both downloads still fails the backup. Time was not measured.

**Test.** `test_backup_copies_a_blob_that_was_freed_and_retained_again_meanwhile`.
