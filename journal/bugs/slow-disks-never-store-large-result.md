# A result whose flush took over 10 s was never stored

A model-run check of the stores found this, with 120 MB on disks that write 5 MB/s. The fix of
`submit-hangs-while-one-store-disk-hangs.md` had caused it; no release has it.

**Cause.** The file's flush delayed that of the records. The store took this for a hanging disk and cancelled the request, which deleted
the file. The scheduler asked again, without end.

**Fix.** The request still fails, so that nobody waits for this store, but its work goes on. The repetition finds the file. A longer
timeout would only have moved the size at which this happens. No new request starts while the disk hangs, so the work is bounded.

**Test.** `test_file_whose_flush_delays_the_disk_is_stored_after_its_request_has_failed` in `tests/cluster/test_store_stalls.py`.
