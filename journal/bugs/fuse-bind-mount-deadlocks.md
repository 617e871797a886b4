# An unconfined command hung when it reached its FUSE mount by a second path

**Found by** a model-run check of the pins.

**How it showed.** A command mounted `bindfs` and read it through a bind mount, an overlay or a renamed parent. Every attempt ran into its timeout.

**Cause.** An attempt to close [a gap in the pins](pins-unconfined-program-mixes-versions.md) had the supervisor look up each path at once, unless it led through one of the command's FUSE mount points. The wrong guess was that a filesystem keeps the one path of its `mount` call. On a second path, the supervisor waited for the FUSE server, whose calls waited for the supervisor.

**Fix.** The attempt was undone, which opened the gap again. The second attempt allows instead of excluding: `launcher/earlier_mounts.py` opens a path one component at a time with `RESOLVE_NO_XDEV`, and crosses only into
filesystems that were mounted before the open of `/dev/fuse`. None of those can depend on the command's server. All later reads use the descriptor, so a concurrent mount cannot redirect them. Other paths are looked up at the command's end.

| Option, rejected on paper | Problem |
| --- | --- |
| Also follow bind mounts, overlays and renames | Loop devices and untraced processes create such paths too, and each missed one is a hang. |
| Read the mount table before each lookup by path | It can change in between. |
| Look up in a thread | It blocks for as long as the server does. |

**Cost.** Each path call after that open costs one `openat2` per component, and a read of the mount table per mount point; the time was not measured. A program on a filesystem that is mounted later, also by an automounter, is still checked only at the end.

**Tests.** `test_lookup_through_a_second_path_of_a_fuse_mount_does_not_block_its_server` in `tests/unit/executor/test_unconfined_programs.py`. The two tests after it fail without the second attempt. `test_change_of_a_program_in_a_later_mount_replaces_the_result` is expected to fail.
