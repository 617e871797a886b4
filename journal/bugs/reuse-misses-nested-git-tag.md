# Reuse missed a git tag with a slash

A model-run check of the client added `release/1.1` to a mounted repository, and reuse kept the old version string. A mount's stamp had only the times of `refs/tags` and `refs/heads`.

It now has those of every directory in `refs` and `reftable`. Earlier results with such a mount are executed again once. Test: `test_nested_git_tag_changes_the_stamp_of_a_mount`.
