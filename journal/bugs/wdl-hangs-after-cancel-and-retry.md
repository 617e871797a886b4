# `forerun wdl` waited for ever after `cancel` and `retry`

A model-run check of WDL paused the client, cancelled its job and retried it. The job became idle, and the client never appended again.

**Cause.** At the first report that was not `running`, the client left its loop and waited for the job's end. After `retry` the job was open again, and only that client could close it.

**Rule.** The client waits only for a closed job. If an open one is running, it goes on appending; if it has ended, that report is final.

**Cost.** None.

**Test.** `test_run_continues_a_job_that_was_cancelled_and_retried` in `tests/wdl/test_closing.py`.
