# A full output disk exited like a failed sample

A model-run check of the clients found this. `results --follow` exited 1, and Python raised an internal error class.

**Cause.** The client shares the workers' download code, which reports a full disk with its own exception.

**Fix.** The sink's client converts it to `OSError` with `ENOSPC` in the one method that exports and backups use. Both exit 2. No cost.

**Test.** `test_full_output_disk_exits_2_unlike_a_failed_sample` in `tests/cluster/test_exports.py`.

A closed pipe, as in `results --follow | head`, also exited 1, through the command-line library. It exits 2 (`test_closed_pipe_does_not_exit_like_a_failed_job`).
