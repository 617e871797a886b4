# Outages ended a WDL run with the wrong result

A model-run check of WDL suspected this from reading the code. An outage of the stores inside a `read_` function was reported as
an error of the workflow. If no worker answered for 5 s between two jobs, the run exited 3.

**Cause.** miniwdl wraps every exception of a function. A further job's submission asks the workers for their tools, and gives up
like `submit --reuse`.

**Fix.** The outage is unwrapped, so the run exits 3 and a repetition continues it. The submission is repeated for as long as the
stores answer.

**Cost.** Not measured.

**Test.** `test_outage_during_a_read_is_no_error_of_the_expression` in `tests/wdl/test_task_outputs.py`;
`test_append_with_reuse_waits_until_a_worker_answers` in `tests/wdl/test_continuation.py`.
