# Hanging reads on one store blocked submissions

**Found by** a model-run test of the core.

**How it showed.** After reads of 64 files had hung on one store, 5 or 6 of 8 submissions had not ended after 90 s.

**Cause.** Each hanging file keeps a reader thread. A call that was still queued had no timeout, so the store kept one of the two upload slots for ever.

**Fix.** A queued call fails once no call or read has started for its own timeout. A long queue that advances causes no error.

**Cost.** In the same case, 5 of 8 submissions took 22 s and the others under 4 s. That store still reports `ready`, and serves no blob until its reads return or it restarts.

**Test.** `test_queued_read_times_out_while_every_thread_hangs`.
