# A search of PATH bound a task to another task's mount

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of [the fix for the mounts of tasks with an image](mounted-and-traced-tool-has-two-pins.md), which caused it.

**How it showed.** A task with an image mounted `/usr/local/bin`. A task that ran only `/usr/bin/cat` failed, because the hosts that were large enough for it had an unrelated file there.

**Cause.** The failed lookup of `/usr/local/bin/cat` counted as a use of the mount.

**Fix.** Only an existing file or a listing counts.

**Cost.** A file that one task has missed is not compared with the mount of a task with an image (`test_missing_host_file_conflicts_with_an_image_tasks_mount_that_has_it`, expected to fail).

**Test.** `test_failed_search_of_a_mounted_directory_does_not_report_the_mount` in `tests/unit/executor/test_tracing.py`.
