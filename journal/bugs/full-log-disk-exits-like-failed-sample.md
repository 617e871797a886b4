# A full log disk gave the exit status of a failed sample

A model-run check of the clients found this. `forerun results --group` exported to a full disk that also held its stderr, and exited 1.

**Cause.** Printing the error raised again inside its handler. With buffering, the interpreter's last flush failed too, which gives 120.

**First attempt.** Only the error message and the last flush of stderr were guarded. Any progress line would still have ended a command with 2,
whatever its job did. A test with every redirection also showed 120 for a full, buffered stdout, and SIGABRT for a closed stderr.

**Fix.** `cli/streams.py` serves every command. stderr drops what it cannot write. stdout holds results, so it is flushed before the status is
decided, and an error gives 2. Closed standard descriptors are opened on `/dev/null`.

**Cost.** Messages are lost silently while stderr is full. The time was not measured.

**Tests.** `test_full_stderr_does_not_change_the_exit_status_of_an_error` in `tests/unit/cli/test_entry_point.py`, and
`tests/cluster/test_unwritable_streams.py`.
