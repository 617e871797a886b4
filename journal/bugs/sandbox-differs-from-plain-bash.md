# Results depended on the size of an input and on the script's text

[Shared inputs](../shared-inputs.md) have replaced the rebuilding of renamed directories. 2a12099 has that code.

Both differences were documented, and a model-run check showed that each commits a wrong output.

## Renaming a directory

A directory with a file of 4 MiB lies in a lower layer, and an unprivileged overlay refuses to rename it with `EXDEV`. `mv` then copies, but Perl's `rename` returns false, and the script went on.

| Option | Problem |
| --- | --- |
| Create each directory in the upper layer too | It is then merged, and still cannot be renamed. |
| `redirect_dir` | Linux refuses it together with `userxattr`. |
| Copy every input | Doubles the space. The test that stages 25 MB on a disk of 40 MB could not pass. |
| Rebuild the directory when a rename fails (chosen) | See below. |

The tracer already stops each rename. If one fails with `EXDEV`, the supervisor moves the directory's entries into a new one, puts that in its place, and has the thread repeat the call once.
Only then are its files copied. A process whose working directory lay inside keeps the old, deleted one, as after `mv` before. Hosts without tracing still get `EXDEV`.
A mapping made before a file's first change [was fixed later](overlay-mapping-misses-later-write.md).

## Equal times

rsync takes files of one size and second for equal. If an external file was too recent, inputs got distinct seconds only if the script's text contained `rsync`, which a variable hides.
They now always do. [No dating](../input-times.md) gives distinct seconds, the order and the past at once, so such a command waits, until at most 60 s after the submission. With more
equal-sized inputs than that, it starts at once, and some lie in the future. That errs towards rebuilding and copying, while a tie errs towards skipping. A full wait would have taken 83 minutes for 5,000 inputs.

Tests: `test_directory_with_large_files_can_be_renamed` and `test_rsync_tells_inputs_apart_although_an_external_file_is_as_new_as_the_submission` in `tests/unit/executor/test_staging.py`.
