# One job ran with and without a file that two hosts could not read

Superseded by [two donors for each tree](../donors.md). The code and the tests named here are at 2a12099.

A model-run check of [tracing](tools-job-mixes-two-versions.md) gave an optional configuration file mode 600 on two of four hosts. One job
committed results with and without it.

A path that the command missed and the host has was not reported at all. That was meant to avoid a loop, in which an execution reports an
absence and its worker then answers that it has the file. In `/usr`, a root worker hashed a file that its command could not read.

A host's version is now that of what a confined command finds: absent if the copy of `/etc` lacks it or a parent denies access, and a constant if
it is unreadable. Executions and answers use the same function, so nothing is left out. Listings in `/etc` follow the same rule. Each version costs
a `stat` of its parents, which was not measured.

Test: `test_file_that_the_command_may_not_read_conflicts_with_a_readable_one` in `tests/unit/executor/test_tracing.py`.
