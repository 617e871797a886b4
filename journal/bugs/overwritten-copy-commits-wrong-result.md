# A file that was overwritten in the copy of a tree fed both executions

Found by a model-run check of the manual's assumptions, one of which excused it. A program edited every `thresholds.txt` below the home directory, and so the one in
the cache. Two workers shared that copy, and released `min_depth=5` instead of the pinned 30.

inotify reported the write, but the check that followed compared only the times of directories.

That check now also hashes every file whose ctime is later than the previous check, and rejects one that was written while the copy was being made. A later copy links a file only
if it is that old, or after hashing it. [copy-integrity.md](../copy-integrity.md) has the options and the cost.

Tests: the cases `overwrite`, `overwrite_with_time` and `file_mode` of `test_selective_cleanup_of_the_cache_reaches_no_result`, `test_file_that_is_overwritten_while_no_worker_runs_is_not_used`
and `test_file_that_is_changed_in_an_unfinished_copy_is_not_missed` in `tests/unit/executor/test_pinned_trees.py`.
