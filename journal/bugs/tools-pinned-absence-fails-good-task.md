# A program on an untaken branch was pinned as absent

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

The documents admitted this, and a model-run check reproduced it. A task with `if [ -e cohort.txt ]; then jointcall; fi` ran on three small hosts
without `jointcall`. A later task that needed the program failed, although two large hosts had it. Each word that started a command was pinned,
whether or not its line ran.

An absence is now pinned only if a process has looked the path up. The first version kept the words and filtered them by the trace; they are now
deleted. A real lookup, such as `command -v pigz`, still pins the absence, because its result may depend on it. Python's listings would have brought
the bug back for modules, so their absence is pinned by step.

The entry on [tracing](tools-job-mixes-two-versions.md) has the design, the failed attempts and the cost.

Test: `test_later_step_uses_a_program_and_a_module_that_the_first_hosts_lack` in `tests/faults/test_traced_tools.py`.
