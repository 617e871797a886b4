# Reuse missed a git tag with a slash

A model-run check of the client added the tag `release/1.1` to a mounted repository that had `release/1.0`. `--reuse` took over a result
that printed the old tag. A mount's fingerprint ignores `.git`, and its stamp covered only the mtimes of `refs/tags` and `refs/heads`
themselves, which a new file in a subdirectory does not change.

The stamp now covers the mtime of every directory below `refs`, so also remote branches and notes, and `reftable`. Git replaces a reference
by renaming a file, which dates its directory. Nothing else was tried. Each check of the mount walks those directories; that was not measured.

Test: `test_nested_git_tag_changes_the_stamp_of_a_mount` in `tests/unit/executor/test_tracing.py`.
