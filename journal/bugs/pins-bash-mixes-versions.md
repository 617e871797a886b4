# One job used two versions of bash

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of leads gave two of four hosts a `/bin/bash` with another version string, and one job committed both values of
`$BASH_VERSION`. Real versions differ in results too. Only the words of a script were pinned, and the shell that runs it is none of them.

The trace now starts before the shell's own `execve`, so bash, its loader and its libraries are pinned for every command without an image.
Adding bash to the list of words was not tried: it would have fixed this case alone. As a result every job now has a ballot before its first verdict.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_shell_and_its_libraries_are_reported_but_no_host_specific_file` in `tests/unit/executor/test_tracing.py`.
It needs the tracer's interfaces. `test_shell` in `tests/faults/test_unnamed_tools.py` does not, and fails at the parent of the fix, dc62d5b.
