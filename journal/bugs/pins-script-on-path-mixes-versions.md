# One job used two versions of a program that a script on PATH starts

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of commands put a Perl script on `PATH` that calls `system("varcall")`. The job committed results of two versions of `varcall`.
A script that was found through `PATH` counted as an installed wrapper, of which only shell commands and absolute paths were read, so that its
other words would not be pinned.

The trace has each `execve` of every descendant, in any language, and no script is read any more.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_file_of_the_system_that_a_script_uses_is_a_tool` in `tests/unit/executor/test_program_lookup.py`.
It needs the tracer's interfaces. `test_program_that_a_perl_script_starts` in `tests/faults/test_unnamed_tools.py` does not, and fails at the parent of the fix, dc62d5b.
