# Equal mounts disagreed on a file in a directory of mode 711

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

**Found by** a model-run check of [the fix for such directories](pins-unlistable-mount-directory.md), which caused it.

**How it showed.** A mount was a link to another disk on each of two hosts. A command that read a file in such a directory failed, although the copies were equal.

**Cause.** The file was pinned like a host's file, whose version covers its real path. A mount's version does not.

**Fix.** Such a file, and a mounted program that the worker cannot read, have their own kinds of tool without the real path.

**Cost.** Equal copies of an unreadable program with different modification times still fail a job, since nothing else distinguishes its versions. The message now names that cause.
`test_equal_unreadable_programs_with_different_mtimes_do_not_conflict` is expected to fail. A fix needs the program's content, and must then replace
`test_mounted_program_that_the_worker_cannot_read_is_reported_with_its_mtime`, which requires that conflict.

**Test.** `test_equal_copies_of_a_directory_that_the_worker_cannot_list_do_not_conflict` in `tests/unit/executor/test_tracing.py`.
