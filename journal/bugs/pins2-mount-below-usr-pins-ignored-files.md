# A mount below /usr pinned the files that its fingerprint ignores

A model-run check of the pins gave each host its own clone of one commit in `/usr/local/src`, and mounted it. Every task that ran
`git describe` failed, because no two hosts had the same `.git/index`. The job succeeds on 9f95422.

Commit 15ffe02 had begun to pin a used file in `/usr` even if the task mounts it, so that tasks with and without the mount agree. It did not apply the
mount's exclusions. The walk of a mount and the reader of a trace now share one predicate for names. The version of a listing omits those names too,
with or without a mount, because both kinds of task share that pin.

An empty directory or a socket in such a mount still counts if the command lists or tests it. The cost was not measured.

Test: `test_entry_that_a_mount_ignores_is_not_pinned_as_an_installed_file` in `tests/unit/executor/test_tracing.py`.
