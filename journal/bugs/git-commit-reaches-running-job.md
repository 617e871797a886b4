# A commit or a tag in a mounted repository reached a running job

**Found by** a model's reading of `worker/trees`, and reproduced on real sandboxes.

**How it showed.** `git describe` in a mount printed `v1` in one task and `v2` in the next. Committing files that were edited before the submission suffices.

**Cause.** All of `.git` was a cache, so the mount stayed equal and was bound live. Only reuse compared the references.

**Fix.** `HEAD`, `packed-refs`, `refs` and `reftable` are part of the version, and their directories are watched. Making all of `.git` a part of it was rejected:
`git status` rewrites the index, which would prevent reuse, and no two clones would be equal.

**Test.** `test_commit_or_tag_in_a_mounted_repository_does_not_reach_a_job`.
