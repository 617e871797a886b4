# A worker evicted a file that fitted its budget

`test_stored_files_are_evicted_least_recently_used_first` failed once in a loaded run. It then passed 30 times in a row, and failed 2 of 102 times beside the whole test suite.

**Cause.** A download reserves its space, and its file is counted as soon as it arrives, shortly before the reservation ends. A poll of the
free space in between counted it twice, and evicted another file. Only files that can be fetched again were affected.

**Fix.** The poll counts only what is on the disk. Each reservation still evicts for itself and for the others.

**Cost.** If outputs arrive during a download, the eviction for them may follow that download's end. Not measured.

**Test.** `test_poll_during_a_download_evicts_no_further_file` polls continuously.
