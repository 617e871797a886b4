# A deleted file was closed without a probe of the quota

[Supervision of processes](../supervision.md) has replaced this; the code is at 2a12099.

[The probe](full-quota-commits-truncated-output.md) must precede every release of space. Two ways of closing a deleted file had none, so a hidden, refused write could commit a truncated output.

## A descriptor above 1,023

Its `close` [no longer stops](quota-and-timer-stops-fail-commands.md), because some programs close every possible descriptor. The filter now stops the writes to such a descriptor instead. If its file is deleted,
the tracer reads the result: `ENOSPC` or `EDQUOT` ends the execution, and a short write causes a probe. So either a write or the later `close` is seen. A file that still has a name gets its probe at the deletion.

| Option, rejected on paper | Problem |
| --- | --- |
| Add a filter for `close` once a process has a high descriptor | `dup` and `fcntl` create one without a stop, and its children's closing loops would be slow again. |
| Keep each deleted file open in the supervisor | It holds space that the command has freed. |

**Cost.** Only where a quota is possible: 20,000 writes to descriptor 2,000 took 1.2 to 1.7 s, and to descriptor 100 0.03 to 0.06 s, in three alternating runs on a loaded machine.

## A process that is killed in a stop

A model-run check of commands left this as a lead. A thread that is killed while the tracer handles one of its stops moves on to its exit stop, and the tracer's `PTRACE_CONT` ends that one unexamined.
Only the main thread's exit was checked. With a main thread that calls `stat` in a loop, another that calls `_exit`, and no samples, 3 of 15 executions yielded a result, and 0 of 15 after the fix.
With a SIGKILL instead of `_exit` the race did not show in 15 runs.

The first other thread that exits with its process is now checked too, and a probe precedes each `kill` with SIGKILL. A SIGKILL from outside the command ends it with status 137 unless the script hides that, and has no probe.

**Cost.** At most one more probe for each process with several threads, and one for each such `kill`. Not measured.

**Tests.** In `tests/unit/executor/test_full_disk.py`: `test_refused_write_to_a_deleted_file_with_a_high_descriptor_yields_no_result`, `test_every_kind_of_write_to_a_high_descriptor_is_checked`
and `test_quota_is_checked_if_a_process_is_killed_in_a_stop`.
