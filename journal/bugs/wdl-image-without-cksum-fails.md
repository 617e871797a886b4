# A WDL call failed in an image without `cksum`

A model-run review of the [fix for edited inputs](wdl-edited-input-is-published-unedited.md) found this regression. A call that
returned, read or measured an input exited 127 in an image with only bash and `mkdir`.

**Cause.** That fix gave the wrapper a new dependency.

**Fix.** Without `cksum`, the wrapper copies the input before and after the command with bash's `read` and `printf`, and compares the copies.

**The same mistake elsewhere.** The [fix for linked outputs](wdl-glob-drops-linked-outputs.md) needed `cp` and `mv`. Without them, a link now
stays, and the call fails only if it leads into a deleted directory (`test_image_without_cp_keeps_a_linked_match_or_fails`).

**Attempts.** Comparing through a pipe needed one copy, but bash reads a pipe byte by byte: 4 to 5 s for 10 MB. Comparing mtimes was
rejected again, because it misses `cp -p`.

**Cost.** Only in such an image: disk space for two copies of the input, and their time, which was not measured.

**Test.** `test_image_without_cksum_accepts_only_unchanged_inputs` in `tests/wdl/test_command.py`.
