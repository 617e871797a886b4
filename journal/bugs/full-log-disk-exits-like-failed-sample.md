# A full log disk gave the exit status of a failed sample

A model-run check of the clients found this. `forerun results --group` exported to a full disk that also held its stderr, and exited 1.

**Cause.** Printing the error raised again inside its handler. With buffering, the interpreter's last flush failed too, which gives 120.

**Fix.** A failure to print the error is ignored, and a stderr that cannot be flushed is redirected to `/dev/null` before the exit.

**Cost.** None is expected; not measured.

**Test.** `test_full_stderr_does_not_change_the_exit_status_of_an_error` in `tests/unit/cli/test_entry_point.py`.
