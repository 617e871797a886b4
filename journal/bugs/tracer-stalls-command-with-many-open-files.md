# A command with thousands of open files exceeded its timeout

A model-run check of [tracing](tools-job-mixes-two-versions.md) kept 18,000 files open, and a merge of seconds exceeded 40 s. Two fixes had met: a
sample of memory now reads every descriptor's link to find memfds, and the same thread resumes the tracees. The 100 ms between samples counted from a
sample's start, so once one took that long, every traced call waited for a whole sample.

The interval now counts from the sample's end, and is at least as long as the sample was. So sampling takes at most half of the supervisor's time, and
a memory limit is enforced that much later for such a command. Nothing else was tried.

Test: `test_slow_samples_of_memory_leave_time_for_traced_calls` in `tests/unit/executor/test_tracing.py`.
