# One hung source stopped every job

**Found by.** A model-run check of buckets and sources. While the filesystem or S3 server of one job's source sent nothing, a job without sources did not start for 110 s on idle workers, and `status` named nothing.

**Cause.** A transfer keeps a slot free for its execution. A read from a filesystem had no timeout, and one from S3 needed two of 60 s.

**Fix.** `StallMonitor` gives up a read after 20 s without a byte, and the execution ends as `SOURCE_UNAVAILABLE`, which uses no retry and which `status` quotes.
The blocked thread is left behind, outside the worker's shared pool, and writes nothing when it returns. A job has at most 64 of those for each worker.
If it does return a byte, the next read of those files gets twice that delay, so a file on tape gets through.
At first the whole job got that timeout. A second check showed that one long outage then hid the next for twice as long.

A timeout alone was not enough, by the scheduling rules: a job of higher priority would take each freed slot again, and the scheduler rested the whole worker after such an error.
The worker is no longer rested. It serves that job last for 60 s instead.

**Cost.** Another job can wait 20 s for a slot. The job's healthy tasks also go last on that worker, if other jobs want it.

**Test.** `test_hung_read_is_named_and_writes_nothing_later` and `test_job_with_a_stalled_source_yields_to_a_lower_priority` in `tests/unit/worker/test_source_stalls.py`.
