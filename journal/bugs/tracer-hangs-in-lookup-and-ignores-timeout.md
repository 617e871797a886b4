# A hung lookup kept timeout_s from ending a task

A model-run reading of [the tracer](tools-job-mixes-two-versions.md) suspected it. The thread that enforces a command's limits also looks up each path that the command
names, so it hangs with a mount. A write lease on a program reproduced that without a network filesystem: a command with `timeout_s` 2 ended after 45 s, when the
kernel broke the lease.

The supervisor's main thread, which only waited, now checks every second that the other one makes progress. If it does not, and the task is cancelled or past its timeout,
it kills the command, reports that and exits, which also ends the lookup. Two options were rejected on paper. A timeout in the worker would leave the command's
processes running. A further thread would take a process id in the sandbox, and so change `$$` in results that are computed again. The cost was not measured.

Tests: `tests/unit/executor/test_hung_lookups.py`.
