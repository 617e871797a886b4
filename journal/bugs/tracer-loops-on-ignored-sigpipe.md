# A program that ignores SIGPIPE never ended

A model-run check of [tracing](tools-job-mixes-two-versions.md) piped Python's output into `head`, and the task never ended.

The tracer completes a write that an ignored signal has cut short. It took the SIGPIPE that the write itself had raised for such a signal. Writing the
rest raised another, without end. The first design had assumed that a failed continuation ends the matter, and missed that it raises a signal.

SIGPIPE and SIGXFSZ, which a write raises itself, now never continue it. Nothing else was tried, and it costs nothing.

Test: `test_write_to_a_closed_pipe_ends_although_sigpipe_is_ignored` in `tests/unit/executor/test_tracing.py`.
