# After a FUSE mount, a command's own program counted as a changed tool

**Found by** a model-run check of [the lookups beside FUSE mounts](fuse-bind-mount-deadlocks.md), which caused it.

**How it showed.** An unconfined command wrote and ran a program twice through a link, and removed the link. All 16 attempts ended with "changed while the task ran".

**Cause.** The program's real path was recorded at once, but that of the write only at the end, when the link was gone.

**Fix.** Writes and new names are also resolved at once, within the earlier mounts. The cost was not measured.

**Test.** `test_own_program_behind_a_removed_link_after_a_fuse_mount_is_no_tool` in `tests/unit/executor/test_unconfined_programs.py`.
