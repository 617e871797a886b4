# A read error in the hold log released a worker's outputs

**Found by** a model's reading of the code, and reproduced with a log whose reads return EIO during one start.

**Cause.** `HoldLog.read_entries` took any I/O error for the end of the file. The worker then compacted the log, which deleted the unread entries. It no
longer listed those outputs to the schedulers and could evict them, although each might be a last copy.

**Fix.** Only a missing file is an empty log. After any other error the worker exits with a message that names the file, before it changes the log or evicts anything.

**Rejected.** Starting without the holds while protecting every old blob. Nothing would release those blobs, and no scheduler would learn of them.

**Cost.** Availability: a worker whose log has a permanently bad sector stays down until the operator deletes the file.

**Test.** `test_read_error_in_the_log_fails_the_start_and_releases_no_hold`.
