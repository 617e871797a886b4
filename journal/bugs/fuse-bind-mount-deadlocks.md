# An unconfined command hung when it reached its FUSE mount by a second path

**Found by** a model-run check of the pins.

**How it showed.** A command mounted `bindfs` and read it through a bind mount, an overlay or a renamed parent. Every attempt ran into its timeout.

**Cause.** An attempt to close [a gap in the pins](pins-unconfined-program-mixes-versions.md) had the supervisor look up each path at once, unless it led through one of the command's FUSE mount points. The wrong guess was that a filesystem keeps the one path of its `mount` call. On a second path, the supervisor waited for the FUSE server, whose calls waited for the supervisor.

**Fix.** The attempt was undone: after an open of `/dev/fuse`, no path is looked up before the command's end.

| Option, rejected on paper | Problem |
| --- | --- |
| Also follow bind mounts, overlays and renames | Loop devices and untraced processes create such paths too, and each missed one is a hang. |
| Read the mount table before each lookup | It can change in between. |
| Look up in a thread | It blocks for as long as the server does. |

**Cost.** The gap is open again. It needs a program to change during such a command, whereas the hang needed no fault.

**Tests.** `test_lookup_through_a_second_path_of_a_fuse_mount_does_not_block_its_server` in `tests/unit/executor/test_unconfined_programs.py`. The test after it shows the gap, and is expected to fail.
