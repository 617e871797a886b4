# One job used two versions of a mounted program's host library

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of commands started a mounted program as `"$VARCALL"`, with its path in `environment`. The job committed results of two
versions of the host library that it is linked against. A mounted path that did not start a command was taken for data, so its libraries were not listed.

The trace has the host's files that any process opens, wherever its program lies. That also covers a binary in `files`, and a link from a mount
into `/usr`. The first version read an opened descriptor's path, which missed a `stat` through such a link and the links in between.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_libraries_of_a_mounted_program_are_reported` in `tests/unit/executor/test_program_lookup.py`.
It needs the tracer's interfaces. `test_host_library_of_a_mounted_program` in `tests/faults/test_unnamed_tools.py` does not, and fails at the parent of the fix, dc62d5b.
