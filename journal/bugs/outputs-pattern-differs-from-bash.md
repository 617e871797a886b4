# Output patterns differed from bash

Found by a model-run check of commands. Both executions matched alike, so the audit passed.

| Script and pattern | Released | Cause |
| --- | --- | --- |
| `results/**/*.vcf`, where `results/calls` is a link to a directory | Too little | `**` never matched a link. In bash it may end at one, unless it starts the pattern. |
| `res*/**` beside the file `res.log` | Too much | `**` could match no name after a plain file. |
| `*.vcf` after `touch` or `chmod` of the external `panel.vcf` | Too much | A file counted as the command's if its mode or time had changed. The same rule missed an edit that kept the size and restored the time. |

The matcher now knows whether a name is a directory and whether it is a link. An external file counts as the command's if it has another
inode or another content (`launcher/staged_files.py`). It is hashed only if its metadata has changed and its size has not.

Two simpler rules were rejected on paper. With content alone, `sort a > t; mv t a` would release `a` for some samples and not for others.
With inode numbers, `rm a; cp b a` would depend on the filesystem, because ext4 reuses the number at once. So the generation is compared too, and
for a file of a lower layer, the attribute that the overlay sets on a copy-up. A command that overwrites an external file in place with the same
bytes cannot be told from `touch`, so a pattern no longer matches that file.

The cost, one `open` and `ioctl` for each private external file, was not measured.

Tests: `test_patterns_match_as_in_bash_in_generated_trees` and `test_external_file_matches_only_if_its_content_or_its_inode_is_new` in
`tests/unit/executor/test_outputs.py`.
