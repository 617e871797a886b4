# Reuse missed a tag in a git submodule

A model-run check of the [fix for nested tags](reuse-misses-nested-git-tag.md) found this. `--reuse` released the old output of `git describe` for a mount's submodule.

**Cause.** The stamp covered paths below `.git`, which is a file in a submodule.

**Fix.** The stamp follows that file to the repository's directory, and a linked worktree's `commondir`, which had the same gap. Nothing else was tried.

**Cost.** Results that used such a mount are not reused once, because its stamp changes. The time was not measured.

**Test.** `tests/unit/executor/test_git_references.py`.
